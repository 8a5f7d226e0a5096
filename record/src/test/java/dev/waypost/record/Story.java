package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/// A seeded trip through the [Town] with sleeps of hours, and what the operator does meanwhile:
/// edits with and without dates, job zones, reclassifications and a retirement.
final class Story {
  static final String DEVICE = "van";

  /// Stories from this seed on are of every [Kind], and have longer sleeps. Their recordings come
  /// in more files, up to a day apart, and may have no `floor`.
  static final int FIRST_WIDE = 10_000;

  /// Those from this seed on may also report only every few minutes, revise one zone at several
  /// dates, and save dated revisions on the way.
  static final int FIRST_WIDER = 100_000;

  enum Kind {
    LIVE,
    /// Its day is uploaded three days later, and the operator acts between two uploads.
    RECORDING,
    /// It is live, but its clock is two hours slow.
    SLOW_CLOCK,
    /// It is live, but its clock is two hours fast.
    FAST_CLOCK,
    /// It sends what it has taken every few minutes.
    BATCHES
  }

  @FunctionalInterface
  private interface Deed {
    void doTo(LoneShard shard) throws IOException;
  }

  /// Something that the operator does some time after a position has come.
  private record Act(int after, long waitMillis, String name, Deed deed) {}

  final boolean isWide;
  final Kind kind;
  final List<Position> positions = new ArrayList<>();

  /// Revisions with dates within the trip, each of a zone that no [Act] touches.
  final List<Zone> dated = new ArrayList<>();

  final Random random;
  private final List<Act> acts = new ArrayList<>();
  private final List<Integer> sleeps = new ArrayList<>();
  private final Map<Position, Long> heldUntil = new HashMap<>();
  private final long pauseMillis;
  private final long quietMillis;
  private final boolean hasFloors;

  Story(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    isWide = seed >= FIRST_WIDE;
    kind =
        isWide && seed % 3 > 0
            ? Kind.values()[random.nextInt(Kind.values().length)]
            : random.nextInt(2) == 1 ? Kind.RECORDING : seed % 4 == 0 ? Kind.SLOW_CLOCK : Kind.LIVE;
    drive(seed >= FIRST_WIDER && random.nextBoolean());
    for (int i = random.nextInt(4); i > 0; i--) {
      dated.add(datedZone(i));
    }
    if (seed >= FIRST_WIDER) {
      moveTheDock();
      planJobs();
    }
    for (int i = random.nextInt(4); i > 0; i--) {
      edit();
    }
    if (random.nextInt(5) == 0) {
      int after = restingPlace();
      acts.add(new Act(after, waitAfter(after), "retire", shard -> shard.retire(DEVICE)));
    }
    for (int i = isWide && kind == Kind.RECORDING ? random.nextInt(3) : 0; i > 0; i--) {
      acts.add(
          new Act(
              anyPlace(), random.nextLong(random.nextBoolean() ? MINUTE : DAY), "pause", _ -> {}));
    }
    acts.sort(Comparator.comparingInt(Act::after).thenComparingLong(Act::waitMillis));
    pauseMillis = random.nextBoolean() ? 1_000 : 40_000;
    quietMillis = random.nextBoolean() ? MINUTE : 3 * HOUR;
    hasFloors = !isWide || random.nextBoolean();
    if (seed >= FIRST_WIDER && seed % 4 == 2) {
      loseSomeFixes();
    }
  }

  private void drive(boolean isSparse) {
    List<Position> trip = isSparse ? thinned(Town.trip(DEVICE, random)) : Town.trip(DEVICE, random);
    long sleptMillis = kind == Kind.FAST_CLOCK ? 2 * HOUR : 0;
    for (int i = 0; i < trip.size(); i++) {
      Position was = trip.get(i);
      if (i > 8
          && i + 8 < trip.size()
          && isNear(trip.get(i - (isSparse ? 2 : 6)), was)
          && random.nextInt(trip.size()) < (isSparse ? 8 : 3)) {
        sleptMillis += random.nextLong(10 * MINUTE, (isWide ? 14 : 5) * HOUR);
        sleeps.add(i - 1);
      }
      positions.add(copy(was, was.seq(), was.timeMillis() + sleptMillis));
    }
  }

  /// Some 30 to 60 of its positions.
  private static List<Position> thinned(List<Position> trip) {
    int step = Math.max(1, trip.size() / 30);
    return IntStream.range(0, trip.size() / step)
        .mapToObj(
            i -> {
              Position was = trip.get(i * step);
              return copy(was, was.seq() == Position.ABSENT ? was.seq() : i + 1, was.timeMillis());
            })
        .toList();
  }

  private void loseSomeFixes() {
    for (int i = 2; i < positions.size() - 10; i += random.nextInt(1, 40)) {
      Position was = positions.get(i);
      positions.set(i, Position.of(OPERATOR, DEVICE, was.seq(), was.timeMillis(), 0, 0));
    }
  }

  private void moveTheDock() {
    for (int index :
        IntStream.generate(this::anyPlace).limit(random.nextInt(4)).sorted().distinct().toArray()) {
      dated.add(Zone.of(OPERATOR, "dock", round(index)).withEffectiveAt(momentAfter(index)));
    }
  }

