package dev.waypost.server.mqtt;

import dev.waypost.server.ingest.StreamPeriods;
import java.time.Duration;

/// Says how long one connection's next batch should gather. A client that publishes on without its
/// answers is saved once in each of the [StreamPeriods]. If it falls silent meanwhile, it was
/// waiting for them after all.
///
/// Times are by [System#nanoTime].
final class MqttLinger {
  /// A shorter gathering saves little, and does not show whether the client has fallen silent.
  private static final Duration SHORTEST = Duration.ofMillis(40);

  /// How long a client that has been kept waiting in vain is not kept waiting again.
  static final Duration RESPITE = Duration.ofSeconds(5);

  private boolean wasSilent;
  private long savedNanos;
  private long arrivedNanos;
  private long respiteUntilNanos;

  MqttLinger(long nowNanos) {
    savedNanos = nowNanos;
    arrivedNanos = nowNanos;
    respiteUntilNanos = nowNanos;
  }

  void onArrived(long nowNanos) {
    arrivedNanos = nowNanos;
  }

  void onSaving(long nowNanos) {
    savedNanos = nowNanos;
  }

  /// For publications that came while the last batch was on its way.
  long nanosToGather(long nowNanos) {
    long leftNanos = StreamPeriods.endAfter(savedNanos) - nowNanos;
    return nowNanos - respiteUntilNanos < 0 || leftNanos < SHORTEST.toNanos() ? 0 : leftNanos;
  }

  /// That time is over. One silence may be a stall, of the client or of this node.
  void onGathered(long gatheredNanos, long nowNanos) {
    boolean silent = nowNanos - arrivedNanos > gatheredNanos / 2;
    if (silent && wasSilent) {
      respiteUntilNanos = nowNanos + RESPITE.toNanos();
    }
    wasSilent = silent;
  }
}
