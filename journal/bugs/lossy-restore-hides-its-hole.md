# A restore that lacks an object hides the hole

- **Found by:** the tester of the fixes to disks and backups, a model.
- **How it showed:** After a [backup without a lost object](damaged-object-stops-all-backups.md) was restored, a review removed the right visits in the hole, and cursors passed over it with a 200. An older file that stood in brought an erased visit's enter back.
- **Cause:** Only queries by period knew of the loss. An erasure that is done no longer knows its visits' episodes.
- **Fix:** The empty segment is marked as a hole, and is never packed. Reviews stop at it, and a cursor gets a 410 there. No file of alerts from before an erasure stands in.
- **Wrong guesses:** By reading, a plain 410 would have stopped readers for good: the feed forgave no loss that follows alerts in one page.
- **Cost:** Those alerts count as lost, though the backup has their file. An object's times are known only to the hour, so reviews give up on the rest of that hour, and say so.
- **Test:** `ArchivingTest.filesOfAnEarlierBackupStandInForALostPack`, `noFileOfAlertsFromBeforeAnErasureStandsIn`, and `FailingStoreTest.aReaderIsToldOfLostAlertsAndCanGoOnWithoutThem`.
