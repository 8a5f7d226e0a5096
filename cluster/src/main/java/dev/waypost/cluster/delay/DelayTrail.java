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
/// memory of one that keeps coming back.
///
/// A new owner's clock may have [stood already][#afterOutage]. That part of its lag counts only
/// against the ages that senders state, since no other delay includes the outage.
///
/// Times are by [System#nanoTime].
final class DelayTrail {
  private static final double MARGIN = 1.5;

  /// A delay that comes back is expected again for twice the time that it took, within these.
  private static final Duration SHORTEST_MEMORY = Duration.ofSeconds(1);

  private static final Duration LONGEST_MEMORY = Duration.ofSeconds(30);

  /// @param statedNanos the greatest age that senders' own batches show
  /// @param otherNanos the longest delay of any other kind
  record Lateness(long statedNanos, long otherNanos) {
    static final Lateness NONE = new Lateness(0, 0);

    long nanos() {
      return Math.max(statedNanos, otherNanos);
    }

    Lateness orLonger(Lateness other) {
      return new Lateness(
          Math.max(statedNanos, other.statedNanos), Math.max(otherNanos, other.otherNanos));
    }
  }

  private long lagNanos;

  // What has not been forgiven of an outage, and all of it.
  private long outageNanos;
  private long wholeOutageNanos;

  private long statedNanos;
  private boolean awaitsRows;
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

  /// The clock stood for so long before this owner began. That is not forgiven until some rows have
  /// shown their age, or none are expected any more.
  void afterOutage(long nanos) {
    outageNanos = nanos;
    wholeOutageNanos = nanos;
    awaitsRows = true;
  }

  /// The newest rows that have been logged are this old.
  ///
  /// Waits begin from those, so a sender that is ahead lengthens the others' by as much. That much
  /// of the outage is forgiven and stood for again, which takes less while senders are catching up.
  void onRows(long ageNanos) {
    if (awaitsRows && ageNanos < Holdup.LONGEST.toNanos()) {
      awaitsRows = false;
      forgiveOutage(ageNanos);
    }
    outageNanos = Math.clamp(wholeOutageNanos - (statedNanos - ageNanos), 0, outageNanos);
  }

  void onOutageOver() {
    awaitsRows = false;
  }

  private void forgiveOutage(long ageNanos) {
    long allowedNanos = ageNanos > PROMPT.toNanos() ? (long) (MARGIN * ageNanos) : 0;
    outageNanos = Math.clamp(allowedNanos - lagNanos, 0, outageNanos);
  }

  long lagNanos() {
    return lagNanos + outageNanos;
  }

  /// Whether a delay needs more of a stand than this clock makes for its own.
  boolean fallsShortOf(Lateness late, Lateness own) {
    return standFor(late) > Math.max(standFor(own), PROMPT.toNanos())
        || late.nanos() > Math.max(own.nanos(), PROMPT.toNanos());
  }

  private long standFor(Lateness late) {
    return Math.max(late.statedNanos() - outageNanos, late.otherNanos());
  }

  /// Whether it has nothing left to remember.
  boolean isCalm(long nowNanos) {
    return outageNanos == 0
        && delayNanos <= PROMPT.toNanos()
        && nowNanos - peakedNanos > LONGEST_MEMORY.toNanos();
  }

  /// Whether the clock stands for a delay that is longer than this.
  boolean isFallingBehind(Duration least) {
    return stood && delayNanos > least.toNanos();
  }

  /// Returns how much of a step counts against waits, which is `mostNanos` at most.
  long advance(Lateness late, long stepNanos, long mostNanos, long nowNanos) {
    watchPeaks(Math.min(late.nanos(), Holdup.LONGEST.toNanos()), nowNanos);
    statedNanos = late.statedNanos();
    long owedNanos =
        Math.max(owed(late.statedNanos(), lagNanos()), owed(late.otherNanos(), lagNanos));
    stood = 2 * owedNanos > stepNanos;
    long countNanos = Math.min(mostNanos, stepNanos - Math.clamp(owedNanos, 0, stepNanos));
    long expectedNanos = Math.max(delayNanos, nowNanos - usualUntilNanos < 0 ? usualNanos : 0);
    long allowedNanos = (long) (MARGIN * expectedNanos);
    long trueLagNanos = lagNanos() + stepNanos - countNanos;
    lagNanos =
        allowedNanos <= PROMPT.toNanos()
            ? 0
            : Math.min(lagNanos + stepNanos - countNanos, allowedNanos);
    if (awaitsRows) {
      afterOutage(trueLagNanos - lagNanos);
    } else {
      forgiveOutage(late.statedNanos());
    }
    return countNanos;
  }

  private static long owed(long delayNanos, long lagNanos) {
    return delayNanos > PROMPT.toNanos()
        ? Math.min(delayNanos, Holdup.LONGEST.toNanos()) - lagNanos
        : 0;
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
