# A node that rejoins its cluster undoes the erasures that it took alone

- **Found by:** the tester of the cluster's fixes, a model.
- **How it showed:** A lone founder lost its disk, restored its backup again, and reported an erasure as `done`. Once it had [rejoined](wiped-first-node-founds-second-cluster.md) the others, the 20 erased positions were served again.
- **Cause:** The order was only listed in `state/not-restored/`. The backup's keys may have been revoked since, and nothing said which key had given it.
- **Fix:** A cluster of one node notes that key with each order. After the node has rejoined, `LostErasures` repeats each order whose key the cluster accepts, with its id and its time. A whole operator's takes the path of a restore's `--erasures`. An order is only listed if its key is revoked or unknown there, or if the cluster has erased that operator since, whose name may be another's by now.
- **Wrong guesses:** That the rows could be written again like any lost change. An operator's erasure also has steps in the catalog, and must be known as such while they are made. And that an operator's erasure could always be repeated. The tester of the cluster's fixes, a model, saw by reading that it would take the zones of a new operator of that name on the lone node. Such an order is now only listed.
- **Cost:** One more row for each erasure on a lone node. A key that was issued on the node while it was apart is unknown to the cluster, so its erasures must be ordered again. The status names that file.
- **Test:** `LostErasuresTest`, and `RolledBackIT.alsoIfItRestoredTheBackupThatItsClusterBeganFrom`, which fails without the fix. The script then served none of the 20. On real nodes, an operator's erasure was repeated too, and that of a revoked key was not.
