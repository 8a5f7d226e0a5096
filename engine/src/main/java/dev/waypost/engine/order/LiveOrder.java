package dev.waypost.engine.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The order of a device that sends as it goes along. Each of its requests holds what it took since
/// the last, so they keep their order of arrival whatever its counter and clock do, and only the
/// positions within one are sorted. Our clock shows that it is such a device: the positions just
/// fill the time that has passed, which those of a backlog or a replay do not.
public final class LiveOrder {
  /// A fault, and its end.
  private static final int MOST_BREAKS = 2;

  private static final long UNKNOWN = Long.MIN_VALUE;

  private static final Comparator<Run> BY_NUMBER = Comparator.comparingLong(run -> run.firstSeq);

  /// How far the requests have been followed.
  ///
  /// @param lagMillis how far the clock of `last` is behind ours, or [#UNKNOWN]
  /// @param takenAt by our clock, the earliest that `last` can have been taken
  /// @param breaks the positions at which the counter restarted or the clock leapt
  /// @param meters the length of the way so far
  private record Progress(
      Run last, long lagMillis, long takenAt, List<Run> breaks, double meters) {}

  private record Arrangement(List<Run> positions, Progress end) {}

  private final Ledger ledger;
  private final Run front;
  private final Costs costs;
  private final Rhythm rhythm;

  /// How exactly a time shows when its position was taken.
  private final long slackMillis;

  /// The longest time that a break is taken to have lasted.
  private final long longestBreakMillis;

  private LiveOrder(Ledger ledger, List<Run> positions, Costs costs) {
    this.ledger = ledger;
    this.costs = costs;
    front = ledger.judged.getLast();
    rhythm = costs.rhythm();
    slackMillis =
        front.toMillis % Limits.MINUTE == 0 ? Limits.MINUTE : Limits.SMALL_GAP_WAIT_MILLIS;
    longestBreakMillis = Limits.QUIET_INTERVALS * longestStepMillis(positions);
  }

