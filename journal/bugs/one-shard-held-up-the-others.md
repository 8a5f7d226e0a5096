# One shard held up the retention and the cores of a node

- **Found by:** a model that reviewed the design of 0.6.0, by reading.
- **How it showed:** In a test, nothing expired in one shard while the retention of another was held up. By reading, a shard that waited for a segment's write kept its turn on a core.
- **Cause:** One chore served all shards and the quotas of spools, and waited for each shard's entries. A cut waits for the last cut's write in the middle of an entry.
- **Fix:** Each shard has its own chore for retention. A thread that waits for a segment gives its turn back meanwhile.
- **Wrong guesses:** A time-out for each wait. A shard whose entries always take longer would then never drop anything. The waits end when the shard loses its owner.
- **Cost:** None.
- **Test:** `UnconfirmedRetentionTest.aShardThatIsHeldUpHoldsUpNoOthersRetention`, `CoresTest` and `RecycledHeadsTest`.
