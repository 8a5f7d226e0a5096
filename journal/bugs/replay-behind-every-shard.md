# A replay that ended soon after a failover lacked presumed exits
- **Found by:** `JobZonesIT`, once, on a very busy machine.
- **How it showed:** the replay had 36 of the cluster's 48 alerts. Twelve trailers were silent, so theirs are probably the ones that were missing. The files were not kept.
- **Cause:** inferred, and then reproduced from a file written by hand. A replay's one clock stands whenever any shard's did. If shards stand in turn it is behind them all, and the file ends before a grace that every shard had finished.
- **Fix:** at the file's end, waits catch up with the slowest shard's. The time of day does not move.
- **Cost:** a replay that ends within 10 s of such a spell can presume an edit a moment before the cluster would have.
- **Test:** the case `replay-of-shards-that-stood-in-turn`, which failed first.
