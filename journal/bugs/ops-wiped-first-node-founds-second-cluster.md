# The first node, with a new disk, founds a second cluster

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** It had no `--join`, and came back after its replicas had been rebuilt. It took positions into an empty cluster.
- **Cause:** A new node listens for heartbeats before it founds, and those went only to nodes that share a group.
- **Fix:** The nodes of some shard also send heartbeats to each member that holds nothing, and control replicas send them to their join addresses.
- **Wrong guesses:** None.
- **Cost:** A few more heartbeats. A node with no `--join` that reaches none of its cluster still cannot tell that there is one: its folder is that of a first start. A second model looked for a sign, and found only the `secret` file, which a full wipe takes too and which users may put there beforehand. The manual says always to give `--join`, and `MembershipTest.aWipedNodeThatReachesNobodyWaitsWithJoinAndFoundsAClusterWithout` shows both.
- **Test:** `MembershipTest.aWipedMemberThatHeldNothingIsToldOfItsClusterBeforeItFoundsAnother`, which fails without the fix. The script is right afterwards.
