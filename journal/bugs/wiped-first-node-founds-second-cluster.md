# A wiped node with no `--join` founds a second cluster

- **Found by:** the tester of the known issues, a model.
- **How it showed:** It started before the others and acknowledged 20 positions, which the first cluster never got.
- **Cause:** An empty folder with no `--join` was a first start, and the two clusters then ignored each other.
- **Fix:** Off the loopback, a node with a given secret founds nothing without `--join`. Where a node may still found alone, `SecondCluster` notices when the first cluster calls. The node then stops serving, writes all its positions and zones as a `Bequest`, and rejoins with that as its new state, from which the usual rescue saves them. [The options](../old-and-empty-disks.md) say why it takes both. A node that has restored its first cluster's own backup again gives way too, but its zone edits go to `state/not-restored/`.
- **On the loopback:** The other members' folders are on the same machine. A node with no `--join` founds nothing if one beside its own has its secret and a member at its address, and waits for that cluster. The first version exited, and then the others waited for it, since no new node answered at its address. Refusing always would stop the many programs that start a lone node with a fixed secret.
- **A second cluster that has grown:** It cannot give way by itself, since two old folders that are started by mistake could then end a whole new cluster. It takes no positions once the first calls, and [asks](../waiting-for-an-administrator.md).
- **No fix is possible:** A node whose `--join` names only itself, or whose fellows' folders lie elsewhere on the loopback, answers as an empty cluster until the others are back. Its folder, command and network are those of a first start: `MembershipTest.aWipedNodeThatReachesNobodyWaitsForOthersInItsJoinAndFoundsAClusterIfThatNamesOnlyIt`. A key with a valid seal that the node does not know would be evidence, but an erased operator's key could then stop any lone node.
- **Later:** [Its erasures](rejoin-undoes-erasure.md) and [its archive](given-up-restore-leaves-erased-objects.md) were seen to later.
- **Wrong guesses:** That a restored node's zone edits could be made again. The tester of the cluster's fixes, a model, deleted a zone of the real cluster that way, with a key that had been revoked since the backup.
- **Cost:** A command that founded a cluster alone with a given secret needs `--join`. Keys and sinks of the second cluster must be made again.
- **Test:** `RolledBackIT.whatAWipedNodeAcknowledgedAloneReachesItsClusterOnceThatIsBack`, `alsoIfItRestoredTheBackupThatItsClusterBeganFrom` and `MembershipTest.aWipedNodeWithNoJoinFoundsNothingWhereOtherMachinesMayHaveItsSecret`. The script ends with 40 of 40 positions, and a run with a checkpoint, a restart and three zones in the second cluster with 180 of 180. The loopback and the grown cluster have `aWipedNodeOnTheLoopbackFoundsNoSecondClusterWhileTheOthersAreDown`, `aSecondClusterThatHasGrownAsksOnceTheFirstCalls` and `WaitsIT`.
