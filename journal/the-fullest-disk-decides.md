# The fullest disk decides whether an edit is taken

Subject: Zones and the catalog. Status: current.

Every node stores every zone edit, and nothing kept edits out of a disk's reserve ([the bug](bugs/zone-edits-ate-the-disks-reserve.md)).
Only the last option was built. The others lost by reading, and have no numbers.

| Option | Why it lost or won |
|---|---|
| Look only at the disk of the node that takes the edit | An edit through any other node still fills the full one |
| Refuse once most of the catalog's group is full, and let a full node stop fetching | A replica needs the catalog up to the version of each entry or checkpoint that it takes. The checkpoint that would free its disk would first bring the whole backlog of edits |
| Keep a control table of full nodes | It writes to disks that are full, and says nothing of how large an edit may be. One request can take 48 MiB, and the least reserve is 32 MiB |
| Ask the control leader for the fullest disk | It has every node's report already, and nothing is stored |

An edit is taken to need twice its staged bytes and twice what its quota counts, for the log, the journal and the index.
What a node has let in during the last two to four seconds counts too, since the reports do not show it yet.

Five nodes had 300 MB each, and one of them had 44 MiB left, of which 32 are the reserve. Imports of 2,000 job zones went through all nodes in turn.
They were refused after 64,000 zones, with 32.9 MiB left on that node. Deletions, an erasure, a key and a retention were taken at 24 MiB.
Edits were taken again 1.3 s after the disk was given room.

A node that is silent, cannot write or is being removed does not count, or one broken machine would stop all edits.
So a node that was down can still be filled by the edits that it missed. With no control leader, each node goes by its own disk.
Edits through different nodes do not see each other for about a second.
