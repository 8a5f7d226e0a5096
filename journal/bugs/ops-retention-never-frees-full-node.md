# A retention never frees the disk of a node that is already nearly full

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The two other nodes dropped their history. The full one kept it all, and stayed out of every shard.
- **Cause:** A full follower is sent no entries, and took only checkpoints of entries that it had.
- **Fix:** An offer says how much history the checkpoint lists, and a full follower takes it if that is less than its own. If the new segments may not fit, it first deletes the positions that have expired. Hand-overs pass over full nodes.
- **Wrong guesses:** None.
- **Cost:** A crash between that deleting and the install has the replica, which was behind, set aside and rebuilt. An offer has one more field, which 0.2.0 ignores.
- **Test:** `RaftGroupTest.aFollowerWithAFullDiskTakesACheckpointThatListsLessThanItsOwn`, which fails without the fix. Only the script covers the deleting. The script is right afterwards.
