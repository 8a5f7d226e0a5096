# A split on a full node never ends, and keeps it from being drained

- **Found by:** the tester of the core, a model.
- **How it showed:** Two shards stayed `splitting` on the node that was being drained.
- **Cause:** A split waits for every replica, a full one is sent nothing, and no repair touches a shard that is splitting.
- **Fix:** No split is planned on a full node. One is called off if a node of it is full, draining or leaving.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PlannerTest.newNodesRelieveAFullOneAndNothingSplitsOnIt` and `MembershipTest.aSplitIsCalledOffWhenOneOfItsNodesIsDrained`, which fail without the fix. The script is right afterwards.