  /// Each is saved after one position, and begins after a later one.
  private void planJobs() {
    for (int i = random.nextInt(3); i > 0; i--) {
      int index = anyPlace();
      if (index > 0 && (kind == Kind.LIVE || kind == Kind.RECORDING)) {
        long millis = momentAfter(index);
        Zone job =
            Zone.of(OPERATOR, "plan-" + i, round(index))
                .withEffectiveAt(millis)
                .withEffectiveUntil(millis + random.nextLong(MINUTE, 10 * HOUR));
        int after = random.nextInt(index);
        acts.add(new Act(after, waitAfter(after), "save " + job.id(), shard -> shard.edit(job)));
      }
    }
  }

  private long momentAfter(int index) {
    return positions.get(index).timeMillis() + random.nextLong(stepAfter(index));
  }

  private static boolean isNear(Position one, Position other) {
    return Ground.meters(one.lonE7(), one.latE7(), other.lonE7(), other.latE7()) < 10;
  }

  static Position copy(Position was, long seq, long millis) {
    return Position.of(OPERATOR, DEVICE, seq, millis, was.latE7() / 1e7, was.lonE7() / 1e7)
        .withAccuracy(was.accuracyDm() / 10.0);
  }

  /// The last position before a sleep, or the last of all.
  private int restingPlace() {
    int which = random.nextInt(sleeps.size() + 1);
    return which < sleeps.size() ? sleeps.get(which) : positions.size() - 1;
  }

  private int anyPlace() {
    return random.nextBoolean() ? restingPlace() : random.nextInt(positions.size());
  }

  private long stepAfter(int index) {
    return index + 1 == positions.size()
        ? MINUTE
        : positions.get(index + 1).timeMillis() - positions.get(index).timeMillis();
  }

  private long waitAfter(int index) {
    return random.nextLong(1, kind == Kind.RECORDING ? 3 * MINUTE : stepAfter(index) - 500);
  }

  private Shape round(int index) {
    Position at = positions.get(index);
    return Shape.circle(at.lonE7() / 1e7, at.latE7() / 1e7, random.nextInt(60, 300));
  }

  private Zone datedZone(int number) {
    int index = anyPlace();
    long millis = momentAfter(index);
    String known = List.of("depot", "customer", "toll").get(number - 1);
    Zone fresh = Zone.of(OPERATOR, "job-" + number, round(index));
    Zone job =
        random.nextBoolean()
            ? fresh
            : fresh.withRules(ZoneRules.DEFAULT.withOnlyDevices(List.of(DEVICE)));
    return switch (random.nextInt(5)) {
      case 0 -> Zone.deletion(OPERATOR, known).withEffectiveAt(millis);
      case 1 -> Zone.of(OPERATOR, known, round(index)).withEffectiveAt(millis);
      case 2 -> job.withEffectiveAt(START_MILLIS - HOUR).withEffectiveUntil(millis);
      default ->
          job.withEffectiveAt(millis)
              .withEffectiveUntil(millis + random.nextLong(MINUTE, 3 * HOUR));
    };
  }

  private void edit() {
    // An edit that overtakes a batch meets the device in another place than if it had come in time.
    int after = kind == Kind.BATCHES ? restingPlace() : anyPlace();
    long waitMillis = waitAfter(after);
    String id = random.nextBoolean() ? "district" : "yard";
    Zone zone =
        random.nextInt(3) == 0 ? Zone.deletion(OPERATOR, id) : Zone.of(OPERATOR, id, round(after));
    acts.add(
        new Act(
            after,
            waitMillis,
            (zone.deleted() ? "delete " : "draw ") + id,
            shard -> shard.edit(zone)));
    // Only an edit can be reclassified, and deleting a zone that is not there makes none.
    if (random.nextInt(4) == 0 && !(isWide && zone.deleted())) {
      acts.add(new Act(after, waitMillis + 100, "reclassify", LoneShard::reclassify));
    }
  }

  long lastMillis() {
    return positions.getLast().timeMillis();
  }

  /// Whether its counter restarts among some positions, or just after one of them.
  boolean restartsAmong(Set<Position> some) {
    return IntStream.range(1, positions.size())
        .anyMatch(
            i ->
                positions.get(i).seq() == 1
                    && (some.contains(positions.get(i - 1)) || some.contains(positions.get(i))));
  }

