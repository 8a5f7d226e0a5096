# A new owner or mode sets a node's data aside where there is no time of birth

- **Found by:** a reader of the manual, a model.
- **How it showed:** The manual admitted it. Kubernetes' `fsGroup` on NFS would do it to every node at once.
- **Cause:** There, a seal with the right inode and a new change time may be a copy, and was taken for one.
- **Fix:** The node keeps such a folder, and [waits for the word](../old-and-empty-disks.md) of every voter before it votes. Any of them that remembers a later generation has it set aside as before.
- **Wrong guesses:** Refusing to start was suggested, but would need an administrator at every start of such a pod.
- **Cost:** Such a node does not vote after a restart while another voter is down. If all nodes are restored in place and get their old inodes, nobody notices.
- **Test:** `WitnessesTest.aDiskThatMayBeACopyNeedsTheWordOfAll` has the wait. No test in CI has such a file system. By hand, three nodes on ramfs kept their ids and a zone through `chmod -R`, and served once all three were back.
