package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Dice;
import dev.waypost.fleet.world.Vehicle;
import java.util.stream.LongStream;

/// When each of one device's positions reaches its gateway. The radio loses 0.5%, delays 1% and
/// repeats 1%, by a hash of the `seq`, so whoever reads an alert can work out when its position
/// left.
public final class RadioLink {
  public static final long NEVER = Long.MAX_VALUE;

  /// A storm device uploads its backlog in this many parts, interleaved with everyone else's.
  static final int BACKLOG_PARTS = 12;

  /// All of it is offered within this time.
  public static final long BACKLOG_OFFERED_MILLIS = 10_000;

  private static final int POSITIONS_AWAITED = 5;
  private static final double LOST = 0.005;
  private static final double DELAYED = LOST + 0.01;
  private static final double REPEATED = DELAYED + 0.01;
  private static final double LATE_SHARE_OF_DELAYED = 0.1;
  private static final long USUAL_LONGEST_DELAY_MILLIS = 6_500;

  /// How a device that has been out of reach catches up.
  enum Replay {
    OLDEST_FIRST,
    /// Live positions go at once, and the backlog oldest first between them.
    LIVE_FIRST,
    NEWEST_FIRST
  }

  private static final Replay[] REPLAYS = Replay.values();

  private final Vehicle device;
  private final long seed;
  private final long firstMillis;
  private final int intervalMillis;

  /// The last `seq` taken before the storm, or 0 for an ordinary device.
  private final int lastBufferedSeq;

  public RadioLink(Vehicle device) {
    this.device = device;
    seed = device.seed(Vehicle.Trait.LINK);
    firstMillis = device.firstMillis();
    intervalMillis = device.intervalMillis();
    lastBufferedSeq =
        device.buffering()
            ? Math.min(device.lastSeq(), device.positionsBefore(device.releaseMillis()))
            : 0;
  }

  /// When the first copy arrives, or [#NEVER].
  public long dueMillis(long seq) {
    double fate = Dice.unit(seed, seq);
    if (fate < LOST) {
      return NEVER;
    } else if (seq <= lastBufferedSeq) {
      return seq <= Vehicle.POSITIONS_BEFORE_OUTAGE
          ? device.phaseMillis()
          : partDueMillis(partHolding(seq));
    }
    long due = takenMillis(seq) + delayMillis(fate);
    boolean behindBacklog = lastBufferedSeq > 0 && replay() == Replay.OLDEST_FIRST;
    return behindBacklog ? Math.max(due, partDueMillis(BACKLOG_PARTS - 1) + 1) : due;
  }

  /// Whether a position never comes, or only after its wait.
  public boolean isLostOrLate(long seq) {
    double fate = Dice.unit(seed, seq);
    return fate < LOST || (seq > lastBufferedSeq && delayMillis(fate) > USUAL_LONGEST_DELAY_MILLIS);
  }

  /// Whether its outage is filled: no position of the backlog is lost, nor one on either side of
  /// it.
  boolean fillsItsOutage() {
    return lastBufferedSeq > 0
        && LongStream.rangeClosed(Vehicle.POSITIONS_BEFORE_OUTAGE, lastBufferedSeq + 1L)
            .noneMatch(seq -> Dice.unit(seed, seq) < LOST);
  }

  /// Whether the device may really seem silent soon after a position: one of the next few, which
  /// the filter might be waiting for, is not sent on time or not at all.
  public boolean faltersAfter(long seq) {
    return LongStream.rangeClosed(seq + 1, seq + POSITIONS_AWAITED)
        .anyMatch(next -> next > device.lastSeq() || dueMillis(next) != takenMillis(next));
  }

  /// When a second copy of a live position arrives, or [#NEVER].
  long repeatMillis(long seq) {
    double fate = Dice.unit(seed, seq);
    if (fate < DELAYED || fate >= REPEATED) {
      return NEVER;
    }
    return dueMillis(seq) + 1 + (long) (10_000 * (fate - DELAYED) / (REPEATED - DELAYED));
  }

  /// Whether a position arrives while an earlier one is missing and has been for under
  /// `waitMillis`.
  public boolean arrivesInGap(long seq, long waitMillis) {
    long due = dueMillis(seq);
    long gapNoticed = due;
    long oldestMillis = takenMillis(seq) - waitMillis - USUAL_LONGEST_DELAY_MILLIS - intervalMillis;
    for (long earlier = seq - 1; earlier >= 1 && takenMillis(earlier) >= oldestMillis; earlier--) {
      long earlierDue = dueMillis(earlier);
      if (earlierDue > due && gapNoticed + waitMillis >= due) {
        return true;
      }
      gapNoticed = Math.min(gapNoticed, earlierDue);
    }
    return false;
  }

  long takenMillis(long seq) {
    return firstMillis + (seq - 1) * intervalMillis;
  }

  int lastBufferedSeq() {
    return lastBufferedSeq;
  }

  Replay replay() {
    return REPLAYS[device.number() % REPLAYS.length];
  }

  /// When the backlog's `turn`th upload is offered.
  long partDueMillis(int turn) {
    double turns = turn + (double) device.phaseMillis() / intervalMillis;
    return device.releaseMillis() + (long) (turns * BACKLOG_OFFERED_MILLIS / BACKLOG_PARTS);
  }

  /// The first `seq` of the backlog's `part`th oldest part.
  int firstSeqOfPart(int part) {
    return Vehicle.POSITIONS_BEFORE_OUTAGE + 1 + part * partLength();
  }

  /// Which upload carries the `part`th oldest part, and the other way round.
  int inReplayOrder(int part) {
    return replay() == Replay.NEWEST_FIRST ? BACKLOG_PARTS - 1 - part : part;
  }

  private int partHolding(long seq) {
    return inReplayOrder((int) (seq - firstSeqOfPart(0)) / partLength());
  }

  private int partLength() {
    return Math.max(
        1, Math.ceilDiv(lastBufferedSeq - Vehicle.POSITIONS_BEFORE_OUTAGE, BACKLOG_PARTS));
  }

  /// Most delays end at most 1.5 s after the next position, so within its wait. Unless the run is
  /// punctual, a tenth take 12 to 30 s.
  private long delayMillis(double fate) {
    if (fate >= DELAYED) {
      return 0;
    }
    double unit = (fate - LOST) / (DELAYED - LOST);
    if (unit < LATE_SHARE_OF_DELAYED && !device.scenario().conditions().punctual()) {
      return 12_000 + (long) (18_000 * unit / LATE_SHARE_OF_DELAYED);
    }
    return 1 + (long) (unit * Math.min(intervalMillis + 1_500, USUAL_LONGEST_DELAY_MILLIS));
  }
}
