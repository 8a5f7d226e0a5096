# One damaged object in the archive fails every backup

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One bit flipped in an archived object that no backup held yet. Every later backup failed, also once the object had been deleted.
- **Cause:** A backup cannot go on without a segment that a shard lists, and nothing takes a lost object off that list until it expires.
- **Fix:** Open. Nothing has been tried. A backup could name the file as lost, and a restore mark its period as cut, as retention does.
- **Test:** `FailingStoreTest.theRestIsBackedUpThoughAnArchivedObjectIsLost`, which is expected to fail.
