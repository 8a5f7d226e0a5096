# Late shards hid an overload from its metric

- **Found by:** CI, on the first whole run after [late shards](../one-late-shard.md) were counted apart.
- **How it showed:** `ReturningNodeIT` floods two slow nodes, and waited two minutes in vain for `waypost_credit_waiting` to rise.
- **Cause, by reading:** After a failover some shards are late while others have time. Their batches then take no credit, and their senders are slowed or get a 429, so no connection is left unread. The metric that the manual names for overload counted only unread connections.
- **Fix:** It also counts each late shard that holds batches.
- **Test:** `LateShardTest.itShowsAsOverloadThoughEveryConnectionIsRead`. `ReturningNodeIT` is unchanged.
