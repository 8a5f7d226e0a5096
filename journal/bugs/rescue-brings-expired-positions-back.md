# A node that returns late brings expired positions back

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** No position could be read before the node returned, and 18 could afterwards.
- **Cause:** `Unsaved` took every row that the shard lacked for a lost one.
- **Fix:** A row is left out if retention has dropped the time at which it was logged.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RescueTest.anExpiredPositionDoesNotComeBack`.
