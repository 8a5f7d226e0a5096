# A slow start makes the standby of a quiet shard rest

- **Found by:** the lead developer, a model.
- **How it showed:** `ShardsTest.anOwnerWhoseStateDiffersFromTheOthersIsRebuilt` timed out once on a busy machine. It did so again in one of 48 copies, run 24 at a time on four cores. There the owner had written a checkpoint, and its standby rested.
- **Cause:** A round ends after 0.4 s of work and eight positions a device. By reading, a shard with no devices met that with no positions, whenever its first entries were slow. Its owner then went unchecked for 90 s.
- **Fix:** A round needs a position to end.
- **Wrong guesses:** That an election had made the wrong owner a keeper. With a forced change of owner it was still caught.
- **Cost:** None.
- **Test:** `RoundsTest.aSlowStartWithNoPositionsMakesNoShardBusy`, which fails without the fix.
