package dev.waypost.cluster.clock;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Dates an owner's entries by a [MajorityClock] of the shard's replicas, since stamps never go
/// back and one clock that jumped ahead would mark the shard for good.
///
/// Where the clocks disagree, the earlier time wins and the shard goes on. The entry then carries
/// the [DoubtfulStamps] that this raises. For the owner's thread only. Times are by
/// [System#nanoTime].
public final class LogClock {
  private static final Duration TOLERATED_SKEW = Duration.ofSeconds(2);
  private static final long TOLERATED_MICROS = TOLERATED_SKEW.toNanos() / 1000;

  /// Well over the age of a follower's last report.
  private static final Duration SETTLING = Duration.ofMillis(1_500);

  /// By the time that a leap is believed, it may have happened this long ago.
  private static final long LEAP_UNSEEN_MICROS = SETTLING.multipliedBy(2).toNanos() / 1000;

  /// An entry's time, and the notes that it must carry.
  public record Date(long micros, Map<String, byte[]> notes) {}

  private final MajorityClock clock;
  private final ClockReading ownBefore;
  private DoubtfulStamps doubts;
  private boolean logged = true;
  private long lastMicros;

  /// Goes on from a shard's last stamp and its notes.
  ///
  /// @param ownBefore this node's clock, read before it became the owner
  public LogClock(
      long lastStamp, Map<String, byte[]> notes, ClockReading ownBefore, long nowNanos) {
    this.ownBefore = ownBefore;
    clock = new MajorityClock(TOLERATED_SKEW, SETTLING, lastStamp, nowNanos);
    doubts = DoubtfulStamps.in(notes);
    lastMicros = lastStamp;
  }

  /// Votes as [MajorityClock#vote] does, and returns whether an entry may be dated.
  public boolean vote(ClockReading own, List<ClockReading> others, int voters, long nowNanos) {
    boolean wasSet = clock.isSet();
    long before = clock.micros(nowNanos);
    long leapMicros = clock.vote(own, others, voters, nowNanos) - before;
    if (wasSet && leapMicros > TOLERATED_MICROS && lastMicros >= before - LEAP_UNSEEN_MICROS) {
      change(doubts.from(Math.max(0, before - LEAP_UNSEEN_MICROS), leapMicros));
    }
    if (!wasSet && clock.isSet()) {
      doubtPredecessor(nowNanos);
    }
    return clock.isSure(nowNanos);
  }

  /// The last owner may have gone before it believed a leap. A pause or an outage also leaves a gap
  /// after its last stamp, but only a leap puts the time ahead of where this node's was heading.
  private void doubtPredecessor(long nowNanos) {
    long latest = clock.micros(nowNanos) + clock.doubtMicros();
    long leapMicros = latest - Math.max(lastMicros, ownBefore.nearest(latest, nowNanos));
    if (lastMicros > 0 && leapMicros > TOLERATED_MICROS) {
      change(doubts.from(Math.max(0, lastMicros - LEAP_UNSEEN_MICROS), leapMicros));
    }
  }

  public Date date(long nowNanos) {
    lastMicros = clock.micros(nowNanos);
    long errorMicros = clock.doubtMicros();
    long knownMicros = doubts.openErrorMicros();
    if (errorMicros > knownMicros + TOLERATED_MICROS) {
      change(doubts.from(lastMicros, errorMicros));
    } else if (errorMicros == 0 && knownMicros > 0) {
      change(doubts.endedAt(lastMicros));
    }
    Date date =
        new Date(lastMicros, logged ? Map.of() : Map.of(DoubtfulStamps.NOTE, doubts.toBytes()));
    logged = true;
    return date;
  }

  /// An entry has failed, and its notes with it.
  public void onEntryLost() {
    logged = doubts.spans().isEmpty();
  }

  private void change(DoubtfulStamps changed) {
    doubts = changed;
    logged = false;
  }
}
