package dev.waypost.engine.order;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import java.util.List;
import java.util.function.ToLongFunction;

/// What it takes to show that held runs behind a [SoundPast] are the device's present, so that its
/// counter or its clock has gone back.
///
/// @param behind those runs, in the order in which they would be judged
/// @param line the same, with any that would follow them
/// @param outages those whose backlog has begun to come
record Relapse(
    SoundPast sound, List<Run> behind, List<Run> line, List<Outage> outages, Costs costs) {
  boolean isShown() {
    return isProven() || takeUpFromFront();
  }

  /// When no more is to be expected that would show it, or show that they begin a late backlog. The
  /// next batch by a new clock takes as long as this one did.
  long deadline() {
    if (isProven() || (takeUpFromFront() && fillSilence())) {
      return Limits.LONG_AGO;
    }
    long batchMillis = positions() * costs.rhythm().intervalMillis() + costs.rhythm().reachMillis();
    return most(run -> run.arrivedAt)
        + (isShown() ? Limits.OUTAGE_WAIT_MILLIS : Math.min(batchMillis, Limits.HOUR));
  }

  private boolean isProven() {
    return behind.stream().anyMatch(run -> contradicts(run) || isBackFromOurFuture(run))
        || (comeLive() && !goOnWithBacklog());
  }

  /// A time in our future leaves a hole that has our present in it. Positions that come live by our
  /// own clock are no part of that hole's backlog.
  private boolean isBackFromOurFuture(Run run) {
    if (!Pace.isLive(run.pace)
        || !isSetRight(run)
        || sound.front().toMillis <= costs.wallMillis() + Limits.CLOCK_TOLERANCE_MILLIS) {
      return false;
    }
    Slot hole = sound.holeOf(run);
    return hole != null
        && hole.before != null
        && Pace.isOurs(hole.before.pace, Limits.CLOCK_TOLERANCE_MILLIS);
  }

  /// Whether they lie in a hole whose backlog was coming just before. That may have any pace.
  private boolean goOnWithBacklog() {
    long sinceAt = least(run -> run.firstArrivedAt) - Limits.OUTAGE_WAIT_MILLIS;
    return behind.stream()
        .map(sound::holeOf)
        .allMatch(
            hole ->
                hole != null
                    && outages.stream()
                        .anyMatch(
                            outage ->
                                outage.serial == Past.serialOf(hole)
                                    && outage.lastUnreadAt >= sinceAt));
  }

  private boolean contradicts(Run run) {
    return run.contradicts || sticks(run) || !sound.mayHold(run);
  }

  /// Whether they keep coming as they are taken, one by one or in batches.
  private boolean comeLive() {
    Run first = behind.getFirst();
    long comingMillis = most(run -> run.arrivedAt) - least(run -> run.firstArrivedAt);
    if (first.timeless) {
      return costs.cameInTurn(sound.front(), first)
          || (beginsCount()
              && !followsJudged(first)
              && spanMillis() > 0
              && 2 * comingMillis > spanMillis());
    }
    return behind.stream().anyMatch(run -> Pace.isLive(run.pace) || isSetRight(run))
        || (3 * comingMillis >= spanMillis()
            && behind.stream()
                .anyMatch(run -> Pace.arrivals(run.pace) > 1 || isKeptUp(run, behind)))
        || behind.stream().anyMatch(run -> isKeptUp(run, line.subList(behind.size(), line.size())));
  }

  private boolean followsJudged(Run run) {
    Slot hole = sound.holeOf(run);
    return hole != null && hole.before != null;
  }

  private boolean isKeptUp(Run run, List<Run> others) {
    return others.stream().anyMatch(later -> costs.keepsPace(run, later));
  }

  private static boolean sticks(Run run) {
    return run.size > 1 && run.isTimed() && run.fromMillis == run.toMillis;
  }

  private boolean isSetRight(Run run) {
    return Pace.isOurs(run.pace, Limits.CLOCK_TOLERANCE_MILLIS)
        && !Pace.isOurs(sound.front().pace, Limits.CLOCK_TOLERANCE_MILLIS);
  }

  /// Whether they go on from the last place, and either just fill the time since or lie apart from
  /// all that was heard. A clock that is in our future has to come back, wherever the device is.
  private boolean takeUpFromFront() {
    Run front = sound.front();
    Run first = behind.getFirst();
    boolean drivesOn =
        front.metersTo(first)
            <= Trail.NOISE_METERS + Limits.QUIET_INTERVALS * Trail.ordinaryMeters(costs.rhythm());
    boolean comesBack = costs.isInOurFuture(front) && !costs.isInOurFuture(first);
    return beginsCount()
        && areOneStretch()
        && !goOnWithBacklog()
        && SoundPast.rise(behind)
        && ((drivesOn && fillSilence()) || ((drivesOn || comesBack) && areLongBeforeAll()));
  }

  private boolean areOneStretch() {
    Slot first = sound.holeOf(behind.getFirst());
    Slot last = sound.holeOf(behind.getLast());
    if (first == null || last == null) {
      return behind.size() == 1 && positions() >= Patience.RELAPSE_POSITIONS;
    }
    return first.after == last.after;
  }

  private boolean beginsCount() {
    return behind.getFirst().byTime || behind.getFirst().firstSeq <= Limits.RESET_POSITIONS;
  }

  private boolean fillSilence() {
    long silenceMillis = most(run -> run.arrivedAt) - sound.front().arrivedAt;
    return positions() >= Limits.RESET_POSITIONS
        && Math.abs(silenceMillis - spanMillis())
            <= 2 * spanMillis() / positions() + Limits.SMALL_GAP_WAIT_MILLIS;
  }

  /// A backlog from before a device was first heard leads up to that.
  private boolean areLongBeforeAll() {
    Run last = behind.getLast();
    Slot hole = sound.holeOf(last);
    Run first = sound.runs().getFirst();
    long beatMillis = Math.max(spanMillis() / positions(), costs.rhythm().intervalMillis());
    return hole != null
        && hole.before == null
        && (last.byTime
            ? first.fromMillis - last.toMillis > Limits.QUIET_INTERVALS * beatMillis
            : first.firstSeq - last.lastSeq > Limits.SMALL_GAP_POSITIONS + 1);
  }

  /// How long they took the device.
  private long spanMillis() {
    return behind.getFirst().timeless
        ? (most(run -> run.lastSeq) - least(run -> run.firstSeq)) * costs.rhythm().intervalMillis()
        : most(run -> run.toMillis) - least(run -> run.fromMillis);
  }

  private long positions() {
    return behind.stream().mapToLong(run -> run.size).sum();
  }

  private long least(ToLongFunction<Run> value) {
    return behind.stream().mapToLong(value).min().orElseThrow();
  }

  private long most(ToLongFunction<Run> value) {
    return behind.stream().mapToLong(value).max().orElseThrow();
  }
}
