# A review removed the visits of boots that began at the same time

- **Found by:** the tester of the fixes to the engine, a model.
- **How it showed:** A logger with `epoch` and `seq`, whose clock starts from one time at each boot, had three right visits. A review left one.
- **Cause:** Rows with the same time and `seq` counted as copies, whatever their epochs.
- **Fix:** If their epochs and places differ, that is a fault of the clock, and the visits there stay as they were judged live.
- **Wrong guesses:** None.
- **Cost:** A recomputation names such a stretch as unjudged.
- **Test:** `ReviewsKeepRightVisitsTest.bootsThatEachBeginAtTheSameTimeKeepTheirVisits`, which fails without the fix.
