# Shards that are full of devices all split at once

- **Found by:** a model that read the manual and the journal.
- **How it showed:** Eight shards that had passed 1M devices had no owners for 9 to 16 s together. That run was not repeated.
- **Cause:** They fill at the same rate, and `Planner` began as many splits as it would begin moves.
- **Fix:** Only one shard in 16 splits for its devices at a time.
- **Wrong guesses:** None.
- **Cost:** The round takes longer. Each split still stops its own shard, which stays a known issue. With 1.1M devices on a single core, two splits stopped positions for 11.4 and 3.7 s.
- **Test:** `PlannerTest.shardsThatAreFullOfDevicesSplitOneAtATimeOnEachNode`, since splits now [take turns by node](../splits-in-the-background.md).
