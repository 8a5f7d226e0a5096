package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// How unlikely it is that one [Leg] follows another. Counter, clock, place and arrival must all
/// agree on how many steps the device took between them, or pay for it. Each cost is roughly the
/// logarithm of how rare the thing is.
///
/// @param strideMeters how far the device usually gets with each position
/// @param sending 1 if its backlog comes oldest first, -1 if newest first, and otherwise 0
/// @param lastTurn that of the position which came last, and so may be live
/// @param setMillis how far its clock has been set on, as live positions show, or 0
/// @param grid that of the streets which it drives on, if they have one
record Steps(
    Rhythm rhythm,
    double strideMeters,
    int sending,
    long lastTurn,
    long setMillis,
    @Nullable StreetGrid grid) {
  private static final double LOSS = 5;
  private static final double RESTART = 4;
  private static final double WILD_NUMBER = 14;
  private static final double CLOCK_STEP = 8;

  /// On top of the step away, for a clock that comes straight back.
  private static final double WILD_TIME = 2;

  /// The most that places count against a number and a time that both fit.
  private static final double IN_STEP = 5;

  private static final double NEAR = 8;
  private static final double KNOWN_STEP = 3;
  private static final double OFF_THE_WAY = 16;
  private static final double SENT_APART = 4;
  private static final double OFF_BEAT = 4;
  private static final double CAME_BEFORE_TAKEN = 10;

  /// How much a receiver's noise changes one step.
  static final double JITTER_METERS = 6;

  /// The likeliest account of what lies between two legs.
  ///
  /// @param isShort whether a few positions at most are missing, and the places bear that out
  record Step(double cost, boolean isShort) {}

  /// `earlier` is the leg before them both. It shows where one position was heading, and whether
  /// its time alone was wild.
  Step between(@Nullable Leg earlier, Leg before, Leg after) {
    Run from = before.last();
    Run to = after.first();
    Link link = rhythm.link(from, to);
    Shift shift = Shift.between(from.toPlace, to.fromPlace);
    Shift leaving = heading(before, Math.max(0, before.size() - 3), before.size() - 1);
    Shift reaching = heading(after, 0, Math.min(2, after.size() - 1));
    double meters = strideBetween(leaving, reaching);
    if (earlier != null) {
      leaving = Shift.between(earlier.last().toPlace, from.toPlace);
      leaving = Trail.isBreak(leaving.meters(), meters) ? null : leaving;
    }
    long[] counts = {
      1,
      2,
      link.missing() + 1,
      rhythm.missingIn(Math.max(0, link.stepMillis())) + 1,
      rhythm.missingIn(Math.max(0, cameAfterMillis(from, to))) + 1,
      to.byTime || link.keepsEpoch() ? 1 : to.firstSeq,
      Math.round(shift.meters() / Math.max(1, meters))
    };
    Arrays.sort(counts);
    Step best = new Step(Double.MAX_VALUE, false);
    long tried = 0;
    for (long whole : counts) {
      if (whole <= tried) {
        continue;
      }
      tried = whole;
      double count = (double) whole;
      double clock = ofClock(link.stepMillis(), count);
      if (setMillis != 0) {
        clock = Math.min(clock, KNOWN_STEP + ofClock(link.stepMillis() - setMillis, count));
      }
      if (earlier != null) {
        clock =
            Math.min(
                clock, WILD_TIME + ofClock(to.fromMillis - earlier.last().toMillis, count + 1.0));
      }
      double place = ofPlace(shift, leaving, reaching, meters, count);
      double counter = ofCounter(link, from, to, whole);
      double arrival = ofArrival(before, after, count);
      if (!to.byTime && link.isPlain() && counter == 0 && clock < IN_STEP) {
        place = Math.min(place, IN_STEP);
      }
      double loss = count == 1 ? 0 : LOSS + StrictMath.log(count - 1.0);
      double cost = loss + counter + clock + place + arrival;
      if (cost < best.cost) {
        boolean possible = counter < WILD_NUMBER && arrival < CAME_BEFORE_TAKEN;
        best = new Step(cost, possible && count <= Limits.SMALL_GAP_POSITIONS && place <= NEAR);
      }
    }
    return best;
  }

  private static @Nullable Shift heading(Leg leg, int from, int to) {
    return from == to
        ? null
        : Shift.between(leg.parts().get(from).toPlace, leg.parts().get(to).toPlace)
            .times(1.0 / (to - from));
  }

  private double strideBetween(@Nullable Shift leaving, @Nullable Shift reaching) {
    if (leaving == null) {
      return reaching == null ? strideMeters : (2 * reaching.meters() + strideMeters) / 3;
    }
    return (leaving.meters() + (reaching == null ? leaving : reaching).meters() + strideMeters) / 3;
  }

  private double ofCounter(Link link, Run from, Run to, long count) {
    if (from.byTime || to.byTime) {
      return 0;
    }
    boolean declared = from.epoch != ABSENT && to.epoch != ABSENT;
    if (declared && to.epoch != from.epoch) {
      return to.epoch < from.epoch ? 2 * WILD_NUMBER : to.firstSeq <= count ? 0 : WILD_NUMBER;
    }
    boolean counts = link.kind() == Link.Kind.COUNTS_ON || link.kind() == Link.Kind.ROLLS_OVER;
    if (counts && (link.missing() + 1 == count || rhythm.stride() == 0)) {
      return 0;
    }
    return to.firstSeq <= (double) count * Math.max(1, rhythm.stride())
        ? (declared ? 2 * RESTART : RESTART)
        : WILD_NUMBER;
  }

  /// Some devices keep their interval well and others do not, so the cost rises slowly.
  private double ofClock(long stepMillis, double count) {
    double off = ((double) stepMillis / rhythm.intervalMillis() - count) / (0.06 + 0.03 * count);
    return stepMillis <= 0 ? CLOCK_STEP : Math.min(CLOCK_STEP, 4 * StrictMath.log1p(off * off));
  }

  /// A vehicle keeps the heading of either leg, or turns, or rarely is anywhere at all.
  private double ofPlace(
      Shift shift, @Nullable Shift leaving, @Nullable Shift reaching, double meters, double count) {
    double reach = JITTER_METERS + 0.8 * count * meters;
    double spread = JITTER_METERS + 0.2 * count * meters;
    double turning = density(shift, reach);
    double likelihood =
        turning
            + (leaving == null ? turning : density(shift.minus(leaving.times(count)), spread))
            + (reaching == null ? turning : density(shift.minus(reaching.times(count)), spread))
            + 0.02 * density(shift, 3 * reach);
    double ofGrid = grid == null ? 0 : grid.cost(shift);
    return Math.min(OFF_THE_WAY, ofGrid - StrictMath.log(likelihood / 3));
  }

  /// That of a normal distribution in the plane, scaled so that an ordinary step has about 1.
  private double density(Shift off, double spreadMeters) {
    double spreads = off.meters() / spreadMeters;
    double scale = (JITTER_METERS + 0.4 * strideMeters) / spreadMeters;
    return scale * scale * StrictMath.exp(-spreads * spreads / 2);
  }

  /// By the wall clock where that is kept, since the operator's runs unevenly while we lag.
  static long cameAfterMillis(Run from, Run to) {
    return to.rows != null && (from.rows != null || Pace.isLive(from.pace))
        ? Pace.laterMillis(to.pace, from.pace)
        : to.cameAfterMillis(from);
  }

  private double ofArrival(Leg before, Leg after, double count) {
    Run from = before.last();
    Run to = after.first();
    long intervalMillis = rhythm.intervalMillis();
    long cameMillis = cameAfterMillis(from, to);
    double cost = 0;
    if (before.endsLive()) {
      double slackMillis = Pace.slackMillis(intervalMillis) + 0.1 * count * intervalMillis;
      double takenMillis = 0.9 * (count + after.size() - 1) * intervalMillis;
      if (cameAfterMillis(from, after.last()) < takenMillis - slackMillis) {
        cost = CAME_BEFORE_TAKEN * (after.beginsLive() ? 2 : 1);
      } else if (after.beginsLive() && cameMillis > count * intervalMillis + slackMillis) {
        cost = OFF_BEAT;
      }
    }
    boolean together = Math.abs(cameMillis) < Rhythm.BURST_MILLIS;
    boolean inTurn =
        to.firstTurn - from.lastTurn == sending || (to.firstTurn == lastTurn && cameMillis > 0);
    return sending != 0 && together && !inTurn ? cost + SENT_APART : cost;
  }
}
