# A made-up feed cursor cost time by the square of its size
- **Found by:** a tester, a model, as a lead.
- **How it showed:** A cursor of 2,000 runs was taken by a cluster of 12 shards. One can have 65,536.
- **Cause:** Each run costs a read of a shard and a copy of the whole cursor, and the checksum keeps nobody from making one.
- **Fix:** Runs end only where shards do. So `Feed.resolve` refuses a cursor with over 512 more runs than twice the shards that the node knows.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FeedTest.aCursorOfFarMoreRunsThanThereAreShardsIsRefused`, which fails without the fix.