  /// A few stretches of the trip. What the operator does falls between positions that came in time,
  /// since it would else be done to a device in another place.
  List<Position> someStretches() {
    var chosen = new BitSet();
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      int from = random.nextInt(positions.size());
      chosen.set(from, from + 1 + random.nextInt(new int[] {1, 10, 200}[random.nextInt(3)]));
    }
    return clearOfActs(chosen);
  }

  /// The index of the first position after a restart of its counter, or 0 if it has none.
  int firstReboot() {
    return IntStream.range(1, positions.size())
        .filter(i -> positions.get(i).seq() == 1)
        .findFirst()
        .orElse(0);
  }

  /// What [#someStretches] would leave of this one.
  List<Position> clearOfActs(int from, int count) {
    var chosen = new BitSet();
    chosen.set(Math.max(1, from), from + count);
    return clearOfActs(chosen);
  }

  private List<Position> clearOfActs(BitSet chosen) {
    acts.forEach(act -> chosen.clear(Math.max(0, act.after - 10), act.after + 10));
    chosen.clear(positions.size() - 10, Integer.MAX_VALUE);
    return chosen.stream().mapToObj(positions::get).toList();
  }

  /// Some of the positions from before the operator does anything.
  List<Position> someFirst() {
    int end = acts.isEmpty() ? positions.size() : acts.getFirst().after;
    return positions.subList(0, random.nextInt(Math.max(1, end - 10)));
  }

  /// From now on, each of these positions comes just before or after the next that is not among
  /// them, as after an outage.
  void holdUp(List<Position> some) {
    long offsetMillis = random.nextBoolean() ? -100 : 500;
    long millis = 0;
    for (Delivery each : Delivery.timely(positions).reversed()) {
      if (some.contains(each.position())) {
        heldUntil.put(each.position(), millis + offsetMillis);
      } else {
        millis = each.millis();
      }
    }
  }

  /// Tells it to a new shard, but for some positions.
  ///
  /// @param known the dated revisions that are saved beforehand
  LoneShard tell(Path folder, List<Zone> known, List<Position> withheld) throws IOException {
    return tellTo(shardWith(folder, known), withheld);
  }

  LoneShard tellTo(LoneShard shard, List<Position> withheld) throws IOException {
    shard.passUntil(kind == Kind.RECORDING ? START_MILLIS + (isWide ? 9 : 3) * DAY : 0);
    Set<Position> unsent = Set.copyOf(withheld);
    int sent = 0;
    long heardMillis = 0;
    for (Act act : acts) {
      if (sent <= act.after) {
        send(shard, positions.subList(sent, act.after + 1), unsent);
        sent = act.after + 1;
        heardMillis = shard.nowMillis();
      }
      shard.passUntil(heardMillis + act.waitMillis);
      act.deed.doTo(shard);
    }
    send(shard, positions.subList(sent, positions.size()), unsent);
    shard.passUntil(shard.nowMillis() + quietMillis);
    return shard.settle();
  }

  /// Has a few more positions come from far away, soon after a moment.
  void leaveTown(LoneShard shard, long nowMillis) throws IOException {
    long seq = positions.getLast().seq();
    long millis =
        kind == Kind.RECORDING
            ? lastMillis() + HOUR
            : 2 * nowMillis - arrivalOf(nowMillis) + 5 * MINUTE;
    shard.passUntil(nowMillis);
    send(
        shard,
        IntStream.rangeClosed(1, 8)
            .mapToObj(
                i ->
                    Position.of(
                        OPERATOR,
                        DEVICE,
                        seq == Position.ABSENT ? seq : seq + i,
                        millis + i * MINUTE,
                        Town.lat(-4_000),
                        Town.lon(0)))
            .toList(),
        Set.of());
    shard.settle();
  }

  static LoneShard shardWith(Path folder, List<Zone> known) throws IOException {
    CatalogWriter zones = Town.zones();
    known.forEach(zone -> zones.edit(START_MILLIS - 1_000, zone.states()));
    return new LoneShard(zones, Files.createTempDirectory(folder, "shard"));
  }

  private void send(LoneShard shard, List<Position> some, Set<Position> unsent) throws IOException {
    List<Position> rows = some.stream().filter(each -> !unsent.contains(each)).toList();
    if (kind == Kind.RECORDING) {
      shard.passUntil(shard.nowMillis() + pauseMillis);
      shard.send(rows.stream().map(each -> hasFloors ? each.withFloor(each.seq()) : each).toList());
      shard.passUntil(shard.nowMillis() + (hasFloors ? 0 : 5 * MINUTE));
    } else {
      shard.deliver(
          Delivery.timely(rows).stream()
              .map(
                  each ->
                      new Delivery(
                          each.position(),
                          arrivalOf(heldUntil.getOrDefault(each.position(), each.millis()))))
              .toList());
    }
  }

  private long arrivalOf(long timelyMillis) {
    return switch (kind) {
      case SLOW_CLOCK -> timelyMillis + 2 * HOUR;
      case FAST_CLOCK -> timelyMillis - 2 * HOUR;
      case BATCHES -> Math.ceilDiv(timelyMillis, 3 * MINUTE) * 3 * MINUTE;
      case LIVE, RECORDING -> timelyMillis;
    };
  }

  @Override
  public String toString() {
    IntFunction<Long> time = index -> positions.get(index).timeMillis() - START_MILLIS;
    return "%s%s to %d, sleeps %s, acts %s"
        .formatted(
            kind,
            positions.getFirst().seq() == Position.ABSENT ? " with no seq" : "",
            time.apply(positions.size() - 1),
            sleeps.stream().map(index -> time.apply(index) + "-" + time.apply(index + 1)).toList(),
            acts.stream()
                .map(act -> act.name + " at " + time.apply(act.after) + "+" + act.waitMillis)
                .toList());
  }
}
