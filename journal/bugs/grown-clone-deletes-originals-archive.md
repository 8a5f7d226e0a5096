# A copy that has grown deletes the original's archive

- **Found by:** the tester of the fixes to repairs and the archive, a model.
- **How it showed:** A vouched copy gained an empty node and restarted. An erasure on it then deleted all of the original's objects.
- **Cause:** The [fix for copies](clone-deletes-originals-archive.md) believed any member that had not been copied itself, and only the copied node spared the marks.
- **Fix:** The note lists the members of the time of the copy, and only those are asked. Doubted marks are in the control tables, where every node sees them.
- **Cost:** One more control table.
- **Test:** `OriginTest.oneThatJoinedTheCopyShowsNothing` and `SweeperTest.aNodeThatTakesACopysPlaceLeavesTheOriginalsMark`.
