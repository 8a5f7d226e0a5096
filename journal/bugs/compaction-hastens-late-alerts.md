# A compaction can change late alerts

- **Found by:** the reader of weakened tests, a model.
- **How it showed:** Seeds 974, 1023 and 1408 of `CompactionSimulationTest` passed only with a comparison that leaves some alerts out.
- **Cause:** By that test's own account, a compaction decides a late visit that was waiting for a silent device, and can change whether a straggler is mended or left to a review.
- **Fix:** Open. Nothing has been tried.
- **Test:** `CompactionSimulationTest.norDoTheyChangeThemselves`, which is expected to fail.
