package dev.waypost.engine;

import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Metering changes when alerts come, and never which. For a long run, add `-Dseeds=1000`.
class MeterTest {
  private static final int ZONES = 500;
  private static final int DEVICES = 100;

  /// Has no room for episodes on the heap.
  private static final Spill TIGHT =
      new Spill() {
        @Override
        public MemorySegment keep(byte[] block) {
          return MemorySegment.ofArray(block);
        }

        @Override
        public long heapBytesForEpisodes() {
          return 0;
        }
      };

  private final Trip trip = new Trip(TIGHT).strict();

  MeterTest() {
    trip.allowance = new Allowance(1_000, Map.of(OPERATOR, 1), Set.of());
  }

  private void stackZones() {
    trip.edit(
        IntStream.range(0, ZONES).mapToObj(i -> Trip.zone("z" + i, Trip.A)).toArray(Zone[]::new));
  }

  private List<Position> fleet(String operator, Trip.Place place, long seq) {
    return IntStream.range(0, DEVICES)
        .mapToObj(
            i -> Position.of(operator, "d" + i, seq, trip.wallMillis, place.lat(), place.lon()))
        .toList();
  }

  /// Has so many positions come at once whose counter and clock are both random.
  private void sendGarbage(int count) {
    var random = new Random(1);
    trip.send(
        Stream.generate(() -> Trip.timeOf(random.nextInt(-100_000, 0)))
            .map(millis -> Trip.at(IN.east(random.nextInt(9_000)), random.nextInt(99_999), millis))
            .limit(count)
            .toList());
  }

  @Test
  void sortingGarbageUsesUpItsOperatorsWork() {
    trip.allowance = new Allowance(20_000, Map.of(), Set.of());
    trip.stay(OUT, 10);
    sendGarbage(500);

    assertThat(trip.engine.isBehind(OPERATOR)).isTrue();
    for (int second = 0; second < 600; second++) {
      trip.seconds(1);
    }
    assertThat(trip.engine.isBehind(OPERATOR)).isFalse();
    assertThat(trip.engine.outcome().faults()).isEmpty();
  }

  @Test
  void garbageThatOnlyLacksRoomIsNotSortedAtEachTry() {
    trip.allowance = Allowance.UNMETERED;
    trip.releasable = 0;
    trip.stay(OUT, 10);
    sendGarbage(500);
    trip.seconds(7_200);
    assertThat(trip.count(Counter.HELD)).isGreaterThan(16);

    trip.allowance = new Allowance(10, Map.of(), Set.of());
    for (int second = 0; second < 10; second++) {
      assertThat(trip.seconds(1).engine.isBehind(OPERATOR)).isFalse();
    }

    trip.allowance = Allowance.UNMETERED;
    trip.releasable = Long.MAX_VALUE;
    assertThat(trip.seconds(7_200).count(Counter.HELD)).isZero();
  }

  /// Ticks until `alerts` have come, none of the ticks with more than its allowance and a position.
  private void expectInPortions(long alerts) {
    for (int tick = 0; tick < 1_000 && trip.count(Counter.ALERTS) < alerts; tick++) {
      long before = trip.count(Counter.ALERTS);
      trip.seconds(1);
      assertThat(trip.count(Counter.ALERTS) - before).isLessThanOrEqualTo(1_000 + ZONES);
    }
    // The last device leaves a debt of a few ticks.
    trip.seconds(1).seconds(1).seconds(1).seconds(1);
    assertThat(trip.alerts()).hasSize((int) alerts);
    assertThat(trip.engine.isBehind(OPERATOR)).isFalse();
    assertThat(trip.engine.queries().waiting(null)).isZero();
    SimulationTest.checkPromises(trip.alerts());
  }

  @Test
  void positionsAmongStackedZonesAreJudgedInPortionsWhileAnotherOperatorIsNotHeldUp() {
    stackZones();
    trip.edit(Zone.of("other", "A", Trip.A));
    trip.send(Trip.join(fleet(OPERATOR, IN, 1), fleet("other", IN, 1)));
    assertThat(trip.alerts())
        .filteredOn(alert -> alert.operator().equals("other"))
        .hasSize(DEVICES);
    assertThat(trip.engine.isBehind(OPERATOR)).isTrue();
    assertThat(trip.engine.isBehind("other")).isFalse();
    assertThat(usage().heldPositions()).isEqualTo(DEVICES - 2);

    expectInPortions(DEVICES * (ZONES + 1));
    assertThat(usage().openPairs()).isEqualTo(DEVICES * ZONES);
    assertThat(usage().heldPositions()).isZero();
  }

