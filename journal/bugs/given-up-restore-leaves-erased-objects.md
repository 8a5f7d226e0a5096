# A node that rejoins its cluster leaves a copy of the archive, which no erasure reaches

- **Found by:** the tester of the cluster's fixes, a model.
- **How it showed:** A lone founder lost its disk, restored again with `--restore-archive`, and [rejoined](wiped-first-node-founds-second-cluster.md). A later erasure was `done` while the device's objects stayed under the cluster id that the node had given up.
- **Cause:** Each cluster sweeps only its own folder of the bucket.
- **Fix:** The node takes the names of those folders into its next state (`GivenUpArchive`). It empties them once no position is left to be saved again from there. Until then no erasure is done, and the node is not removed.
- **Wrong guesses:** That the cluster could sweep the folder as one of its own places. Both restores gave their objects the same names, so the copy would have counted as needed.
- **Cost:** If that bucket cannot be reached, erasures wait and name the folder.
- **Test:** `GivenUpArchiveTest`. The script then found no object left, and neither did a run in which the lone node had archived new positions, all 20 of which reached the cluster.
