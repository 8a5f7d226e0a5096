package dev.waypost.cluster.clock;

import java.time.Duration;

/// How long this node's clock has run with no leap forward. A start counts as one, since it looks
/// the same whether the time has passed or the machine has booted with a wrong date. Safe for any
/// thread.
public final class Steadiness {
  /// Time enough for a machine that has just booted to set its clock from the network.
  private static final Duration MOST_PROOF = Duration.ofMinutes(1);

  private static final int AGE_PER_PROOF = 60;
  private static final long LEAP_MICROS = Duration.ofMinutes(1).toNanos() / 1000;

  private ClockReading last;
  private long sinceNanos;

  public Steadiness(ClockReading atStart) {
    last = atStart;
    sinceNanos = atStart.heardNanos();
  }

  /// Whether the clock has stood long enough for history to be dropped as older than `age`.
  public synchronized boolean vouchesFor(Duration age, ClockReading now) {
    if (now.wallMicros() - last.nearest(now.wallMicros(), now.heardNanos()) > LEAP_MICROS) {
      sinceNanos = now.heardNanos();
    }
    last = now;
    Duration steady = Duration.ofNanos(now.heardNanos() - sinceNanos);
    return steady.compareTo(MOST_PROOF) >= 0 || steady.compareTo(age.dividedBy(AGE_PER_PROOF)) >= 0;
  }
}
