# Who changed a zone, and which zones hold a point

Subject: Zones and the catalog. Status: current.

## `edited_by`

A disputed bill often turns on a redrawn zone, and a revision said when it was saved but not by whom.

| Where to keep it | Verdict |
|---|---|
| A property of the zone | Saving an unchanged zone with another key would make a revision, and 20M imported zones would each hold a copy |
| A control table, by edit | A second commit, which can be lost after the first. It grows without end, on every node's heap |
| Only the key's id, with its label looked up | Old revoked keys are forgotten, and those are the ones that an audit asks about |
| **In the edit's own catalog record** | Chosen. One copy for an edit of any size, which commits, replicates and is backed up with it |

The record is a new kind that wraps a whole commit, so the four kinds of commit stay as they are, and the index holds nothing more. It is written from level 4 on.
It adds 7 bytes to the id and the label, which are not charged to `zone_bytes`, like the rest of a record's header.
A pending revision that a later edit makes again names that later edit's key.

## `contains`

The index's search by box gives the candidates, and the exact test that positions get decides. A zone that has yet to begin is left out, although an export
lists it, since the question is where a device would be now. The index's own point search was not used: it belongs to one thread and its caches, and this is no hot path.
