package dev.waypost.cluster.clock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/// The time of day by the median of a group's clocks, so that one that has jumped is outvoted. The
/// last time agreed breaks a tie; if that is long ago, the earlier clock wins. Fewer clocks than a
/// majority decide nothing, and the last time agreed runs on.
///
/// A reading counts for no more than it proves: each clock votes for the time nearest to the one
/// that we hold, of those that it may show. So an answer that came late overrules nothing. Not
/// thread-safe.
public final class MajorityClock {
  private final long toleratedMicros;
  private final long settlingNanos;
  private long agreedMicros;
  private long agreedNanos;
  private boolean voted;

  private long doubtMicros;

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

  /// Returns the agreed time at `nowNanos`, by [System#nanoTime].
  ///
  /// @param voters how many clocks have a vote, this node's among them
  public long vote(ClockReading own, List<ClockReading> others, int voters, long nowNanos) {
    long ownMicros = own.nearest(micros(nowNanos), nowNanos);
    long heldMicros = voted ? micros(nowNanos) : ownMicros;
    List<Long> shown = new ArrayList<>(List.of(ownMicros));
    others.forEach(other -> shown.add(other.nearest(heldMicros, nowNanos)));
    if (shown.size() <= voters / 2) {
      return micros(nowNanos);
    }
    List<Long> votes = new ArrayList<>(shown);
    if (votes.size() % 2 == 0) {
      votes.add(micros(nowNanos));
    }
    votes.sort(null);
    long median = votes.get(votes.size() / 2);
    if (voted && !others.isEmpty() && median - micros(nowNanos) > toleratedMicros) {
      aheadSinceNanos = OptionalLong.of(aheadSinceNanos.orElse(nowNanos));
      if (nowNanos - aheadSinceNanos.getAsLong() < settlingNanos) {
        return micros(nowNanos);
      }
    }
    aheadSinceNanos = OptionalLong.empty();
    voted = true;
    agreedMicros = Math.abs(ownMicros - median) <= toleratedMicros ? ownMicros : median;
    agreedNanos = nowNanos;
    long agreeing =
        shown.stream().filter(micros -> Math.abs(micros - agreedMicros) <= toleratedMicros).count();
    doubtMicros = agreeing > voters / 2 ? 0 : Math.max(0, Collections.max(shown) - agreedMicros);
    return agreedMicros;
  }

  /// How much too early the time may be. It is 0 if most voters' clocks bore out the last vote.
  public long doubtMicros() {
    return doubtMicros;
  }

  /// Whether the time is fit to date something by. It is not before the first vote, nor while a
  /// leap settles, as it may then be days behind.
  public boolean isSure(long nowNanos) {
    boolean settles =
        aheadSinceNanos.isPresent() && nowNanos - aheadSinceNanos.getAsLong() < settlingNanos;
    return voted && !settles;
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
