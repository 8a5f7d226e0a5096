package dev.waypost.cluster.shard;

/// When the followers of a shard may rest: keep the log, and leave the judging to the owner. Each
/// shard goes by its owner's setting.
public enum Rest {
  /// While that saves CPU, which is while the shard is busy.
  AUTO,
  NEVER,
  /// Also when it saves nothing. It is for testing.
  ALWAYS
}
