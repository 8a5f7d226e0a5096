# A checkpoint that is damaged while its replica rests is loaded unchecked

- **Found by:** a review of the code, by a model.
- **How it showed:** In a test, a keeper took one flipped bit into its state.
- **Cause:** The checksum was read only as the replica started.
- **Fix:** `ApplyLoop` checks it before each load, and before it unloads to it.
- **Wrong guesses:** None.
- **Cost:** One more read of the file in a cold takeover.
- **Test:** `RaftGroupTest.aCheckpointThatIsDamagedWhileItsReplicaRestsIsNotLoaded`, which fails without the fix.
