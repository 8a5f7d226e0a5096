# A cursor skips rows after a device of the same rank is erased

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** Two devices shared all 32 bits of a rank. After the first was erased, a cursor in the second's track skipped its last row.
- **Cause:** A cursor counts the rows of a rank, and a track that is wholly erased leaves no blanks.
- **Fix:** A track that shares its rank with one that has kept rows leaves a blank for every erased row.
- **Wrong guesses:** None.
- **Cost:** That device's id stays in the segment, as it does in the erasure's request.
- **Test:** `PurgeTest.aPlaceMeansTheSameAfterADeviceOfItsRankIsErased`, which failed without the fix.
