package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/// Positions are chained into runs as they come. Where two counts or two clocks overlap, those
/// chains cross. This takes a moving device's held and late runs apart, and chains them again along
/// the likeliest [Way]. Each run then knows which position it [Run#follows].
final class Tangle {
  /// The way leads through so many of the latest judged runs.
  private static final int JUDGED = 5;

  /// More runs than this are garbled, not tangled.
  private static final int MOST_RUNS = 12;

  /// A device that gets less far with each position is standing.
  private static final double LEAST_STRIDE_METERS = 1;

  /// Where a position was taken from.
  private record Origin(Runs home, Run run) {}

  private final World world;
  private final Device device;
  private final Ledger ledger;
  private final Costs costs;
  private final LongSet hashes = new LongOpenHashSet();
  private final List<Run> positions = new ArrayList<>();
  private final IdentityHashMap<Run, Origin> origins = new IdentityHashMap<>();

  /// The new runs that have positions from several old ones.
  private final Set<Run> mixed = new HashSet<>();

  /// How many held positions are there twice.
  private int copies;

  private Tangle(World world, Device device, Ledger ledger) {
    this.world = world;
    this.device = device;
    this.ledger = ledger;
    costs = Costs.of(world, device, ledger);
  }

  /// Chains the held positions afresh, with the late ones of the latest holes, if any has come
  /// since this was last done.
  static void undo(World world, Device device, Ledger ledger) {
    if (ledger.untangledTurns == ledger.turns) {
      return;
    }
    ledger.untangledTurns = ledger.turns;
    List<Run> judged = ledger.judged;
    judged = judged.subList(Math.max(0, judged.size() - JUDGED), judged.size());
    List<Runs> homes = new ArrayList<>();
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      if (outage.serial != 0
          && judged.stream().skip(1).anyMatch(run -> run.outage == outage.serial)) {
        homes.add(outage.late);
      }
    }
    homes.add(ledger.held);
    new Tangle(world, device, ledger).undo(judged, homes);
  }

  /// The same for a late backlog that is about to be read.
  static void undo(World world, Device device, Outage outage) {
    if (outage.from != null
        && outage.to != null
        && device.has(Device.LEDGER)
        && device.ledger().front() != null) {
      Tangle tangle = new Tangle(world, device, device.ledger());
      List<Run> runs = outage.late.outermost(null);
      runs.add(outage.to);
      if (!Past.arePlain(outage.from, runs, tangle.costs)
          && !LateOrder.rises(outage, tangle.costs.rhythm())) {
        tangle.undo(List.of(outage.from, outage.to), List.of(outage.late));
      }
    }
  }

  private void undo(List<Run> judged, List<Runs> homes) {
    if (judged.isEmpty()
        || !costs.rhythm().measured()
        || homes.stream().mapToLong(Runs::positions).sum() > Recent.MOST
        || homes.stream().mapToLong(Runs::count).sum() > MOST_RUNS
        || !judged.stream().allMatch(Tangle::hasEnd)
        || !judged.stream().skip(1).allMatch(run -> Run.isKnown(run.fromPlace))
        || !homes.stream().allMatch(this::takeApart)) {
      return;
    }
    Run front = ledger.judged.getLast();
    Legs pairs = new Legs(positions, costs, cameLive(front, front.toMillis, front.arrivedAt));
    Steps steps = pairs.steps(judged);
    List<Leg> legs = new ArrayList<>();
    for (Run run : judged) {
      boolean beginsLive = cameLive(run, run.fromMillis, run.firstArrivedAt);
      legs.add(new Leg(List.of(run), beginsLive, cameLive(run, run.toMillis, run.arrivedAt)));
    }
    legs.addAll(pairs.chain(steps, Way.MOST_LEGS - judged.size()));
    if (legs.size() > Way.MOST_LEGS
        || ((judged.getLast().byTime || positions.size() > Patience.RELAPSE_POSITIONS)
            && legs.stream().allMatch(leg -> leg.isJudged() || leg.endsLive()))
        || steps.strideMeters() < LEAST_STRIDE_METERS
        || areInOrder(legs)
        || (world.has(Provision.STATED_ORDER_IS_KEPT) && areTripsAndRests(legs))
        || !leaveTrail(legs)) {
      return;
    }
    Way way = new Way(legs, steps);
    List<Way.Stop> stops = way.find();
    world.meter.chargeWork(device, way.work());
    homes.forEach(home -> home.all().forEach(home::remove));
    world.count(Counter.DUPLICATES, copies);
    chain(stops);
    stops.forEach(stop -> legs.remove(stop.leg()));
    putBack(legs, steps.strideMeters());
  }

  /// Whether one end of a judged run came as it was taken.
  private boolean cameLive(Run run, long timeMillis, long arrivedAt) {
    long pace = Pace.of(timeMillis, device.wallMillis() - (device.now() - arrivedAt));
    return costs.isCurrent(run)
        && Math.abs(Pace.slowerMillis(pace, run.pace)) <= Limits.SMALL_GAP_WAIT_MILLIS;
  }

  /// Whether counter and clock agree on the order, but for one restart. A time that is far on can
  /// pass for a wrap, or for that restart, unless its number and its arrival put it there too.
  private boolean areInOrder(List<Leg> legs) {
    List<Leg> sorted = byTime(legs);
    int restarts = 0;
    for (int i = 1; i < sorted.size(); i++) {
      Run next = sorted.get(i).first();
      Link link = costs.rhythm().link(sorted.get(i - 1).last(), next);
      restarts += link.isPlain() ? 0 : 1;
      boolean countsOn = Costs.isCounting(link) && link.missing() <= Limits.SMALL_GAP_POSITIONS;
      boolean wild =
          (link.kind() == Link.Kind.ROLLS_OVER && link.missing() > Recent.MOST)
              || (sorted.get(i).isOnePosition()
                  && !(countsOn && next.lastTurn > sorted.get(i - 1).last().lastTurn)
                  && (costs.runsAhead(ledger.judged.getLast(), next)
                      || (i == sorted.size() - 1
                          && Doubts.isAstray(ledger, next, costs.rhythm()))));
      if (wild || next.byTime || link.stepMillis() < 0 || restarts > 1) {
        return false;
      }
    }
    return keepsJudgedOrder(legs, sorted) && sorted.getFirst().isJudged();
  }

  /// Whether the legs are trips and rests, which their times alone put end to end. Round trips from
  /// one place join up in any order, so a search would only pick among those by their noise.
  private boolean areTripsAndRests(List<Leg> legs) {
    List<Leg> sorted = byTime(legs);
    boolean rested = false;
    for (int i = 1; i < sorted.size(); i++) {
      Leg before = sorted.get(i - 1);
      Leg after = sorted.get(i);
      // Older holes are not among the legs, so nothing shows where the device then went.
      boolean unknown = after.equals(legs.getFirst()) && ledger.judged.size() > JUDGED;
      if (unknown || (before.isJudged() && after.isJudged())) {
        continue;
      }
      boolean rests = Trail.restsBetween(before.last(), after.first(), costs.rhythm());
      if (!(rests || Trail.isNextStep(before.last(), after.first(), costs.rhythm()))
          || (!after.isJudged() && isSuspect(after.first()))) {
        return false;
      }
      rested |= rests;
    }
    return rested && keepsJudgedOrder(legs, sorted);
  }

  private boolean isSuspect(Run position) {
    return position.seen || costs.runsAhead(ledger.judged.getLast(), position);
  }

  private static List<Leg> byTime(List<Leg> legs) {
    return legs.stream().sorted(Comparator.comparingLong(leg -> leg.first().fromMillis)).toList();
  }

  private static boolean keepsJudgedOrder(List<Leg> legs, List<Leg> sorted) {
    return sorted.stream()
        .filter(Leg::isJudged)
        .toList()
        .equals(legs.stream().filter(Leg::isJudged).toList());
  }

  /// A device that stands leaves none, and nor does one that hops between the very same places.
  private static boolean leaveTrail(List<Leg> legs) {
    long[] places =
        legs.stream().flatMap(leg -> leg.parts().stream()).mapToLong(run -> run.toPlace).toArray();
    Run first = legs.getFirst().last();
    return 4 * Arrays.stream(places).distinct().count() > 3L * places.length
        && Arrays.stream(places).anyMatch(place -> first.metersTo(place) > Trail.JITTER_METERS);
  }

  private static boolean hasEnd(Run run) {
    return run.isTimed() && Run.isKnown(run.toPlace);
  }

  /// Makes a run of each position, and returns whether each has a time and a place of its own.
  private boolean takeApart(Runs home) {
    for (Run run : home.all()) {
      if (!hasEnd(run) || (run.size > 1 && run.fromMillis == run.toMillis)) {
        return false;
      }
      Origin origin = new Origin(home, run);
      requireNonNull(run.rows)
          .copy(world.spill)
          .release(
              () -> false,
              fix -> {
                if (!hashes.add(Recent.hash(fix))) {
                  copies += home == ledger.held ? 1 : 0;
                  return;
                }
                Run position = Pieces.of(device, run, fix, world.spill);
                position.seen &= home == ledger.held && Copies.source(ledger, position) != null;
                positions.add(position);
                origins.put(position, origin);
                world.meter.chargeWork(device, Effort.OF_TAKING_APART);
              },
              world.spill);
    }
    return positions.stream().allMatch(Tangle::hasEnd) && !anyStuck();
  }

  /// Where counter and clock both stuck, only the run knows the order of its positions.
  private boolean anyStuck() {
    for (int i = 1; i < positions.size(); i++) {
      Run before = positions.get(i - 1);
      Run position = positions.get(i);
      if (!position.byTime && before.tiesWith(position) && wereOne(before, position)) {
        return true;
      }
    }
    return false;
  }

  /// Positions that the way leads through by short steps are no copies.
  private void chain(List<Way.Stop> stops) {
    List<Run> inOrder = new ArrayList<>();
    for (int i = 1; i < stops.size(); i++) {
      Way.Stop stop = stops.get(i);
      Leg leg = stop.leg();
      leg.first().follows = stop.isNear() ? stops.get(i - 1).leg().last().toPlace : Run.NOWHERE;
      boolean tied = stop.isNear() || (i + 1 < stops.size() && stops.get(i + 1).isNear());
      for (int k = 0; k < leg.size() && !leg.isJudged(); k++) {
        Run position = leg.parts().get(k);
        position.seen &= (!tied || awaitsLookUp(position)) && originOf(position).run.seen;
        position.follows = k == 0 ? position.follows : leg.parts().get(k - 1).toPlace;
        inOrder.add(position);
      }
    }
    join(inOrder, (run, next) -> next.isFoundAfter(run));
  }

  /// A retry too lies a short step from the front.
  private boolean awaitsLookUp(Run position) {
    return position.byTime
        && position.lookedUp == 0
        && ledger.inquiry != null
        && world.has(Provision.LOOK_UPS_OUTRANK_PLACES);
  }

  /// What the way leaves out is chained as it was.
  private void putBack(List<Leg> legs, double strideMeters) {
    join(
        legs.stream().flatMap(leg -> leg.parts().stream()).toList(),
        (run, next) -> wereOne(run, next) && !Trail.isBreak(run.metersTo(next), strideMeters));
  }

  private boolean wereOne(Run run, Run next) {
    return originOf(run).run == originOf(next).run;
  }

  private void join(List<Run> inOrder, BiPredicate<Run, Run> belong) {
    Rhythm rhythm = costs.rhythm();
    List<Run> runs = new ArrayList<>();
    for (Run position : inOrder) {
      Run last = runs.isEmpty() ? null : runs.getLast();
      if (last != null
          && originOf(last).home == originOf(position).home
          && last.seen == position.seen
          && belong.test(last, position)
          && rhythm.adjoins(last, position)) {
        if (!wereOne(last, position)) {
          mixed.add(last);
        }
        last.absorb(position, rhythm.intervalMillis(), world.spill);
      } else {
        runs.add(position);
      }
    }
    runs.forEach(this::putHome);
  }

  /// A run that has come out as it was stays the same object, since callers may be holding it.
  private void putHome(Run run) {
    Origin origin = originOf(run);
    Run old = origin.run;
    boolean same =
        old.size == run.size
            && old.fromMillis == run.fromMillis
            && old.toMillis == run.toMillis
            && !mixed.contains(run);
    if (same) {
      old.follows = run.follows;
      old.seen = run.seen;
    }
    origin.home.add(same ? old : run);
  }

  private Origin originOf(Run position) {
    return requireNonNull(origins.get(position));
  }
}
