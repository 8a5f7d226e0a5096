package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Takes a sender at its word. If the order that its counter and its clock give makes a track that
/// a vehicle could drive, no other is looked for, however much better it would fit the usual beat.
final class StatedOrder {
  /// The most that a vehicle's velocity changes in a second, as it brakes or turns.
  private static final double HARDEST_MPS2 = 5;

  /// To go back the way that it came, it has to stop and turn round.
  private static final double TURNING_SECONDS = 8;

  /// A step is on the beat if it is right to one part in so many.
  private static final int BEAT_PARTS = 10;

  private StatedOrder() {}

  /// Whether held runs, in the order of their times, are such a track on from the front.
  static boolean holds(Ledger ledger, List<Run> runs, Costs costs) {
    Run last = runs.getLast();
    // Its number may be from an earlier count, and its time wild.
    boolean astray =
        !last.byTime && ledger.front() != null && Doubts.isAstray(ledger, last, costs.rhythm());
    return Past.arePlain(ledger.front(), runs, costs)
        && (keepStep(ledger.front(), runs, costs.rhythm())
            || (!astray
                && (isBelievable(ledger.front(), runs, costs.rhythm())
                    || drivesOnInTurn(ledger, runs, costs.rhythm()))));
  }

  /// The same up to a gap that a backlog is still filling. Until it has, a glitch beyond that would
  /// pass for a step of the clock.
  static boolean holdsSoFar(Ledger ledger, List<Run> runs, Costs costs) {
    Run before = ledger.front();
    for (int i = 0; before != null && i < runs.size(); i++) {
      Run run = runs.get(i);
      if (run.gap.kind() == Gap.Kind.FILLING && costs.rhythm().link(before, run).missing() > 0) {
        return Past.arePlain(ledger.front(), runs, costs)
            && (i == 0 || holds(ledger, runs.subList(0, i), costs));
      }
      before = run;
    }
    return false;
  }

  /// All the held positions in their stated order, or null unless only places speak against it. A
  /// jump among them is then for the filter to rule on. The device must have had no fault, and its
  /// times must rise with its counter or, if it has none, with their arrival.
  static @Nullable List<Run> ofPositions(Ledger ledger, List<Run> positions, Costs costs) {
    if (ledger.front() == null
        || !costs.rhythm().rules().has(Provision.PLACES_ALONE_CHANGE_NO_ORDER)
        || Vetting.hasHadFault(ledger, costs)) {
      return null;
    }
    Run before = ledger.judged.getLast();
    List<Run> line =
        positions.stream()
            .sorted(
                before.byTime
                    ? Procession.BY_ARRIVAL
                    : Comparator.comparingLong(run -> run.firstSeq))
            .toList();
    for (Run position : line) {
      if (position.seen
          || !position.isTimed()
          || position.firstSeq <= before.lastSeq
          || (position.byTime && position.firstTurn < before.lastTurn)
          || !costs.goesOn(before, position)) {
        return null;
      }
      before = position;
    }
    return line;
  }

  /// Whether held runs, in the order of their times, are later than all that was judged by a clock
  /// that has not gone wrong, and the counter restarts between some of them.
  static boolean areTrips(Ledger ledger, List<Run> runs, Costs costs) {
    Run before = ledger.front();
    int restarts = 0;
    long counted = Patience.RELAPSE_POSITIONS;
    for (Run run : runs) {
      if (before == null || run.seen || run.byTime || costs.runsAhead(before, run)) {
        return false;
      }
      Link link = costs.rhythm().link(before, run);
      boolean begins =
          link.kind() == Link.Kind.RESTARTS
              && run.firstSeq <= Limits.RESET_POSITIONS
              && counted >= Patience.RELAPSE_POSITIONS;
      boolean countsOn =
          link.isPlain()
              && link.missing()
                  <= (counted < Patience.RELAPSE_POSITIONS
                      ? 0
                      : costs.rhythm().missingIn(2 * link.stepMillis()));
      if (link.stepMillis() <= 0
          || link.stepMillis() > Limits.WILD_TIME_MILLIS
          || !(begins || countsOn)) {
        return false;
      }
      restarts += begins ? 1 : 0;
      counted = (begins ? 0 : counted) + run.size;
      before = run;
    }
    return restarts > 0
        && !costs.isInOurFuture(runs.getLast())
        && ledger.judged.stream().allMatch(run -> run.toMillis < runs.getFirst().fromMillis);
  }

  /// Whether the counter and the clock agree on every step from the front on.
  private static boolean keepStep(@Nullable Run front, List<Run> runs, Rhythm rhythm) {
    return front != null
        && IntStream.range(0, runs.size())
            .allMatch(i -> Trail.areInStep(i == 0 ? front : runs.get(i - 1), runs.get(i), rhythm));
  }

