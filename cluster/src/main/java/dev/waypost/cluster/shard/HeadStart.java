package dev.waypost.cluster.shard;

import java.time.Duration;

/// Says when an owner writes a checkpoint for the sake of its heir. A node that has just started
/// replays hardly faster than a busy log grows, but can jump to a checkpoint. An heir gets one such
/// jump before it begins and one after, so that one which is stuck costs its owner nothing more.
/// For one thread. Times are by [System#nanoTime].
final class HeadStart {
  /// A warm node has replayed most of a round by then.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /// Writing and sending a checkpoint take about half as long.
  private static final Duration WORTH_A_WAIT = Duration.ofSeconds(5);

  /// The same for an heir that would have to load its engine again.
  private static final Duration WORTH_A_JUMP = Duration.ofSeconds(12);

  private long unneededNanos;
  private boolean judges;
  private boolean givenBefore;
  private boolean givenAfter;
  private long orderedStamp = -1;
  private long orderedNanos;

  HeadStart(long nowNanos) {
    unneededNanos = nowNanos;
  }

  /// @param behindMicros how much of the log an heir has yet to judge, beyond the newest
  ///   checkpoint; -1 if there is no heir
  /// @param begun whether it judges
  boolean isWanted(long behindMicros, boolean begun, long nowNanos) {
    judges = begun;
    givenBefore &= behindMicros >= 0;
    if (behindMicros < 0 || !begun) {
      unneededNanos = nowNanos;
      givenAfter = false;
      return !givenBefore && behindMicros * 1_000 >= WORTH_A_WAIT.toNanos();
    }
    return !givenAfter
        && nowNanos - unneededNanos >= PATIENCE.toNanos()
        && behindMicros * 1_000 >= WORTH_A_JUMP.toNanos();
  }

  /// @param stamp that of the last entry so far
  void onOrdered(long stamp, long nowNanos) {
    givenBefore |= !judges;
    givenAfter |= judges;
    orderedStamp = stamp;
    orderedNanos = nowNanos;
  }

  /// Whether an heir that has not begun has no use for the owner's present checkpoint.
  boolean isOnItsWay(long savedStamp, long nowNanos) {
    return savedStamp <= orderedStamp && nowNanos - orderedNanos < WORTH_A_WAIT.toNanos();
  }
}
