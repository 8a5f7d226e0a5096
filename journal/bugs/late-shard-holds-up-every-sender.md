# One late shard made the alerts of all shards late

- **Found by:** the runs of `platform`, in which every stall of a shard became a general one.
- **How it showed:** While one shard of six was stopped for 30 s, the other shards' alerts had a p99 of 18 s.
- **Cause:** Its delay stopped the waits of every shard. Its rows also kept the whole of each mixed send in the Java client's window, and used up their operator's credit.
- **Fix:** [Each of those is now counted by shard](../one-late-shard.md), and the client sets a late shard's rows aside. That entry has the figures, the costs and the wrong guesses.
- **What is left:** A shard still waits for a sender that it seldom hears from, for unnamed ones, and for all once too many are late to name. The last has a test that is expected to fail.
- **Test:** `WindowTest`, `LateShardTest`, `LaggardsTest`, `PipeTest.aLateShardsParcelsTravelApartAndInOrder` and `WaitClockTest.soDoesOneWhoseBatchesAnotherShardKeepsOrRefuses`.
