package dev.waypost.cluster.delay;

import static dev.waypost.cluster.delay.Holdup.PROMPT;

import java.time.Duration;

/// How far one clock of waits trails the present. This is the rule for our delay: the clock stands
/// until it trails by the delay, and then runs as fast as ours. So a steady delay lengthens a wait
/// once, and a delay that grows, as in an outage, stops it.
///
/// The clock never catches up by running faster, since a source that we kept waiting may have a
/// queue of its own to work off. Its lag is forgiven instead, down to half as much again as the
/// delay. That margin keeps a delay that wavers from being counted again and again, as does the
/// memory of one that keeps coming back. Times are by [System#nanoTime].
final class DelayTrail {
  private static final double MARGIN = 1.5;

  /// A delay that comes back is expected again for twice the time that it took, within these.
  private static final Duration SHORTEST_MEMORY = Duration.ofSeconds(1);

  private static final Duration LONGEST_MEMORY = Duration.ofSeconds(30);

  private long lagNanos;
  private long delayNanos;
  private boolean rising;
  private boolean stood;
  private long peakNanos;
  private long peakedNanos;
  private long usualNanos;
  private long usualUntilNanos;

  DelayTrail(long nowNanos) {
    peakedNanos = nowNanos - LONGEST_MEMORY.toNanos();
    usualUntilNanos = nowNanos;
  }

  long lagNanos() {
    return lagNanos;
  }

  /// Whether it has nothing left to remember.
  boolean isCalm(long nowNanos) {
    return delayNanos <= PROMPT.toNanos() && nowNanos - peakedNanos > LONGEST_MEMORY.toNanos();
  }

  /// Whether the clock stands for a delay that is longer than this.
  boolean isFallingBehind(Duration least) {
    return stood && delayNanos > least.toNanos();
  }

  /// Returns how much of a step counts against waits, which is `mostNanos` at most.
  long advance(long newDelayNanos, long stepNanos, long mostNanos, long nowNanos) {
    watchPeaks(Math.min(newDelayNanos, Holdup.LONGEST.toNanos()), nowNanos);
    long owedNanos = delayNanos > PROMPT.toNanos() ? delayNanos - lagNanos : 0;
    stood = 2 * owedNanos > stepNanos;
    long countNanos = Math.min(mostNanos, stepNanos - Math.clamp(owedNanos, 0, stepNanos));
    long expectedNanos = Math.max(delayNanos, nowNanos - usualUntilNanos < 0 ? usualNanos : 0);
    long allowedNanos = (long) (MARGIN * expectedNanos);
    lagNanos =
        allowedNanos <= PROMPT.toNanos()
            ? 0
            : Math.min(lagNanos + stepNanos - countNanos, allowedNanos);
    return countNanos;
  }

  private void watchPeaks(long newDelayNanos, long nowNanos) {
    if (rising && newDelayNanos < delayNanos && delayNanos > PROMPT.toNanos()) {
      long spacingNanos = nowNanos - peakedNanos;
      if (2 * spacingNanos <= LONGEST_MEMORY.toNanos()) {
        usualNanos = Math.min(Math.min(peakNanos, delayNanos), 2 * spacingNanos);
        usualUntilNanos = nowNanos + Math.max(2 * spacingNanos, SHORTEST_MEMORY.toNanos());
      }
      peakNanos = delayNanos;
      peakedNanos = nowNanos;
    }
    rising = newDelayNanos == delayNanos ? rising : newDelayNanos > delayNanos;
    delayNanos = newDelayNanos;
  }
}
