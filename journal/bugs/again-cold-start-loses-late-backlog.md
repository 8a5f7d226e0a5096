# An outage straight after a cold start loses the visits of its late backlog
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A tracker rebooted, sent three or four messages with no fix and a date of 1980, and went offline for a visit. Its late backlog was counted as duplicates. Release 0.2.0 gave the visit.
- **Cause:** The live positions were strays, and helped to prove that the clock was set back. `Repeats.noteGoingBack` stretched the old epoch up to their times, so the backlog fell into it.
- **Fix:** If only unusable positions went back, `Counters.weighStale` takes the strays out before it begins the epoch. If they came as backlog, with numbers that an outage left missing, it begins none: five dated 2080 within the late backlog lost its visit too.
- **Wrong guesses:** Never taking unusable positions for a clock that was set back. Their numbers then looked like an outage, which held the alerts after an ordinary cold start.
- **Cost:** None known.
- **Test:** `NoFixTest.anOutageAfterAColdStartGivesItsLateVisit` and `aColdStartWithinALateBacklogHidesNoVisit`, which fail without the fix. With `--replay`, the script gives the visit after 3, 4, 5 and 8 such messages.
