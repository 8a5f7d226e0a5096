# An operator could get round a lock

**Found by** a model that tested 0.6.0, in three scripts.

- An operator's pending shape or end outlived the admin key's lock, and took over at its date.
- Once a lock had ended, the operator could back-date a revision into its time, recompute, and so change the platform's invoice.
- An operator's own export was refused if it held a locked zone, though that was unchanged.

**Cause.** The check asked only whether a listed zone was locked at the moment of the edit.

**Fix.** `Locks` previews the revisions that the edit would make. None of an operator's may be locked, or begin before the end of a lock. A lock may not begin while it would be followed by a pending revision that the admin key is not known to have made.

| For the pending revision | Why it lost or won |
|---|---|
| Cancel it | An operator would lose a scheduled edit without a word |
| Go by the editor of its version | Every edit saves pending revisions again, so an earlier edit by the admin key would pass it off as its own |
| **Refuse the lock with a 409, going by the version that first brought the record** | Chosen. After a compaction that version may be gone, and the admin key's own end is then refused too |

**Format.** A node must get the same outcome from a logged edit for ever, so the new rule has a kind of record of its own, 17. Kind 16 keeps the rule of 0.6.0, and is written until every node is upgraded. A pending revision that 0.6.0 let outlive a lock is still there, so the changelog asks to look for it.

**Tests.** `LocksTest`, and two of `SharedSitesTest`, which fail without the fix.
