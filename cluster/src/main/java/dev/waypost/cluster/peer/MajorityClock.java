package dev.waypost.cluster.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/// The time of day by the median of a group's clocks, so that one that has jumped is outvoted. The
/// last time agreed breaks a tie; if that is long ago, the earlier clock wins. Fewer clocks than a
/// majority decide nothing, and the last time agreed runs on. Not thread-safe.
public final class MajorityClock {
  private final long toleratedMicros;
  private final long settlingNanos;
  private long agreedMicros;
  private long agreedNanos;
  private boolean voted;

  /// The furthest that an agreed time has been ahead of [System#nanoTime].
  private long furthestOffsetMicros = Long.MIN_VALUE;

  private boolean leapsFurther;

  /// Since when every vote has been far ahead of the time agreed.
  private OptionalLong aheadSinceNanos = OptionalLong.empty();

  /// This node's own clock, which it reads best, stands if it is within `tolerated` of the median.
  public MajorityClock(Duration tolerated, long lastAgreedMicros, long nowNanos) {
    this(tolerated, Duration.ZERO, lastAgreedMicros, nowNanos);
  }

  /// For votes that may be stale: a clock that has been set right and one that has just jumped can
  /// seem a majority. So a leap forward is believed only once it has lasted for `settling`.
  public MajorityClock(
      Duration tolerated, Duration settling, long lastAgreedMicros, long nowNanos) {
    settlingNanos = settling.toNanos();
    toleratedMicros = tolerated.toNanos() / 1000;
    agreedMicros = lastAgreedMicros;
    agreedNanos = nowNanos;
  }

  /// Takes what the clocks read at `nowNanos`, by [System#nanoTime], and returns the agreed time.
  ///
  /// @param voters how many clocks have a vote, this node's among them
  public long vote(long ownMicros, List<Long> othersMicros, int voters, long nowNanos) {
    List<Long> votes = new ArrayList<>(othersMicros);
    votes.add(ownMicros);
    if (votes.size() <= voters / 2) {
      return micros(nowNanos);
    }
    if (votes.size() % 2 == 0) {
      votes.add(micros(nowNanos));
    }
    votes.sort(null);
    long median = votes.get(votes.size() / 2);
    if (voted && !othersMicros.isEmpty() && median - micros(nowNanos) > toleratedMicros) {
      aheadSinceNanos = OptionalLong.of(aheadSinceNanos.orElse(nowNanos));
      leapsFurther = median - nowNanos / 1000 > furthestOffsetMicros + toleratedMicros;
      if (nowNanos - aheadSinceNanos.getAsLong() < settlingNanos) {
        return micros(nowNanos);
      }
    }
    aheadSinceNanos = OptionalLong.empty();
    voted = true;
    agreedMicros = Math.abs(ownMicros - median) <= toleratedMicros ? ownMicros : median;
    agreedNanos = nowNanos;
    furthestOffsetMicros = Math.max(furthestOffsetMicros, agreedMicros - nowNanos / 1000);
    return agreedMicros;
  }

  /// Whether the time is fit to date something by. It is not before the first vote, nor while a
  /// leap settles, as it may then be days behind. A mere return to a time that was agreed before
  /// raises no doubt, since votes that come late seem to set the time back for a moment.
  public boolean isSure(long nowNanos) {
    boolean settles =
        aheadSinceNanos.isPresent() && nowNanos - aheadSinceNanos.getAsLong() < settlingNanos;
    return voted && !(settles && leapsFurther);
  }

  /// Whether a majority has ever voted. Until then the time is only the one that it started from.
  public boolean isSet() {
    return voted;
  }

  /// The last time agreed, run on to `nowNanos`.
  public long micros(long nowNanos) {
    return agreedMicros + (nowNanos - agreedNanos) / 1000;
  }
}