  /// Whether they came in the order of their times, straight on from the front. A jump among them
  /// is then a glitch, which is for the filter to rule on.
  private static boolean drivesOnInTurn(Ledger ledger, List<Run> runs, Rhythm rhythm) {
    Run front = ledger.front();
    return front != null
        && runs.getFirst().firstTurn > front.lastTurn
        && (isStepOn(front, runs.getFirst(), rhythm) || endsLive(front, runs.getLast()))
        && cameInOrder(runs);
  }

  /// Whether a run's last position came as it was taken, by the front's clock.
  static boolean endsLive(Run front, Run run) {
    return run.isTimed()
        && Math.abs(Pace.slowerMillis(run.pace, front.pace)) <= Limits.SMALL_GAP_WAIT_MILLIS;
  }

  /// Whether a run begins soon after the front, and within an ordinary drive of it.
  static boolean isStepOn(Run front, Run run, Rhythm rhythm) {
    Link link = rhythm.link(front, run);
    return link.missing() <= Limits.SMALL_GAP_POSITIONS
        && front.metersTo(run)
            <= Trail.NOISE_METERS + Trail.ordinaryMeters(rhythm.at(link.stepMillis()));
  }

  /// Whether judging a position now would leave behind a new one that belongs before it.
  static boolean overtakes(Ledger ledger, Run front, Run position) {
    for (Run held : ledger.held.near(position)) {
      if (!held.seen
          && held.firstSeq > front.lastSeq
          && held.firstSeq < position.firstSeq
          && held.fromMillis >= front.toMillis
          && held.fromMillis <= position.fromMillis) {
        return true;
      }
    }
    return false;
  }

  /// Whether the positions of a few short runs came in the order of their times.
  static boolean cameInOrder(List<Run> runs) {
    if (runs.stream().anyMatch(run -> run.size > Recent.MOST)) {
      return false;
    }
    List<Run> positions =
        runs.stream()
            .flatMap(run -> positionsOf(run).stream())
            .sorted(Procession.BY_ARRIVAL)
            .toList();
    return IntStream.range(1, positions.size())
        .allMatch(i -> positions.get(i - 1).fromMillis <= positions.get(i).fromMillis);
  }

  /// Whether a short held run already had the very time at which another begins, when that came.
  static boolean hadTimeOf(Run held, Run run) {
    return held != run
        && held.size <= Recent.MOST
        && held.spans(run)
        && positionsOf(held).stream()
            .anyMatch(
                each ->
                    each.firstSeq == run.firstSeq
                        && each.fromMillis == run.fromMillis
                        && each.firstTurn < run.firstTurn);
  }

  private static boolean isBelievable(@Nullable Run front, List<Run> runs, Rhythm rhythm) {
    List<Run> track = new ArrayList<>();
    if (front != null) {
      track.add(front);
    }
    long positions = 0;
    for (Run run : runs) {
      positions += run.size;
      if (run.isBlind() || positions > Recent.MOST) {
        return false;
      }
    }
    // Of two copies only the first is judged. Many show a second count or clock.
    SortedMap<Long, Run> firsts = new TreeMap<>();
    List<Run> all =
        runs.stream()
            .flatMap(run -> positionsOf(run).stream())
            .sorted(Procession.BY_ARRIVAL)
            .toList();
    all.forEach(position -> firsts.putIfAbsent(position.firstSeq, position));
    track.addAll(firsts.values());
    return all.size() - firsts.size() < Limits.RESET_POSITIONS
        && canBeDriven(track, rhythm)
        && IntStream.range(2, track.size())
            .noneMatch(
                i ->
                    cutsIn(track.get(i - 2), track.get(i - 1), track.get(i))
                        && !isGlitchOfBatch(track, i - 1, rhythm)
                        && !hadTimeToTurn(track.get(i - 2), track.get(i), rhythm));
  }

