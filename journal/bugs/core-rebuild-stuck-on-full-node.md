# A dead node's replicas are given to a full node, and never rebuilt

- **Found by:** the tester of the core, a model.
- **How it showed:** Shards stayed `moving` on two live replicas, with room on other nodes.
- **Cause:** `Planner` went by racks and slots alone.
- **Fix:** A full node takes nothing, and moves to it are called off. Calling one off frees its room again, so for a minute it is also the last choice for a repair, and no choice for balance.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PlannerTest.aDeadNodesReplicasGoToNodesWithRoom` and `aNodeThatFilledUpAsItTookAReplicaIsNotTheNextToBeAsked`, which fail without the fix. The script is right afterwards.
