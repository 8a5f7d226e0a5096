# When a node with no replica froze, waits ran on and visits were lost
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** A drained node was frozen for 6 s while it held one post, and 40 of 40 visits were never logged.
- **Cause:** Only owners reported a silent node, and only among their own voters.
- **Fix:** `Bystanders`: the voters of one shard call each member that votes in none five times a second, and report its silence or death as an outage.
- **Wrong guesses:** None.
- **Cost:** Those calls. Stopping such a node stands waits for 3 s, like any other.
- **Test:** `SilenceTest.waitsStandWhileANodeWithNoReplicaIsFrozenButNotForEver`, which tests the new class alone. The script is right.
