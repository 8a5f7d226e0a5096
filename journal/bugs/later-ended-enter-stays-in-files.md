# The enter of a stay that reaches an erased period later stays in the files

- **Found by:** the developer of the erasure, a model.
- **How it showed:** It is hidden from every reader, but no segment is rewritten for it. Its own position is not of the period.
- **Cause:** Segments are purged once for each erasure, and this stay ends after that.
- **Fix:** None yet. Raising the erasure's hidden stamp would start another pass, but `Sieve` would also have to look at segments from after the erasure. Nothing has been tried.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.theEnterOfAStayThatReachesThePeriodLaterIsToLeaveTheFiles`, which is expected to fail.
