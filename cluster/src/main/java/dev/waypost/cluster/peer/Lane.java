package dev.waypost.cluster.peer;

/// A kind of traffic. Each has its own connection to each node, so that none queues behind another.
public enum Lane {
  /// Heartbeats, on a network thread that does nothing else. Calls must be small, and their
  /// handlers quick.
  CONTROL,
  /// Entries on their way to followers, also on threads of their own.
  LOG,
  /// Relayed batches, queries and all else.
  ORDINARY,
  /// Checkpoints, segments and other long transfers.
  BULK,
  /// Word of delays, which must not queue behind what it tells of.
  WORD,
  /// Votes, and questions about who leads, on a thread of their own. They are many just when
  /// heartbeats are late.
  ELECTION
}
