package dev.waypost.cluster.shard;

/// When a shard's standby may rest: copy the owner's checkpoints in place of judging. Each shard
/// goes by its owner's setting.
public enum Rest {
  /// While that saves CPU and a takeover stays quick.
  AUTO,
  NEVER,
  /// Also when it saves nothing. It is for testing.
  ALWAYS
}
