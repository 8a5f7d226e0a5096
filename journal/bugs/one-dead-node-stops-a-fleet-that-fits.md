# One node's death stopped a fleet that fitted

- **Found by:** a model that tested 0.6.0.
- **How it showed:** A fleet at a memory fill of 0.56 had all its positions refused for as long as one node of three was down.
- **Cause:** A lone follower checks the owner of each light shard, so each survivor loaded every engine. Those optional engines were charged to the operator, whose count grew by half.
- **Fix:** A node charges what it must be able to hold: two replicas in three, or what it owns. Other engines begin only if `EngineRoom` has room, and go when it has none.
- **Wrong guesses:** None.
- **Cost:** On a full node, some light shards go unchecked while a node is down.
- **Test:** `NodeUsageTest`, and `EngineRoomTest.onlyAsManyStandbysBeginAsFitTogether`.
