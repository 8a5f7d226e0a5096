# A crash in a split leaves a copy that no erasure reaches

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** The replica's `split` folder held the history of 506 erased devices.
- **Cause:** Only the next split deleted that folder.
- **Fix:** A replica deletes it whenever it starts from a checkpoint.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureIT.erasedHistoryLeavesEveryFileAndAllElseStays` leaves such folders on a dead node. It was not run without the fix. The script is right.
