# A rebuild waits for ever for a node that cannot write

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** One node's disk went read-only and another node died. A shard stayed at two copies, although a sound node could take it.
- **Cause:** The planner gave replicas to any node that answered and had free space.
- **Fix:** A node reports whether its disk refused the generation that it saves every second. After 10 s of that it counts as full, and after `--rebuild-after` as dead, unless the disk is merely full.
- **Wrong guesses:** The first fix went only by a node's stopped replicas, and needed none to keep up. The script still failed with it, probably because a replica that gets no entries keeps up without writing.
- **Cost:** None.
- **Test:** `CensusTest.aNodeThatCannotWriteIsGivenNoMoreAndIsRebuiltInTime` and `aNodeThatCanRunNoReplicaIsGivenNoMore`.
