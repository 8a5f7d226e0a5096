# A node that rejoins its cluster undoes the erasures that it took alone

- **Found by:** the tester of the cluster's fixes, a model.
- **How it showed:** A lone founder lost its disk, restored its backup again, and reported an erasure as `done`. Once it had [rejoined](wiped-first-node-founds-second-cluster.md) the others, the 20 erased positions were served again.
- **Cause:** The order was only listed in `state/not-restored/`. The backup's keys may have been revoked since, and nothing said which key had given it.
- **Fix:** A cluster of one node notes that key with each order. After the node has rejoined, `LostErasures` repeats each erasure of a device whose key the cluster accepts, with its id and its time. An order is only listed if its key is revoked or unknown there, or if the cluster has erased that operator since, whose name may be another's by now.
- **Tried and failed:** Repeating a whole operator's erasure, by the path of a restore's `--erasures`. A second tester, a model, broke that in three ways on real nodes. An operator that was made and erased on a wiped node took the real one of that name with it. A new operator's zones on the lone node were dropped. And what the real operator had sent after the order stayed for the next one of that name. That part was undone.
- **The rest:** An operator's erasure, and one by a key that the cluster does not accept, go to `DoubtedErasures`. `Readers` then lets in no reader of that operator until the erasure has been ordered again and is done, or [an administrator dismisses it](../waiting-for-an-administrator.md). Hiding only the device would need the engine's own erasure, which cannot be undone. Sinks go on, so alerts that were still undelivered are sent.
- **Cost:** One more row for each erasure on a lone node.
- **Test:** `LostErasuresTest`, and `RolledBackIT.alsoIfItRestoredTheBackupThatItsClusterBeganFrom`, which fails without the fix. The script then served none of the 20. `WaitsIT` takes both ways out of the wait on real nodes.
