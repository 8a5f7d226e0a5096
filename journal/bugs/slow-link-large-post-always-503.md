# Over slow links a large post failed on every try, and was stored again each time
- **Found by:** a tester, a model.
- **How it showed:** 600,000 rows that got through in 15 parts got 503 for 75 s when posted whole.
- **Cause:** Up to 2 MiB for each shard went into one connection at once. A shard whose batches lay behind those of others said nothing for 5 s and counted as silent. Each call also had 10 s from when it was queued, however well the link moved.
- **Fix:** Batches wait in a `Pipe`, outside the connection. Silence is measured for the node and not for the batch: while any call to it is answered, its batches count as queued, and nothing gives them up.
- **Wrong guesses:** None. Counting any answer as progress for every shard of that node was ruled out on paper, since a shard with no owner would then never fail its requests.
- **Cost:** A link that has been idle takes 256 KiB in its first round trip, and about doubles that in each. Below about 100 kbit/s one batch takes over 10 s, and the node still counts as silent.
- **Test:** `BundlesTest.onASlowLinkAFloodCountsAsQueuedAndAQuietStreamPassesIt`.
