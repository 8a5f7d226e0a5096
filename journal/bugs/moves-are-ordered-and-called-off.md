# Moves to a node that ran no replica were ordered and called off without end
- **Found by:** a developer of release 0.7.0, a model, in a run of `all` at scale 1 with a wiped node. Release 0.6.0 has it too.
- **How it showed:** For 15 s the control leader logged about 18 moves a second, of the same few shards to the wiped node and back. That node was still fetching the zones, and ran none of its replicas.
- **Cause:** Such a node counts as full, so each move to it is called off at once. Balancing passes over the nodes that are cramped, which is meant to include the full ones, but only a full disk made a node so.
- **Fix:** Every full node is cramped.
- **Cost:** None.
- **Test:** `CensusTest.aNodeThatCanRunNoReplicaIsGivenNoMore`, which has one more assertion.
