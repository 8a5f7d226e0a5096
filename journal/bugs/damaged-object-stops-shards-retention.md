# A damaged object goes unnoticed, and stops its shard's retention

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One bit flipped in an archived object of alerts. Once it was due, nothing in that shard expired any more.
- **Cause:** Retention reads the alerts that it is about to drop, and waited for a repair that no replica can give. Nothing read an object before it was needed.
- **Fix:** Such an object expires unread, and counts as having had alerts of every operator. `Scrubber` reads every object about once a week, so that the alarm fires while a backup has a copy.
- **Cost:** A cursor from before that object gets a 410 even if it lost nothing. The whole archive is downloaded once a week, at one object in ten seconds for each node.
- **Test:** `ArchivingTest.aDamagedObjectOfAlertsIsFoundByACheckAndExpiresUnread` and `ScrubberTest`.
