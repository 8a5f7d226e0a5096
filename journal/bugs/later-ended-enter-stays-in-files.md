# The enter of a stay that reaches an erased period later stays in the files

- **Found by:** the developer of the erasure, a model.
- **How it showed:** It is hidden from every reader, but no segment is rewritten for it. Its own position is not of the period.
- **Cause:** Segments are purged once for each erasure, and this stay ends after that.
- **Fix:** An erasure is due for a purge from the last entry that ended a stay for it, and that purge also reads the alerts that were logged in between. The owner cuts its head and takes checkpoints until it is over, also if the erasure is `done`.
- **Wrong guesses:** None.
- **Cost:** Each such stay has its operator's alerts in that shard read again. Replaced objects go at the next hourly sweep.
- **Test:** `ErasureNotesTest.theEnterOfAStayThatReachesThePeriodLaterLeavesTheFiles`.
