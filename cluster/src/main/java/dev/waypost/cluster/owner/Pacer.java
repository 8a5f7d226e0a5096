package dev.waypost.cluster.owner;

import java.time.Duration;

/// Says when an owner may log an entry that is not full. For the owner's thread only. Times are by
/// [System#nanoTime].
///
/// Replicating an entry costs milliseconds of CPU whatever it holds, so a shard gets one turn per
/// [#INTERVAL]. A quiet shard saves turns up and logs at once. All shards on a node get their turns
/// at the same instants, so that their messages and syncs coincide and share the cost.
final class Pacer {
  static final Duration INTERVAL = Duration.ofMillis(Long.getLong("waypost.interval", 100));

  private static final int TURNS_SAVED = 8;

  private long period;
  private long turns = TURNS_SAVED;
  private boolean heldBack;

  Pacer(long nowNanos) {
    period = periodOf(nowNanos);
  }

  /// 0 if there is a turn now.
  long nanosUntilTurn(long nowNanos) {
    long now = periodOf(nowNanos);
    turns = Math.min(TURNS_SAVED, turns + now - period);
    period = now;
    return turns > 0 ? 0 : (now + 1) * INTERVAL.toNanos() - nowNanos;
  }

  void onEntry(int batches) {
    // If waiting gathered nothing more, the sender was probably waiting for us in turn.
    turns = heldBack && turns > 0 && batches == 1 ? TURNS_SAVED : Math.max(0, turns - 1);
    heldBack = turns == 0;
  }

  private static long periodOf(long nanos) {
    return Math.floorDiv(nanos, INTERVAL.toNanos());
  }
}
