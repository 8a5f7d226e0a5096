# A restore on a removed machine joins the live cluster instead

- **Found by:** the tester of the fixes to the cluster, a model.
- **How it showed:** A founder was removed, and the others still named it in `--join`. Started there with an empty folder, `--restore` and no `--join`, a node ignored the backup and became a member of the live cluster.
- **Cause:** Since [another fix](ops-wiped-first-node-founds-second-cluster.md), control replicas always send heartbeats to their join addresses. A new node joined any cluster that it heard from, in spite of `--restore`.
- **Fix:** A new node with `--restore` ignores a cluster that is not in its `--join` and has no member at its address. If there is such a member, it rejoins when the cluster began from the same backup, and otherwise stops and says why.
- **Wrong guesses:** None.
- **Cost:** A wiped member whose `--join` reaches none of its cluster, and whose `--restore` folder is gone or holds another backup, must be started without `--restore`. A new node with neither option has [its own fix](new-node-joins-unasked.md).
- **Test:** `MembershipTest.aRestoreAtARemovedNodesAddressFoundsItsOwnCluster` and `aWipedMemberRejoinsOnlyWithTheBackupThatItsClusterBeganFrom`, which fail without the fix. The script is right afterwards, and so is that of the other fix.
