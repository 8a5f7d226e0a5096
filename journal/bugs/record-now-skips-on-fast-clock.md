# Over 32 shards, `now` through a node with a fast clock is in the future

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** A new sink and a new reader got none of the next 200 alerts, and were told that they had caught up.
- **Cause:** `Feed.end` put every shard at a round taken from the node's own clock, whether or not the shard reached it.
- **Fix:** Each shard starts at its own end, and the round is the latest of those. A shard that falls short keeps its place.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FeedClocksTest.nowIsNotInTheFutureOnANodeWithAFastClock`, which fails without the fix. The script then gave every alert to both.
