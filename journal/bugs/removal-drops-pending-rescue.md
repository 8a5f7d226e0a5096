# A node is removed before it has saved its overruled entries

- **Found by:** the tester of larger clusters, a model, by reading.
- **How it showed:** In `MembershipTest`, a node with a file of dropped positions was told to exit as soon as its replicas had moved.
- **Cause:** `Coordinator` forgot a leaving node once no placement named it. A rescue begins only after 20 s, and a replica is searched for overruled entries only as it is deleted.
- **Fix:** A leaving node that answers stays a member until it has deleted its shards' replicas and has nothing left to save (`Unrescued`). The status names it while it has. A node that is silent or cannot write is forgotten at once, but it does not exit before its rescue has ended.
- **Wrong guesses:** That a node which does not answer is dead. The tester of the cluster's fixes, a model, paused one for 4 s, and it exited with 100 positions.
- **Cost:** A removal can take 20 s longer, or for as long as an operator's limit refuses those rows.
- **Test:** `MembershipTest.aNodeIsNotRemovedWhileItHasDroppedPositionsToSave`, which fails without the fix.
