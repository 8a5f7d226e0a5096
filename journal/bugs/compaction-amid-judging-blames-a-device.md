# A compaction amid a recomputation was logged as a device's failure

- **Found by:** the developer of the visits, a model, by reading for what could put an error in `TogetherIT`'s logs.
- **How it showed:** It has not been seen on a cluster. A shard that moved to a compacted catalog at the wrong moment would log an error, and count a device as unjudged until its part of the job began again.
- **Cause:** One question to the shard was asked inside the block that catches a failure to judge a device.
- **Fix:** It is asked before that block.
- **Wrong guesses:** None.
- **Cost:** One more brief question to the shard for each device that is recomputed. It has not been timed.
- **Test:** `InterruptedJudgingTest`, which fails without the fix.
