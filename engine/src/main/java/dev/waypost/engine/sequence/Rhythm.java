package dev.waypost.engine.sequence;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_POSITIONS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_SPAN_MILLIS;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Link.Hole;
import dev.waypost.engine.sequence.Link.Kind;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;

/// How a device counts and how often it reports, which says what lies between two of its runs.
///
/// @param intervalMillis its usual interval or, until it has one, the shortest so far, or 0
/// @param measured whether it has a usual interval
/// @param steady whether its counter goes up by one, or nearly
/// @param skips whether it skips numbers by habit
/// @param stride how far its counter goes with each position, or 0 if that varies
/// @param ignoresCounter whether the time has come to stand in for its counter
/// @param restedUntilMillis the time of its last position if the usual interval may be that of a
///   rest, or else [Run#NO_TIME]
/// @param reachedSeq with no times, a number that our clock saw it have time to count to
/// @param rules those that it is judged by
public record Rhythm(
    long intervalMillis,
    boolean measured,
    boolean steady,
    boolean skips,
    long stride,
    boolean ignoresCounter,
    long restedUntilMillis,
    long reachedSeq,
    Rules rules) {
  /// How far a counter may jump that is not steady, besides a step each millisecond.
  public static final long SPARSE_JUMP = 1 << 20;

  /// Arrivals that are less than this apart came together.
  public static final long BURST_MILLIS = SECOND / 2;

  /// A steady counter may jump this far, and a further [#POSITIONS_PER_SECOND] while unheard.
  public static final long STEADY_JUMP = 100;

  /// A device that gets no further than this is still at rest.
  public static final double REST_METERS = 50;

  private static final long POSITIONS_PER_SECOND = 10;

  /// The last values of the counters that wrap.
  private static final long[] LAST_SEQS = {0xffffL, 0xffff_ffffL};

  public Rhythm at(long otherIntervalMillis) {
    return new Rhythm(
        otherIntervalMillis,
        measured,
        steady,
        skips,
        stride,
        ignoresCounter,
        restedUntilMillis,
        reachedSeq,
        rules);
  }

  public Link link(Run before, Run after) {
    boolean timed = before.isTimed() && after.isTimed();
    long stepMillis = timed ? stepMillis(before, after) : 0;
    if (before.byTime || after.byTime) {
      return byTime(before, after, timed, stepMillis);
    }
    long skipped = after.firstSeq - before.lastSeq - 1;
    long spanMillis = timed ? stepMillis : untimedMillis(before, after);
    boolean declared =
        before.epoch != after.epoch && before.epoch != ABSENT && after.epoch != ABSENT;
    if (declared && after.epoch > before.epoch) {
      return restart(Kind.ROLLS_OVER, after, stepMillis, spanMillis);
    }
    long elapsedMillis = spanMillis < 0 || spanMillis > Limits.WILD_TIME_MILLIS ? 0 : spanMillis;
    if (!declared && skipped >= 0) {
      long most = steady && !skips ? steadyJump(elapsedMillis) : SPARSE_JUMP + elapsedMillis;
      boolean leaps =
          skipped >= most
              || (skips
                  && after.timeless
                  && missingIn(spanMillis) == 0
                  && isWiderThanBoth(before, after));
      return counted(
          leaps && after.firstSeq > reachedSeq ? Kind.LEAPS : Kind.COUNTS_ON,
          skipped,
          before,
          after,
          stepMillis,
          spanMillis);
    }
    long wrapped = declared ? -1 : skippedInWrap(before.lastSeq, after.firstSeq, elapsedMillis);
    if (wrapped >= 0 && (stepMillis >= 0 || wrapped <= SMALL_GAP_POSITIONS)) {
      return counted(Kind.ROLLS_OVER, wrapped, before, after, stepMillis, spanMillis);
    }
    boolean onward = stepMillis > 0 || (!timed && (before.isBlind() || after.isBlind()));
    return restart(onward ? Kind.RESTARTS : Kind.RELAPSES, after, stepMillis, spanMillis);
  }

  /// Whether one run begins with the number that follows another's last.
  public boolean isNext(Run before, Run after) {
    return !before.byTime
        && !after.byTime
        && after.firstSeq - before.lastSeq == Math.max(1, stride);
  }

  /// Whether the counter wraps just between two runs.
  public boolean wraps(Run before, Run after) {
    return !before.byTime && after.firstSeq == 0 && skippedInWrap(before.lastSeq, 0, 0) == 0;
  }

  /// Unusable positions at the ends are taken to have come at the usual interval.
  private long stepMillis(Run before, Run after) {
    long millis = after.fromMillis - before.toMillis;
    long blind = before.lastSeq - before.toSeq + after.fromSeq - after.firstSeq;
    return blind <= 0 || millis <= 0 || before.byTime || after.byTime
        ? millis
        : Math.max(1, millis - (long) ((double) blind * intervalMillis));
  }

  /// How long after one run's last position came the first of another.
  private static long untimedMillis(Run before, Run after) {
    return Math.max(0, after.cameAfterMillis(before));
  }

  private Link counted(
      Kind kind, long skipped, Run before, Run after, long stepMillis, long spanMillis) {
    boolean timed = before.isTimed() && after.isTimed();
    boolean exact = stride > 0 && (skipped + 1) % stride == 0;
    long missing = exact ? skipped / stride : missingAmong(skipped, spanMillis, before, after);
    double countedMillis = (missing + 1.0) * intervalMillis;
    boolean many = missing > SMALL_GAP_POSITIONS;
    boolean lasted =
        Math.abs(spanMillis) >= SMALL_GAP_SPAN_MILLIS
            || (!timed && countedMillis >= SMALL_GAP_SPAN_MILLIS);
    boolean possible =
        (many && kind != Kind.LEAPS && countedMillis >= SMALL_GAP_SPAN_MILLIS)
            || (skips && missing > 0 && spanMillis > Limits.MINUTE)
            || (!exact && setsOff(before, after))
            || (timed
                && kind == Kind.COUNTS_ON
                && hasTimeToCountTo(after.firstSeq, stepMillis)
                && (skips || missingIn(stepMillis) != skipped));
    return new Link(kind, missing, stepMillis, hole(many && lasted, possible));
  }

  /// How many of the numbers that a counter skips by habit were positions. The time tells, unless
  /// it is far too short for them.
  private long missingAmong(long skipped, long spanMillis, Run before, Run after) {
    long timed = Math.min(skipped, missingIn(spanMillis));
    Run known =
        before.toMillis - before.fromMillis >= after.toMillis - after.fromMillis ? before : after;
    long steps = missingIn(known.toMillis - known.fromMillis) + 1;
    // Times that are coarse, or not sent, show fewer steps than there were.
    boolean bySize =
        rules.has(Provision.HIDDEN_GAPS_ARE_AWAITED)
            && before.size > Math.max(steps, SMALL_GAP_POSITIONS) + 1;
    if (bySize) {
      known = before;
      steps = before.size - 1L;
    }
    if (known.rough || known.toSeq <= known.fromSeq || !(measured || bySize)) {
      return timed;
    }
    long counted = Math.round((skipped + 1.0) * steps / (known.toSeq - known.fromSeq)) - 1;
    return spanMillis < 0 || counted > 2 * timed + SMALL_GAP_POSITIONS
        ? Math.clamp(counted, 0, skipped)
        : timed;
  }

  /// Whether a counter that restarted could have reached a number, even at twice its usual rate.
  public boolean hasTimeToCountTo(long seq, long millis) {
    return measured && millis > (seq == 2 ? 1.5 : Math.max(2.5, seq / 2.0 + 1)) * intervalMillis;
  }

  /// Nobody knows how far the old count went, so only the time tells what is missing of it.
  private Link restart(Kind kind, Run after, long stepMillis, long spanMillis) {
    long skipped = Math.max(0, after.firstSeq - 1);
    long elapsedMillis = stepMillis < 0 ? 0 : spanMillis;
    long missing =
        Math.max(Math.max(skipped, missingIn(elapsedMillis)), measured && stepMillis >= 0 ? 0 : 1);
    boolean lasted = spanMillis >= SMALL_GAP_SPAN_MILLIS;
    boolean outage = skipped > SMALL_GAP_POSITIONS && lasted && !skips;
    boolean possible = stepMillis < 0 || missing > SMALL_GAP_POSITIONS || (missing > 0 && lasted);
    return new Link(kind, missing, stepMillis, hole(outage, possible), kind != Kind.RELAPSES);
  }

  private Link byTime(Run before, Run after, boolean timed, long stepMillis) {
    if (!timed || stepMillis < 0) {
      long missing = missingIn(untimedMillis(before, after));
      return new Link(timed ? Kind.RELAPSES : Kind.RESTARTS, missing, stepMillis, Hole.POSSIBLE);
    }
    Kind kind =
        before.byTime != after.byTime
            ? (ignoresCounter ? Kind.ROLLS_OVER : Kind.RESTARTS)
            : stepMillis > Limits.WILD_TIME_MILLIS
                    && !Times.isFirstDated(after.fromMillis, before.toMillis)
                ? Kind.LEAPS
                : Kind.COUNTS_ON;
    long missing = Math.max(missingIn(stepMillis), lacksByOwnInterval(after, stepMillis) ? 1 : 0);
    boolean outage = missing > SMALL_GAP_POSITIONS && stepMillis >= SMALL_GAP_SPAN_MILLIS;
    boolean possible =
        (stepMillis > Limits.MINUTE && (missing > 0 || intervalMillis == 0))
            || setsOff(before, after);
    return new Link(
        kind, measured ? missing : 0, stepMillis, hole(outage && measured, outage || possible));
  }

  /// Whether the device has left a rest between two runs. It may report far more often on the move,
  /// so a whole outage can hide in one usual interval.
  public boolean setsOff(Run before, Run after) {
    return before.isTimed()
        && after.isTimed()
        && before.toMillis == restedUntilMillis
        && after.fromMillis - before.toMillis >= SMALL_GAP_SPAN_MILLIS
        && before.metersTo(after) > REST_METERS;
  }

  /// Whether a held run was taken faster than usual, and at its rate a step has room for more. A
  /// few losses are enough to double the usual interval.
  public boolean lacksByOwnInterval(Run run, long stepMillis) {
    return run.rows != null
        && run.size > SMALL_GAP_POSITIONS
        && Intervals.missingIn(run.intervalMillis(), Math.min(stepMillis, intervalMillis)) > 0;
  }

  private static Hole hole(boolean outage, boolean possible) {
    return outage ? Hole.OUTAGE : possible ? Hole.POSSIBLE : Hole.NONE;
  }

  /// How many positions the device would have taken between two so far apart.
  public long missingIn(long spanMillis) {
    return Intervals.missingIn(intervalMillis, spanMillis);
  }

  /// How far apart two of its positions can be with no silence between them.
  public long reachMillis() {
    return Limits.CLOCK_TOLERANCE_MILLIS + Limits.QUIET_INTERVALS * intervalMillis;
  }

  /// Whether a counted run lies in another with time for the numbers on either side, even at twice
  /// the usual rate. Numbers that are skipped take no time.
  public boolean fits(Run outer, Run run) {
    boolean uneven =
        outer.rows != null && (stride == 0 || outer.within != null || lacksNumbers(outer));
    if (uneven || run.byTime || outer.byTime || !run.isTimed() || !outer.isTimed()) {
      return outer.spans(run);
    }
    long ownMillis = run.size > 1 ? run.intervalMillis() : Long.MAX_VALUE;
    double meanMillis =
        (double) (outer.toMillis - outer.fromMillis) / Math.max(1, outer.toSeq - outer.fromSeq);
    double leastMillis = Math.min((double) Math.min(ownMillis, intervalMillis), meanMillis) / 2;
    return outer.spans(run)
        && !isOffBeat(outer, run, meanMillis)
        && outer.toMillis - run.toMillis >= (outer.toSeq - run.toSeq) * leastMillis
        && (outer.rough
            || run.fromMillis - outer.fromMillis >= (run.fromSeq - outer.fromSeq) * leastMillis);
  }

  /// A burst of positions can make a counter seem to skip for a moment, and close a real gap.
  private boolean lacksNumbers(Run run) {
    return stride == 1 && run.loose && rules.has(Provision.HELD_RUNS_TAKE_WHAT_THEY_SKIPPED);
  }

  /// Whether a run has kept the usual interval, and had another's first number at some other time.
  private boolean isOffBeat(Run outer, Run run, double meanMillis) {
    if (outer.rough || Math.abs(meanMillis * stride - intervalMillis) > intervalMillis / 10.0) {
      return false;
    }
    double sinceMillis = (run.fromSeq - outer.fromSeq) * meanMillis;
    double nearestMillis = Math.min(sinceMillis, outer.toMillis - outer.fromMillis - sinceMillis);
    return Math.abs(run.fromMillis - outer.fromMillis - sinceMillis)
        > SECOND + intervalMillis / 3.0 + nearestMillis / 20;
  }

  /// Whether two runs are one. That cannot be undone, so there must be no time between them for
  /// another count.
  public boolean adjoins(Run before, Run after) {
    if (before.byTime != after.byTime || after.firstSeq < before.lastSeq) {
      return false;
    }
    if (after.firstSeq == before.lastSeq) {
      return before.tiesWith(after);
    }
    if (after.byTime && !measured) {
      return after.fromMillis - before.toMillis <= Limits.HOUR
          && Math.abs(after.arrivedAt - before.arrivedAt) < BURST_MILLIS;
    }
    if (!after.byTime
        && (!skips || before.isBlind() || after.isBlind())
        && !isNext(before, after)) {
      return false;
    }
    Link link = link(before, after);
    long ownMillis = Math.max(before.intervalMillis(), after.intervalMillis());
    return link.kind() == Kind.COUNTS_ON
        && link.stepMillis() >= 0
        && link.stepMillis() <= reachMillis() + Limits.QUIET_INTERVALS * ownMillis
        && link.isClosed()
        && (after.byTime
            || !measured
            || link.stepMillis() <= Math.max(1.5, after.firstSeq / 2.0) * intervalMillis);
  }

  /// Whether the counter goes much further between two runs than it does within either.
  private static boolean isWiderThanBoth(Run before, Run after) {
    long widest = Math.max(before.lastSeq - before.firstSeq, after.lastSeq - after.firstSeq);
    return (before.size > 1 || after.size > 1)
        && after.firstSeq - before.lastSeq > 2 * widest + STEADY_JUMP;
  }

  private static long steadyJump(long elapsedMillis) {
    return STEADY_JUMP + elapsedMillis * POSITIONS_PER_SECOND / SECOND;
  }

  /// How many numbers a counter skipped if it wrapped between two, or -1 if it cannot have.
  private long skippedInWrap(long seq, long laterSeq, long elapsedMillis) {
    for (long last : LAST_SEQS) {
      if (seq <= last) {
        long skipped = last - seq + laterSeq;
        return skipped <= Math.min(steadyJump(elapsedMillis), last / 2) ? skipped : -1;
      }
    }
    return -1;
  }
}
