/// How a batch or a question finds its shard's owner.
///
/// ```
/// Shards.append -> Relay (if the owner is elsewhere) -> BatchQueue -> Owner -> one Entry -> the log
///   -> ShardMachine: engine, then history -> acknowledgement
/// ```
package dev.waypost.cluster.route;