  /// Whether it is worth taking a device's held positions apart.
  static boolean mayHold(World world, Ledger ledger) {
    return world.has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER)
        && world.hasTrueClock
        && ledger.front() != null
        && !ledger.held.isEmpty()
        && ledger.held.positions() <= Recent.MOST;
  }

  /// When the last of a device's held positions came, if they are its present, or else
  /// [Limits#LONG_AGO].
  public static long heardAt(World world, Device device) {
    if (!device.has(Device.BUSY) || !mayHold(world, device.ledger())) {
      return Limits.LONG_AGO;
    }
    Ledger ledger = device.ledger();
    world.meter.chargeWork(device, (long) Effort.OF_TAKING_APART * ledger.held.positions());
    List<Run> line =
        of(
            ledger,
            new Pieces(device, ledger.held, Spill.HEAP).positions,
            Costs.of(world, device, ledger));
    return line == null ? Limits.LONG_AGO : line.getLast().arrivedAt;
  }

  /// The held positions that are the device's present, in order, or null if it is no such device.
  static @Nullable List<Run> of(Ledger ledger, List<Run> positions, Costs costs) {
    return new LiveOrder(ledger, positions, costs).follow(positions);
  }

  private @Nullable List<Run> follow(List<Run> positions) {
    if (!positions.stream().allMatch(this::mayBeAhead)) {
      return null;
    }
    List<Run> line = new ArrayList<>();
    Progress start = start(positions);
    Progress progress = start;
    for (List<Run> request :
        positions.stream()
            .collect(groupingBy(run -> run.datedMillis, TreeMap::new, toList()))
            .values()) {
      Arrangement best = arrange(progress, request);
      if (best == null) {
        best = arrange(progress, request.stream().filter(run -> !run.seen).toList());
      }
      if (best == null) {
        return null;
      }
      line.addAll(best.positions);
      progress = best.end;
    }
    return !line.isEmpty() && (start.lagMillis != UNKNOWN || showsLife(line))
        ? withoutStrays(line, progress)
        : null;
  }

  private boolean mayBeAhead(Run position) {
    return !position.isBlind()
        && position.byTime == front.byTime
        && position.timeless == front.timeless
        && position.epoch == front.epoch
        && position.datedMillis != 0
        && (position.lastTurn > front.lastTurn || position.arrivedAt >= front.arrivedAt);
  }

  /// Whether a position is timed within an outage, and is no further from that than so many metres.
  private boolean liesInOutage(Run position, double meters) {
    for (int i = 1; i < ledger.judged.size(); i++) {
      Run before = ledger.judged.get(i - 1);
      Run after = ledger.judged.get(i);
      if (after.outage != 0
          && isTimedBetween(before, position, after)
          && Math.min(before.metersTo(position), position.metersTo(after))
              <= meters + Trail.JITTER_METERS) {
        return true;
      }
    }
    return false;
  }

  /// By the clock of either end, which may differ.
  private static boolean isTimedBetween(Run before, Run position, Run after) {
    long shownMillis = stepMillis(before, after);
    long millis = shownMillis < 0 ? after.cameAfterMillis(before) : shownMillis;
    return LongStream.of(stepMillis(before, position), stepMillis(position, after))
        .anyMatch(step -> step > 0 && step < millis);
  }

  private long longestStepMillis(List<Run> positions) {
    long longest = rhythm.intervalMillis();
    Run before = front;
    for (Run position : positions) {
      long stepMillis =
          front.timeless ? position.cameAfterMillis(before) : stepMillis(before, position);
      longest = stepMillis < Neighbours.WILD_MILLIS ? Math.max(longest, stepMillis) : longest;
      before = position;
    }
    return longest;
  }

  private Progress start(List<Run> positions) {
    Run first = positions.stream().min(Procession.BY_ARRIVAL).orElseThrow();
    if (front.timeless) {
      return new Progress(front, UNKNOWN, UNKNOWN, List.of(), 0);
    }
    long lagMillis = Pace.lagMillis(front.pace, first.datedMillis - front.toMillis);
    return Pace.arrivals(front.pace) > 1 || Pace.isOurs(front.pace, slackMillis)
        ? new Progress(front, lagMillis, front.toMillis + lagMillis, List.of(), 0)
        : new Progress(front, UNKNOWN, UNKNOWN, List.of(), 0);
  }

  /// Where the front has no pace of its own. Without times, or in the rest of the front's request,
  /// there is none to show.
  private boolean showsLife(List<Run> line) {
    Run last = line.getLast();
    return front.timeless
        || last.arrivedAt == front.arrivedAt
        || line.stream().anyMatch(run -> Pace.isOurs(run.pace, slackMillis))
        || line.stream().anyMatch(run -> costs.keepsPace(run, last))
        || ledger.judged.stream().anyMatch(run -> costs.keepsPace(run, last));
  }

  /// The order of one request's positions that makes the shortest way. Within the noise, it is the
  /// one with the fewest breaks.
  private @Nullable Arrangement arrange(Progress from, List<Run> request) {
    if (request.isEmpty()) {
      return new Arrangement(request, from);
    }
    Arrangement best = null;
    for (List<Run> order : orders(from.last, request)) {
      Progress end = drive(from, order);
      if (end != null && (best == null || isBetter(end, best.end))) {
        best = new Arrangement(order, end);
      }
    }
    return best;
  }

  private static boolean isBetter(Progress one, Progress other) {
    return one.meters - other.meters
        < (other.breaks.size() - one.breaks.size()) * Trail.JITTER_METERS;
  }

  /// As they came, the other way round, or as stated. What goes on from the last position is then
  /// first, but another clock may have come and gone within it.
  private List<List<Run>> orders(Run last, List<Run> request) {
    List<Run> came = request.stream().sorted(Procession.BY_ARRIVAL).toList();
    List<List<Run>> orders = new ArrayList<>(List.of(came, came.reversed()));
    Map<Boolean, List<Run>> parts =
        request.stream().sorted(BY_NUMBER).collect(partitioningBy(run -> goesOn(last, run)));
    List<Run> onward = parts.getOrDefault(true, List.of());
    List<Run> afresh = parts.getOrDefault(false, List.of());
    for (int at = last.byTime && !afresh.isEmpty() ? 0 : onward.size(); at <= onward.size(); at++) {
      List<Run> order = new ArrayList<>(onward);
      order.addAll(at, afresh);
      orders.add(order);
    }
    return orders;
  }

  private static boolean goesOn(Run last, Run position) {
    return position.firstSeq > last.lastSeq && !(position.byTime && isInFuture(last, position));
  }

  private static boolean isInFuture(Run last, Run position) {
    return stepMillis(last, position) > position.cameAfterMillis(last) + Neighbours.WILD_MILLIS;
  }

  /// Follows a request's positions in one order. Returns null if they cannot have been taken so.
  private @Nullable Progress drive(Progress from, List<Run> order) {
    long cameMillis = order.getLast().datedMillis;
    Progress at = from;
    for (int i = 0; at != null && i < order.size(); i++) {
      at = step(at, order.get(i), cameMillis);
    }
    if (at == null || front.timeless) {
      return at;
    }
    long lagMillis = cameMillis - at.last.toMillis;
    boolean endsLive =
        at.takenAt <= cameMillis + slackMillis
            && (at.lagMillis == UNKNOWN
                || lagMillis <= at.lagMillis + slackMillis + rhythm.intervalMillis());
    long least = at.lagMillis == UNKNOWN ? lagMillis : Math.min(lagMillis, at.lagMillis);
    return endsLive
        ? new Progress(at.last, least, at.last.toMillis + least, at.breaks, at.meters)
        : null;
  }

  private @Nullable Progress step(Progress at, Run next, long cameMillis) {
    long stepMillis = stepMillis(at.last, next);
    double meters = at.last.metersTo(next);
    boolean leaps = leaps(at, stepMillis, cameMillis);
    boolean restarts = restarts(at, next);
    if (meters < 0 || (stepMillis < 0 && !leaps) || !(restarts || countsOn(at.last, next))) {
      return null;
    }
    long takenAt = at.takenAt == UNKNOWN || leaps ? at.takenAt : at.takenAt + stepMillis;
    if (!restarts && !leaps) {
      return next.seen && !isDrivable(meters, Math.max(stepMillis, rhythm.intervalMillis()))
          ? null
          : new Progress(next, at.lagMillis, takenAt, at.breaks, at.meters + meters);
    }
    boolean joins =
        at.breaks.size() < MOST_BREAKS
            && !next.seen
            && isDrivable(meters, Math.max(leaps ? 0 : stepMillis, longestBreakMillis))
            && !liesInOutage(next, meters);
    List<Run> breaks = Stream.concat(at.breaks.stream(), Stream.of(next)).toList();
    return joins
        ? new Progress(next, leaps ? UNKNOWN : at.lagMillis, takenAt, breaks, at.meters + meters)
        : null;
  }

  /// A long step ahead is a sleep if our clock saw it too.
  private boolean leaps(Progress at, long stepMillis, long cameMillis) {
    return Math.abs(stepMillis) > Neighbours.WILD_MILLIS
        && (stepMillis < 0
            || at.takenAt == UNKNOWN
            || at.takenAt + stepMillis > cameMillis + slackMillis);
  }

  /// A counter that did so twice may have stuck.
  private static boolean restarts(Progress at, Run next) {
    return !next.byTime
        && next.firstSeq <= 1
        && next.firstSeq < at.last.lastSeq
        && at.breaks.stream().noneMatch(earlier -> earlier.firstSeq <= 1);
  }

  private boolean countsOn(Run last, Run next) {
    long rise = next.firstSeq - last.lastSeq;
    long most =
        Math.max(Succession.LONGEST_SKIP, (Limits.SMALL_GAP_POSITIONS + 1) * rhythm.stride());
    return next.byTime ? rise != 0 : rise > 0 && rise <= most;
  }

  private boolean isDrivable(double meters, long millis) {
    return meters <= Trail.NOISE_METERS + Trail.ordinaryMeters(rhythm.at(millis));
  }

  private static long stepMillis(Run before, Run position) {
    return position.timeless ? 0 : position.fromMillis - before.toMillis;
  }

  /// With no `seq`, too few positions to prove their clock are left out once it has come back.
  private List<Run> withoutStrays(List<Run> line, Progress end) {
    List<Run> leaps = end.breaks;
    if (front.byTime && leaps.size() == MOST_BREAKS) {
      List<Run> between =
          line.subList(line.indexOf(leaps.getFirst()), line.indexOf(leaps.getLast()));
      if (between.size() < Patience.RELAPSE_POSITIONS) {
        between.clear();
      }
    }
    return line;
  }
}
