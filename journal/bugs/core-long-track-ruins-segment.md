# A very long track in an unfinished segment is garbled when a checkpoint is loaded

- **Found by:** the tester of the core, a model.
- **How it showed:** After a clean restart, an export had 363,785 of one device's 396,000 positions, and checkpoints and backups failed.
- **Cause:** `PositionHead.load` appended a whole track as one batch. `RowLog` has 25 bits for an offset in a block, so rows past 32 MiB got other rows' addresses.
- **Fix:** `TrackCodec.decode` hands over a few rows at a time, for loading and for queries. `RowLog` refuses a batch that it cannot address. The files that 0.2.0 wrote before such a load are sound, and are read whole.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `UnfinishedSegmentsTest.aTrackThatIsLargerThanABlockIsLoadedWhole`, which fails without the fix. The script then gave all 396,000 positions after the split.
