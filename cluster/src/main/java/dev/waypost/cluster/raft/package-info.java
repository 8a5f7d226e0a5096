/// Replicated logs on Apache Ratis, with the guards that it leaves to its users.
///
/// [dev.waypost.cluster.raft.RaftHost] holds a node's replicas, each a
/// [dev.waypost.cluster.raft.RaftGroup] that feeds a [dev.waypost.cluster.raft.Machine]. Ratis does
/// elections, the log, commits and membership changes. This package adds the transport,
/// checkpoints, the checks of a replica's files before Ratis sees them, and the rule that a replica
/// which lost its memory is a different [dev.waypost.cluster.raft.Voter].
package dev.waypost.cluster.raft;
