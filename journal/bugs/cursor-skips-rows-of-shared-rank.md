# A cursor skips rows after a device of the same rank is erased

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** Two devices shared all 32 bits of a rank. After the first was erased, a cursor in the second's track skipped its last row.
- **Cause:** A cursor counts the rows of a rank, and a track that is wholly erased leaves no blanks.
- **Fix:** None yet. Blanks would keep the erased device's id, so the cursor must tell the two tracks apart. Nothing has been tried.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `PurgeTest.aPlaceMeansTheSameAfterADeviceOfItsRankIsErased`, which is expected to fail.
