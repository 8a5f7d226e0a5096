# An idle reader gets a 410 though it has lost nothing

- **Found by:** a lead of the tester of the feed, sinks and queries, a model.
- **How it showed:** With 40 shards and a short retention, a live reader was told that its cursor had expired.
- **Cause:** A segment that is cut in a quiet time ends long after its last alert, and any place before its end counted as passed.
- **Fix:** A shard remembers its newest alert when it drops some, and refuses no place after that. A replica that has started since, or a shard that had newer alerts by then, still goes by the segment's end.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FeedExpiryTest.anIdleReaderThatHadEverythingIsNotRefused`, which fails without the fix.
