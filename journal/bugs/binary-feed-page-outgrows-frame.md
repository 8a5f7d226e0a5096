# A page of the binary feed outgrew its frame
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With 32 shards and large alerts, `waypost alerts` printed none of 5,000, at every try.
- **Cause:** `Pass` looked at the page's size only between waves of 32 shards, each of which gives over 1 MiB.
- **Fix:** It looks before it takes each shard's part.
- **Wrong guesses:** None.
- **Cost:** The parts that do not fit are read again for a later page.
- **Test:** `FeedTest.aPageOfLargeAlertsStaysSmallHoweverManyShardsHaveSome`.
