# A rebuild waits for ever for a node that cannot write

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** One node's disk went read-only and another node died. A shard stayed at two copies, although a sound node could take it.
- **Cause:** The planner gave replicas to any node that answered and had free space.
- **Fix:** A node counts as full once it has had stopped replicas, and none that keeps up, for 10 s. A node that has no replica yet is still not found out.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `CensusTest.aNodeThatCanRunNoReplicaIsGivenNoMore`.
