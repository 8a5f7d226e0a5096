# A compaction could change late alerts

- **Found by:** the reader of weakened tests, a model.
- **How it showed:** Seeds 974, 1023 and 1408 of `CompactionSimulationTest` passed only with a comparison that left some alerts out.
- **Cause:** The horizon went by the history that retention keeps. With a short retention and `--backlog`, it could pass positions that were still held (974), or a late visit that was waiting for a silent device (1023). Seed 1408 was [another bug](restored-replica-mends-otherwise.md). The exact comparison then found seed 1981, in which a compaction settled a tentative exit whose first revision it dropped, and so let a linger fire.
- **Fix:** Before a compaction begins, the shards are asked for their oldest undecided position (`UndecidedPositions`), and the horizon stays `--backlog` before that. The default of three days already reaches further back than any such wait. A tentative exit goes on under its stay's present revision.
- **Wrong guesses:** That the engine could keep the visit waiting through the move. It would then have to judge it under revisions that are gone. And that an age by the engine's clock would do: the tester of the cluster's fixes, a model, lost a held visit on a quiet shard, where that clock does not move. Shards now give the wall time of the arrival, as `CompactionTest` checks.
- **Cost:** With a short `--backlog`, one silent device can hold compactions back for up to two days, and each shard looks at all its devices whenever a compaction is due.
- **Test:** `CompactionSimulationTest` now compares all alerts and all mended stragglers exactly, for every seed. It chooses its horizons by the same rule, and the usual seeds also run with fixed ones. For a while, a story that was held back had to shrink only to three quarters. It now goes on until the visit is decided, and must then shrink to half like any other. Seeds 1,000 to 1,999 pass. `CompactionLeadTest.noHorizonPassesAnUndecidedPosition` has the cluster's part.
