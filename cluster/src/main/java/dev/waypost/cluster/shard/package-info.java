/// Shards: each a range of slots whose positions go through one replicated log into an engine and a
/// history.
///
/// ```
/// Shards.append -> Relay (if the owner is elsewhere) -> Admission -> Owner -> one Entry -> the log
///   -> on every replica, ShardMachine -> Shard: engine, then history -> acknowledgement
/// ```
///
/// Everything that can affect an alert is in the entry. What the owner keeps in memory only decides
/// what is logged, and is thrown away when it stops being the owner.
package dev.waypost.cluster.shard;
