# A revoked key reads and sends positions through a node that has just thawed
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A key was revoked while a node was paused. Requests with it that waited in that node's sockets got 200: one read a position that was saved after the revocation, and one saved its own.
- **Cause:** Reads and appends check the key against the node's own copy of the tables. Only [edits](stale-node-takes-revoked-keys-edits.md) ask afresh.
- **Open:** No fix has been tried. A node that finds that it was stalled could fetch the tables before it knows any key. That would hold up every sender after each pause, so it needs the fault tests' freezes run on it.
- **Test:** `KeysTest.aNodeThatMissedARevocationSavesNoPositionForThatKey`, a known bug.
