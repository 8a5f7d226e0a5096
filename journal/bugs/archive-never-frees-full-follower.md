# An archive never frees a follower whose disk is full

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The follower kept all its archived segments, and never caught up.
- **Cause:** A follower must fetch a checkpoint's new segments before it installs it, and only then deletes old ones. `EarlyExpiry` makes room only from expired positions.
- **Fix:** `EarlyArchiving` has the follower list the owner's objects in place of its own files, in memory and in a small file beside its checkpoint, and then deletes those files. If it later catches up by entries or leads, it reads the objects.
- **Wrong guesses:** Only deleting them would have been unsafe, because archiving is not in the log.
- **Cost:** None.
- **Test:** `EarlyExpiryTest.archivedSegmentsMakeRoomToo`.
