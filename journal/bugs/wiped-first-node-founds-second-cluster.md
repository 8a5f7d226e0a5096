# A wiped node with no `--join` founds a second cluster

- **Found by:** the tester of the known issues, a model.
- **How it showed:** It started before the others and acknowledged 20 positions, which the first cluster never got.
- **Cause:** An empty folder with no `--join` was a first start, and the two clusters then ignored each other.
- **Fix:** Off the loopback, a node with a given secret founds nothing without `--join`. Where a node may still found alone, `SecondCluster` notices when the first cluster calls. The node then stops serving, writes all its positions and zones as a `Bequest`, and rejoins with that as its new state, from which the usual rescue saves them. [The options](../old-and-empty-disks.md) say why it takes both. A node that has restored its first cluster's own backup again gives way too, but its zone edits go to `state/not-restored/`.
- **Still open:** Such a node answers as an empty cluster until the others are back. No fix is possible for that, as its folder, command and network are those of a first start: `MembershipTest.aWipedNodeThatReachesNobodyWaitsWithJoinAndFoundsAClusterWithout`. It stays apart if others have joined it. That was left so on purpose, since two old folders that are started by mistake could otherwise end a whole new cluster. So that is a choice, and not a case with no fix. [Its erasures](rejoin-undoes-erasure.md) and [its archive](given-up-restore-leaves-erased-objects.md) were seen to later.
- **Wrong guesses:** That a restored node's zone edits could be made again. The tester of the cluster's fixes, a model, deleted a zone of the real cluster that way, with a key that had been revoked since the backup.
- **Cost:** A command that founded a cluster alone with a given secret needs `--join`. Keys and sinks of the second cluster must be made again.
- **Test:** `RolledBackIT.whatAWipedNodeAcknowledgedAloneReachesItsClusterOnceThatIsBack`, `alsoIfItRestoredTheBackupThatItsClusterBeganFrom` and `MembershipTest.aWipedNodeWithNoJoinFoundsNothingWhereOtherMachinesMayHaveItsSecret`. The script ends with 40 of 40 positions, and a run with a checkpoint, a restart and three zones in the second cluster with 180 of 180. `aWipedNodeOnTheLoopbackFoundsNoSecondClusterWhileTheOthersAreDown` is expected to fail.
