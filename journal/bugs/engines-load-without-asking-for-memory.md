# Engines were loaded and copied without asking for memory

- **Found by:** a model that tested 0.6.0 at three times the load that its heaps were sized for.
- **How it showed:** Three nodes ran out of heap after the load had ended, as standbys, heirs and splits that had been put off began. The idle cluster then said `healthy`, and refused its largest operator.
- **Cause:** `Admission` weighed only cores. The live heap was 1 to 2.4 GB above what the budget counted, and nothing looked at it.
- **Fix:** See [the plan of memory](../memory-plan.md). An owner's order carries its engine's size. `EngineRoom` admits what fits, evicts standbys, and has what cannot be declined go one at a time. The status names a node that refuses for memory.
- **Wrong guesses:** That an owner should put off a split until its followers have room. A full cluster is relieved by adding nodes, which can need splits.
- **Cost:** A full node's shards have no standby, and fail over more slowly. Its shards take a compaction one after another.
- **Test:** `EngineRoomTest`, `LiveHeapTest`, `ShardsTest.aFollowerWithNoRoomStaysAKeeperUntilItHasSome`, `anOwnerWithAFullHeapWritesItsOpenSegmentThoughNothingComes` and `SurveyTest.aNodeThatRefusesForMemoryIsAProblem`.
