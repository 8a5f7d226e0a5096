# Over slow links a large post failed on every try, and was stored again each time
- **Found by:** a tester, a model.
- **How it showed:** 600,000 rows that got through in 15 parts got 503 for 75 s when posted whole.
- **Cause:** Up to 2 MiB for each shard went into one connection at once. A shard whose batches lay behind those of others said nothing for 5 s and counted as silent. Each call also had 10 s from when it was queued, however well the link moved.
- **Fix:** Batches wait in a `Pipe`, outside the connection. Silence is measured for the node and not for the batch: while any call to it is answered, its batches count as queued, and nothing gives them up.
- **Wrong guesses:** That this was all. It mended links of 5 Mbit/s, but at 0.8 Mbit/s 14 tries of 14 failed, with 11 elections. One batch then takes longer than the 2 s after which any small call that expires behind it ends the connection, and entries take longer than their 10 s. More time for entries alone ended the elections, and 17 tries of 17 still failed. With the connection and its batches also allowed the time that their bytes need at 8 KiB a second, up to 45 s, the post was saved in 33 s, where its parts had taken 35.
- **Cost:** A link that has been idle takes 256 KiB in its first round trip, and about doubles that in each. On a link of 0.8 Mbit/s that an upload fills, another operator's small posts took up to 15 s, which is still open. In a later run its alerts took 10.2 s at p99. [Batches of 8 KiB, and entries and a least window of 16 KiB](../experiments/small-batches-on-slow-links.patch) brought that to 1.6 s, and the upload took 83 s where it had taken 85. Those sizes were not kept, since every entry costs milliseconds of CPU and fast links would lose much of their rate. All three would have to follow the link's speed, which is not built.
- **Test:** `BundlesTest.onASlowLinkAFloodCountsAsQueuedAndAQuietStreamPassesIt`, `PeersTest.entriesGetTheTimeThatASlowLinkNeeds` and `aCallThatExpiresBehindALargeOneDoesNotEndTheConnection`. `PipeTest` has the expected failure.
