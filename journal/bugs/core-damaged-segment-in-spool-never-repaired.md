# A damaged segment that retention thins is never repaired

- **Found by:** the tester of the core, a model.
- **How it showed:** A resumed sink stopped at 8,000 of 10,000 alerts, and its owner could write no checkpoint. No metric showed damage.
- **Cause:** `ShardHistory.damaged` forgot every segment that was no longer listed, also one that an unwritten spool is still read from.
- **Fix:** Such originals count as the history's own until the spool is written. A repair that no node can serve is logged as a warning.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `UnfinishedSegmentsTest.aDamagedSegmentIsRepairedAlsoWhileItIsThinned`, which fails without the fix. The script then gave all 10,000 alerts.