  /// Whether two positions are so far apart in time that one between them can lie anywhere.
  private static boolean hadTimeToTurn(Run before, Run after, Rhythm rhythm) {
    return after.fromMillis - before.toMillis > 2 * Limits.CROSSING_SPAN_MILLIS
        && rhythm.rules().has(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
  }

  /// Whether a position is on the beat of both its neighbours, and came in one request with others.
  /// A live one by another clock would have come alone.
  private static boolean isGlitchOfBatch(List<Run> track, int at, Rhythm rhythm) {
    Run position = track.get(at);
    long beatMillis = rhythm.intervalMillis();
    return position.byTime
        && rhythm.rules().has(Provision.JUMPS_IN_A_BATCH_ARE_GLITCHES)
        && HiddenGaps.isOnBeat(position.fromMillis - track.get(at - 1).toMillis, beatMillis)
        && HiddenGaps.isOnBeat(track.get(at + 1).fromMillis - position.toMillis, beatMillis)
        && track.stream()
            .anyMatch(
                other ->
                    other != position
                        && Math.abs(other.arrivedAt - position.arrivedAt) < Rhythm.BURST_MILLIS);
  }

  /// Whether a position came well before both of its neighbours, and does not lie between them. It
  /// was live, by a clock that is behind that of the backlog, unless the next was live too.
  private static boolean cutsIn(Run before, Run position, Run after) {
    return Math.min(before.arrivedAt, after.arrivedAt) - position.arrivedAt >= Rhythm.BURST_MILLIS
        && Math.min(before.metersTo(position), position.metersTo(after)) > Trail.JITTER_METERS
        && !Trail.liesOnTheWay(before, position, after)
        && !(after.firstTurn == position.firstTurn + 1 && before.firstTurn > after.firstTurn + 1)
        && Math.abs(after.beatAfterMillis(position) - (after.fromMillis - position.toMillis))
            >= Limits.SECOND;
  }

  /// Where only times show a gap, a position that belongs between two others of a held run may
  /// begin a run of its own. This makes one of two such runs if they are one track, and returns
  /// whether there were any.
  static boolean interleave(Ledger ledger, List<Run> runs, Rhythm rhythm, Spill spill) {
    for (int i = 1; i < runs.size(); i++) {
      Run host = runs.get(i - 1);
      Run run = runs.get(i);
      if (host.byTime == run.byTime
          && (run.byTime || rhythm.skips())
          && !host.seen
          && run.firstSeq < host.lastSeq
          && run.firstSeq >= host.firstSeq
          && (run.fromMillis <= host.toMillis
              || !rhythm.rules().has(Provision.A_LATER_TIME_IS_NO_PART_OF_A_RUN))
          && host.epoch == run.epoch
          && run.follows == Run.NOWHERE
          && Copies.source(ledger, run) == null
          && !hadTimeOf(host, run)
          && isBelievable(null, List.of(host, run), rhythm)) {
        ledger.held.remove(run);
        ledger.held.extend(host, run, rhythm.intervalMillis(), spill);
        return true;
      }
    }
    return false;
  }

  static List<Run> positionsOf(Run run) {
    List<Run> positions = new ArrayList<>();
    requireNonNull(run.rows)
        .copy(Spill.HEAP)
        .release(
            () -> false,
            fix -> {
              if (Position.hasFix(fix.latE7, fix.lonE7, fix.accuracyDm)) {
                Run position = Run.of(fix, true);
                position.firstTurn = fix.serial;
                positions.add(position);
              }
            },
            Spill.HEAP);
    return positions;
  }

  /// Whether one step's velocity can become the next one's, given noise and times in whole seconds.
  private static boolean canChange(Shift from, double fromSeconds, Shift to, double toSeconds) {
    double change = to.minus(from).meters();
    double slower = Math.min(from.meters(), to.meters());
    boolean doublesBack =
        Math.min(from.meters() * fromSeconds, to.meters() * toSeconds) > Trail.JITTER_METERS
            && change > from.meters() + to.meters() - slower / 4;
    double seconds = (fromSeconds + toSeconds) / 2;
    return change
        <= HARDEST_MPS2 * (doublesBack ? Math.max(seconds / 2, seconds - TURNING_SECONDS) : seconds)
            + (Trail.JITTER_METERS + (doublesBack ? 0 : slower))
                * (1 / fromSeconds + 1 / toSeconds);
  }

  static boolean canBeDriven(List<Run> track, Rhythm rhythm) {
    Shift velocity = null;
    double lastSeconds = 0;
    for (int i = 1; i < track.size(); i++) {
      Run from = track.get(i - 1);
      Run to = track.get(i);
      double seconds = (double) (to.fromMillis - from.toMillis) / Limits.SECOND;
      // A clock that keeps its beat has not been set, so a jump there is a glitch.
      boolean onBeat =
          to.byTime
              && Math.abs(to.fromMillis - from.toMillis - rhythm.intervalMillis())
                  <= rhythm.intervalMillis() / BEAT_PARTS;
      if (onBeat
          || !Run.isKnown(from.toPlace)
          || !from.isTimed()
          || (seconds == 0 && (!to.byTime || from.toPlace == to.toPlace))) {
        velocity = null;
        continue;
      }
      Shift shift = Shift.between(from.toPlace, to.fromPlace);
      if (seconds <= 0 || shift.meters() > Trail.JITTER_METERS + Trail.FASTEST_MPS * seconds) {
        return false;
      }
      Shift next = shift.times(1 / seconds);
      if (velocity != null && !canChange(velocity, lastSeconds, next, seconds)) {
        return false;
      }
      velocity = next;
      lastSeconds = seconds;
    }
    return true;
  }
}
