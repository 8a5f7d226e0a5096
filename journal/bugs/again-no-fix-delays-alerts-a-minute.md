# With no `seq`, a stretch with no fix holds alerts for a minute
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A tracker that had once uploaded a backlog reported no fix for 25 s. Its next enter came after 61 s, and in release 0.2.0 after 3 s.
- **Cause:** Unusable positions with no `seq` were dropped, so their stretch looked like an outage, and nothing could fill it.
- **Fix:** `Habits.noteNoFix` notes how far they go on from the last usable position, and a gap that they cover is a small one. Those timed within an awaited outage fill their places in it. Where the date is wrong, the arrival stands in for it.
- **Wrong guesses:** None.
- **Cost:** About 400 bytes for each such tracker, and one more number in snapshots under rules V3.
- **Test:** `NoFixTest.withNoSeqAStretchOfThemIsNoOutage`, `theyFillTheirPlacesInABacklog`, `withNoSeqAStretchWithWrongDatesIsNoOutage` and `norIsOneWhoseTimesRunALittleAhead`, which fail without the fix.
