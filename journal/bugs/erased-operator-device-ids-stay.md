# An erased operator's device ids stay in checkpoints

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** 30 of 30 ids were in the files and in a new backup.
- **Cause:** A vacant row kept its key, by which a restore tells whose slot it is.
- **Fix:** The erasure gives such rows, also those of retired devices, a made-up key in one of the shard's slots.
- **Wrong guesses:** None.
- **Cost:** About 65,000 hashes for an erasure that frees a row.
- **Test:** `ErasureNotesTest.anErasedOperatorLeavesNeitherRemovalsNorDeviceIds`, which fails without the fix. The script is right.