  @Test
  void soAreThoseWhoseWaitsEndTogether() {
    stackZones();
    trip.send(fleet(OPERATOR, IN, 7));
    assertThat(usage().openGaps()).isEqualTo(DEVICES);
    expectInPortions(DEVICES * ZONES);
    assertThat(usage().openGaps()).isZero();
  }

  @Test
  void soAreZonesThatComeAfterThePositions() throws IOException {
    trip.send(fleet(OPERATOR, IN, 1));
    stackZones();
    expectInPortions(DEVICES * ZONES);
    assertThat(trip.alerts()).allMatch(alert -> alert.has(Alert.ZONE_EDIT));
    assertThat(usage().heapBytes()).isLessThan(DEVICES * 2_000);

    byte[] state = Replica.bytes(trip.engine.capture());
    Engine restored =
        Engine.restore(trip.zones.catalog(), TIGHT, new ByteArrayInputStream(state), SlotRange.ALL);
    var rows = new PositionWriter();
    fleet(OPERATOR, OUT, 2).forEach(rows::add);
    var out = new AlertWriter();
    restored.apply(Tick.of(trip.wallMillis, 0, 0), rows.array(), 0, rows.size(), out);
    assertThat(out.cursor().drain())
        .hasSize(DEVICES * ZONES)
        .allMatch(alert -> alert.type() == Alert.Type.EXIT);
  }

  @Test
  void soIsOneDevicesBacklogThoughMorePositionsComeMeanwhile() {
    stackZones();
    trip.stay(OUT, 1);
    List<Position> missing = trip.record(OUT, 1);
    for (int visit = 0; visit < 10; visit++) {
      trip.send(Trip.join(trip.record(IN, 1), trip.record(OUT, 1)));
    }
    trip.send(Trip.join(missing, trip.record(IN, 1)));
    assertThat(trip.waits()).contains("turn");
    expectInPortions(21 * ZONES);
  }

  @Test
  void anOperatorInDebtAsksForWorkAndNotForATickAtOnce() {
    stackZones();
    trip.allowance = new Allowance(100, Map.of(OPERATOR, 1), Set.of(), 50);
    trip.send(fleet(OPERATOR, IN, 1));
    assertThat(trip.alerts()).hasSize(ZONES);
    assertThat(trip.engine.millisUntilDue()).isPositive();

    trip.allowance = new Allowance(trip.engine.debt(), Map.of(OPERATOR, 1), Set.of(), 50);
    trip.seconds(1);
    assertThat(trip.alerts()).hasSize(ZONES);
    assertThat(trip.engine.debt()).isZero();
    assertThat(trip.engine.millisUntilDue()).isZero();
  }

  @Test
  void aQueuedPositionFillsItsGapInTimeAndMeetsTheZonesOfItsArrival() {
    stackZones();
    trip.stay(OUT, 1);
    List<Position> missing = trip.record(IN, 1);
    trip.send(trip.record(OUT, 1));
    trip.send(Trip.join(fleet(OPERATOR, OUT.east(-140), 1), missing));
    trip.timeMillis += 1_000_000;
    trip.edit(Trip.zone("later", Trip.A));
    expectInPortions(DEVICES * ZONES + 2 * ZONES);
    assertThat(trip.count(Counter.LATE)).isZero();
    assertThat(trip.alerts()).noneMatch(alert -> alert.zone().equals("later"));
  }

  @Test
  void anOverfullOperatorOpensSlowlyAndClosesAtFullSpeed() {
    stackZones();
    trip.send(fleet(OPERATOR, IN, 1));
    expectInPortions(DEVICES * ZONES);
    trip.allowance = new Allowance(1_000, Map.of(OPERATOR, 1), Set.of(OPERATOR));
    trip.send(fleet(OPERATOR, OUT, 2));
    expectInPortions(2 * DEVICES * ZONES);
    trip.send(fleet(OPERATOR, IN, 3));
    IntStream.range(0, 40).forEach(_ -> trip.seconds(1));
    assertThat(usage().openPairs()).isEqualTo(ZONES);
  }

