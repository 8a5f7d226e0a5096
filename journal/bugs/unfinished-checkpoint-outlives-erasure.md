# A checkpoint that never arrived whole outlives an erasure

- **Found by:** a model, by reading.
- **How it showed:** A `checkpoint.incoming` that was put in an owner's folder was still there after `done`.
- **Cause:** Only a restart or the next transfer removed it, and a replica that has become the owner gets no transfer.
- **Fix:** A replica that has such a file is not rid of an erasure. It deletes the file once no part has come for ten seconds.
- **Wrong guesses:** None.
- **Cost:** During an erasure, a transfer that stalls for ten seconds starts again.
- **Test:** `ErasuresTest.aCheckpointThatNeverArrivedWholeGoesToo`.
