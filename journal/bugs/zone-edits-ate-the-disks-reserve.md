# Zone edits filled every disk to its last byte

- **Found by:** a model that tested 0.6.0.
- **How it showed:** With positions refused for three nearly full disks, another operator went on importing zones until no byte was left. Reads stopped, and a retention freed nothing.
- **Cause:** Only a shard's owner heeded the reserve, and only for positions. Every node stores every edit, so all disks reached zero together, and no shard could log the order that frees space.
- **Fix:** `DiskRoom` refuses, with a 503 that names the node, whatever would take any node into its reserve: zones, settings, members of groups, sinks and recomputations. Deletions and new keys may use three quarters of the reserve, and one zone can always be deleted. A recomputation that is being applied waits while its shard refuses positions for a disk. Imports of history, staged bodies and scratch files already kept out, and the list of malformed messages is bounded. See [the decision](../the-fullest-disk-decides.md).
- **Cost:** One nearly full node stops those changes in the whole cluster. A node that takes changes asks the control leader twice a second, and a change waits up to 250 ms for the answer. A node's report has one more field.
- **Test:** `DiskRoomTest`, and `JobZonesIT.anotherNodesFullDiskRefusesJobsUntilItHasRoom` where a file system can be mounted.
