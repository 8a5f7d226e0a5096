package dev.waypost.cluster.shard;

/// What an owner wants of a follower. [Roles] says which, and [Admission] says when.
enum Role {
  /// It stores the log and the checkpoints, and holds no engine.
  KEEPER,
  /// It judges every entry, if its node has the time.
  STANDBY,
  /// It comes before the owner in the placement, and gets the shard once it has caught up.
  HEIR,
  /// It is needed at once: for its vote, when digests differ, or to found the other half of a
  /// split.
  WITNESS
}
