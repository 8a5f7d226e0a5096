# An idle reader gets a 410 though it has lost nothing

- **Found by:** a lead of the tester of the feed, sinks and queries, a model.
- **How it showed:** With 40 shards and a short retention, a live reader was told that its cursor had expired.
- **Cause:** A segment that is cut in a quiet time ends long after its last alert, and any place before its end counted as passed.
- **Fix:** A shard remembers its newest alert when it drops some, and refuses no place after that. That was lost at a restart, and counted newer alerts and those of other operators. So before each retention the owner also logs a note of the newest alert that each operator loses (`DroppedAlerts`).
- **Wrong guesses:** None.
- **Cost:** A note for each operator in each shard, and one more commit for each retention. Alerts that were dropped before every node ran 0.3.0 have no notes, so a cursor from before them is refused. Both halves of a split count what the other lost from a shared file.
- **Test:** `FeedExpiryTest.anIdleReaderThatHadEverythingIsNotRefused` and `DroppedAlertsTest`, which fail without the fix.