  @Test
  void anOutageIsRememberedThroughVeryManyZonesInLittleHeap() throws IOException {
    trip.allowance = new Allowance(1_000_000, Map.of(), Set.of(OPERATOR));
    trip.edit(
        IntStream.range(0, 20_000).mapToObj(i -> Trip.zone("z" + i, Trip.A)).toArray(Zone[]::new));
    trip.edit(Trip.zone("far", Shape.circle(FAR.lon(), FAR.lat(), 50)));
    trip.stay(OUT, 6);
    List<Position> backlog = Trip.join(trip.record(IN, 4), trip.record(FAR, 4), trip.record(IN, 4));
    trip.stay(IN, 1).seconds(61).seconds(1).stay(OUT, 1).seconds(1);
    assertThat(trip.count(Counter.ALERTS)).isEqualTo(40_000);
    assertThat(usage().heapBytes()).isLessThan(4_000);

    trip.restart().send(backlog).seconds(1);
    assertThat(trip.alerts()).hasSize(40_002);
    assertThat(trip.count(Counter.LATE_VISITS)).isEqualTo(1);
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aLateBacklogIsReadInPortionsAndBeforeThePositionsThatFollowIt() throws IOException {
    int visits = 260;
    trip.allowance = new Allowance(20_000, Map.of(), Set.of());
    stackZones();
    trip.stay(OUT, 6);
    List<Position> backlog = new ArrayList<>();
    for (int visit = 0; visit < visits; visit++) {
      backlog.addAll(Trip.join(trip.record(IN, 1), trip.record(OUT, 1)));
    }
    trip.stay(OUT, 1).seconds(61).send(Trip.join(backlog, trip.record(IN, 1)));
    assertThat(trip.waits()).contains("late_backlog", "turn");
    for (int tick = 0; tick < 1_000 && trip.engine.isBehind(OPERATOR); tick++) {
      long before = trip.count(Counter.ALERTS);
      assertThat(trip.seconds(1).count(Counter.ALERTS) - before).isLessThan(20_000);
      assertThat(usage().heapBytes()).isLessThan(20_000);
      if (tick % 7 == 0) {
        trip.restart();
      }
    }
    List<Alert> alerts = trip.alerts();
    assertThat(alerts.stream().filter(alert -> alert.has(Alert.LATE)).count())
        .isEqualTo(2L * visits * ZONES);
    assertThat(alerts.size()).isEqualTo((2 * visits + 1) * ZONES);
    SimulationTest.checkPromises(alerts);
  }

  private Usage usage() {
    return trip.engine.queries().usage(OPERATOR).get(OPERATOR);
  }

  @Test
  void meteringChangesNoAlertOfADeviceOfWhichNothingIsPresumed() {
    Story.seeds(6).forEach(MeterTest::compareWithUnmetered);
  }

  @Test
  void meteredReplicasAgreeAcrossRestartsAndRetirements() throws IOException {
    for (long seed : Story.seeds(6).toArray()) {
      compareReplicas(seed);
    }
  }

  private static Allowance meagre(Random random) {
    return new Allowance(
        1 + random.nextInt(random.nextInt(8) == 0 ? 200 : 8),
        random.nextBoolean() ? Map.of("filtered", 1) : Map.of(),
        random.nextInt(20) == 0 ? Set.of("strict") : Set.of(),
        1 + random.nextInt(100));
  }

  /// The positions come in order, with their losses and silences.
  private static void compareWithUnmetered(long seed) {
    Story story = new Story(seed, Trouble.RESTARTS);
    Random random = new Random(seed);
    Map<Long, List<Arrival>> byTime =
        story.arrivals.stream()
            .filter(_ -> random.nextInt(10) > 0)
            .collect(groupingBy(arrival -> arrival.position().timeMillis()));
    List<List<Alert>> logs = new ArrayList<>();
    for (boolean metered : new boolean[] {false, true}) {
      Replica replica = new Replica(story, IndexOptions.DEFAULT);
      for (int second = 0; second <= Story.SECONDS; second++) {
        Tick tick = Tick.of(Story.millis(second), 1_000, replica.versionAt(0));
        replica.apply(
            metered ? tick.within(meagre(random)) : tick,
            byTime.getOrDefault(tick.wallMillis(), List.of()));
      }
      logs.add(replica.finish());
    }
    Set<String> presumed =
        logs.stream()
            .flatMap(List::stream)
            .filter(alert -> alert.has(Alert.PRESUMED))
            .map(alert -> alert.operator() + alert.device())
            .collect(toSet());
    logs.replaceAll(
        log ->
            log.stream()
                .filter(alert -> !presumed.contains(alert.operator() + alert.device()))
                .toList());
    assertThat(Replica.byPair(logs.getLast()))
        .as("seed %d", seed)
        .isEqualTo(Replica.byPair(logs.getFirst()));
  }

  /// One replica keeps its episodes off the heap, has a tiny index cache, and restarts often.
  private static void compareReplicas(long seed) throws IOException {
    Story story = new Story(seed, seed % 2 == 0 ? Trouble.NONSENSE : Trouble.LATENESS);
    Random random = new Random(seed);
    Replica plain = new Replica(story, IndexOptions.DEFAULT);
    Replica restless = new Replica(story, new IndexOptions(() -> 4_096, 1, 1));
    restless.spill = TIGHT;
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    int behind = 0;
    for (int second = 0; second < Story.SECONDS + 100; second++) {
      Tick tick =
          Tick.of(Story.millis(second), 1_000, plain.versionAt(second)).within(meagre(random));
      restless.versionAt(second + random.nextInt(20));
      Position some = story.arrivals.get(random.nextInt(story.arrivals.size())).sent();
      int chance = random.nextInt(150);
      for (Replica replica : List.of(plain, restless)) {
        replica.apply(tick, bySecond.getOrDefault(second, List.of()));
        if (chance < 2) {
          replica.engine.retire(some.operator(), some.device());
        } else if (chance == 2) {
          replica.engine.reclassify(null, tick.catalogVersion());
        }
      }
      Replica.assertAgree(second, plain, restless);
      behind += plain.engine.isBehind("filtered") ? 1 : 0;
      if (random.nextInt(15) == 0) {
        Replica source = random.nextBoolean() ? plain : restless;
        restless.restore(Replica.bytes(source.engine.capture()), SlotRange.ALL);
        assertThat(counts(restless)).as("seed %d", seed).isEqualTo(counts(plain));
      }
    }
    assertThat(behind).isPositive();
    plain.apply(Tick.of(Story.millis(Story.SECONDS), 0, 0), List.of());
    restless.apply(Tick.of(Story.millis(Story.SECONDS), 0, 0), List.of());
    List<Alert> alerts = plain.finish();
    assertThatCode(() -> SimulationTest.checkPromises(alerts))
        .as("seed %d", seed)
        .doesNotThrowAnyException();
    assertThat(restless.finish()).as("seed %d", seed).isEqualTo(alerts);
  }

  /// A restored engine counts afresh, so this checks the running counts.
  private static List<List<Long>> counts(Replica replica) {
    return List.of("filtered", "strict").stream()
        .map(name -> replica.engine.queries().usage(name).getOrDefault(name, Usage.NONE))
        .map(own -> List.of(own.devices(), own.openPairs(), own.heldPositions(), own.openGaps()))
        .toList();
  }

  @Test
  void aSplitGivesEachHalfItsOwnQueuedRows() throws IOException {
    stackZones();
    trip.send(fleet(OPERATOR, IN, 1));
    byte[] state = Replica.bytes(trip.engine.capture());
    long pairs = 0;
    for (SlotRange half : SlotRange.ALL.split(2)) {
      Engine engine =
          Engine.restore(trip.zones.catalog(), TIGHT, new ByteArrayInputStream(state), half);
      engine.finish(new AlertWriter());
      Usage usage = engine.queries().usage(OPERATOR).get(OPERATOR);
      assertThat(usage.openPairs()).isPositive().isEqualTo(usage.devices() * ZONES);
      pairs += usage.openPairs();
    }
    assertThat(pairs).isEqualTo(DEVICES * ZONES);
  }
}
