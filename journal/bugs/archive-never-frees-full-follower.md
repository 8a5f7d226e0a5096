# An archive never frees a follower whose disk is full

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The follower kept all its archived segments, and never caught up.
- **Cause:** A follower must fetch a checkpoint's new segments before it installs it, and only then deletes old ones. `EarlyExpiry` makes room only from expired positions.
- **Still open:** Nothing has been built. Deleting archived segments in the same way is unsafe, because archiving is not in the log. A follower that then caught up by entries would list files that no node has.
- **Test:** `EarlyExpiryTest.archivedSegmentsMakeRoomToo`, which is expected to fail.
