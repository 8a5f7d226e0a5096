# Counts against limits stood still while any shard was down
- **Found by:** a tester, a model, as a lead.
- **How it showed:** An operator at its limit retired a device on a sound shard, and its new devices were still refused.
- **Cause:** The sum needed an answer from every shard, and the last one stayed in force.
- **Fix:** Shards that do not answer count with their last answer (`ShardUsages`), and the others afresh.
- **Wrong guesses:** None.
- **Cost:** While a shard is down, a count takes about 10 s, and asks each shard directly.
- **Test:** `UsageWatchTest`, which fails without the fix.
