package dev.waypost.fleet.sim;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Quirk;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Sky;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetTest {
  private static final int TICK_MILLIS = 100;
  private static final Scenario ALL = Scenario.of(Workload.ALL, 7, 0.0001, 120_000);

  private record Sent(Position position, int gateway, long tickMillis) {}

  @Test
  void fullScaleHasTheStatedSizes() {
    Territory world = new Territory(Scenario.of(Workload.ALL, 1, 1, 60_000));
    List<District> ordinary = world.districts().stream().filter(d -> !d.isPort()).toList();

    assertThat(sum(ordinary, District.Census::devices)).isEqualTo(4_000_000);
    assertThat(sum(ordinary, District.Census::zones)).isEqualTo(20_000_000);
    assertThat(sum(ordinary, District.Census::bufferingDevices)).isEqualTo(300_000);
    Map<String, List<District>> byOperator =
        ordinary.stream().collect(groupingBy(District::operator));
    assertThat(byOperator).hasSize(3_000);
    assertThat(sum(byOperator.get(Territory.LARGEST_OPERATOR), District.Census::devices))
        .isEqualTo(2_000_000);
    assertThat(byOperator.get(Territory.LARGEST_OPERATOR).stream().map(District::town))
        .doesNotHaveDuplicates();
    assertThat(world.districts().getLast().census())
        .isEqualTo(new District.Census(5_000, 40_000, 0));
  }

  @Test
  void aSeedIsReplayableAndAnotherDiffers() {
    assertThat(play(ALL, FleetSlice.WHOLE, 3)).isEqualTo(play(ALL, FleetSlice.WHOLE, 3));
    assertThat(positions(play(Scenario.of(Workload.ALL, 8, 0.0001, 120_000), FleetSlice.WHOLE, 3)))
        .isNotEqualTo(positions(play(ALL, FleetSlice.WHOLE, 3)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slicesTogetherSendWhatTheWholeFleetDoes(boolean byOwner) {
    List<Sent> whole = play(ALL, FleetSlice.WHOLE, 4);
    List<Sent> parts =
        IntStream.range(0, 7)
            .mapToObj(i -> play(ALL, new FleetSlice(i, 7, byOwner), 1))
            .flatMap(List::stream)
            .toList();

    assertThat(parts.size()).isEqualTo(whole.size());
    assertThat(positions(parts).equals(positions(whole))).isTrue();
  }

  @Test
  void slicesShareOutZonesAndEdits() {
    Territory world = new Territory(ALL.under(Scenario.Conditions.comparable(1)));
    List<Fleet> slices =
        IntStream.range(0, 3)
            .mapToObj(i -> new Fleet(world, new FleetSlice(i, 3, false), 1))
            .toList();
    Fleet whole = new Fleet(world, FleetSlice.WHOLE, 1);

    assertThat(slices.stream().flatMap(Fleet::zones).mapToLong(batch -> batch.length).sum())
        .isEqualTo(whole.zones().mapToLong(batch -> batch.length).sum());
    assertThat(slices.stream().mapToInt(slice -> slice.edits(null).size()).sum())
        .isEqualTo(whole.edits(null).size())
        .isEqualTo(105);
  }

  @Test
  void theTimetableSaysWhenEachPositionFirstLeft() {
    Fleet fleet = new Fleet(new Territory(ALL), FleetSlice.WHOLE, 4);
    Set<Position> seen = new HashSet<>();
    for (Sent sent : play(ALL, FleetSlice.WHOLE, 4)) {
      Position p = sent.position();
      if (seen.add(p)) {
        Load.Departure departure = fleet.departure(p.operator(), p.device(), p.seq(), 3_000);
        assertThat(departure.gateway()).isEqualTo(sent.gateway());
        assertThat(departure.dueMillis())
            .isBetween(sent.tickMillis() - TICK_MILLIS, sent.tickMillis() - 1);
      }
    }
    assertThat(fleet.departure("op0", "truck-7", 1, 3_000)).isNull();
  }

  @Test
  void linksLoseDelayAndRepeatTheStatedShares() {
    Scenario day = Scenario.of(Workload.DAY, 3, 0.0003, 600_000);
    Fleet fleet = new Fleet(new Territory(day), FleetSlice.WHOLE, 1);
    List<Sent> sent = play(day, FleetSlice.WHOLE, 1);
    Set<Position> distinct = new HashSet<>();
    long delayed =
        sent.stream()
            .filter(
                s ->
                    distinct.add(s.position())
                        && s.tickMillis() - s.position().timeMillis() > TICK_MILLIS)
            .count();
    long inGap =
        distinct.stream()
            .filter(p -> fleet.departure(p.operator(), p.device(), p.seq(), 3_000).inGap())
            .count();
    double taken = 1_200 * 120;

    assertThat(1 - distinct.size() / taken).isCloseTo(0.005, within(0.001));
    assertThat(delayed / taken).isCloseTo(0.01, within(0.0015));
    assertThat((sent.size() - distinct.size()) / taken).isCloseTo(0.01, within(0.0015));
    assertThat(inGap / taken)
        .as("all losses, and a third of the delays")
        .isCloseTo(0.008, within(0.0015));
  }

  @Test
  void theStormReplaysHalfAnHourInThreeOrders() {
    Territory world = new Territory(ALL);
    Map<String, List<Sent>> byDevice =
        play(ALL, FleetSlice.WHOLE, 4).stream()
            .collect(groupingBy(s -> s.position().operator() + s.position().device()));
    Set<RadioLink.Replay> orders = new HashSet<>();
    for (Vehicle device : world.devices().filter(Vehicle::buffering).toList()) {
      RadioLink link = new RadioLink(device);
      List<Long> seqs =
          byDevice.get(device.operator() + device.name()).stream()
              .map(s -> s.position().seq())
              .filter(seq -> seq > Vehicle.POSITIONS_BEFORE_OUTAGE)
              .toList();
      List<Long> backlog = seqs.stream().filter(seq -> seq <= link.lastBufferedSeq()).toList();
      orders.add(link.replay());

      assertThat(backlog.size()).isBetween(350, 360);
      assertThat(link.replay() == RadioLink.Replay.NEWEST_FIRST ? backlog.reversed() : backlog)
          .isSorted();
      if (link.replay() == RadioLink.Replay.OLDEST_FIRST) {
        assertThat(seqs).startsWith(backlog.toArray(Long[]::new));
      }
    }
    assertThat(orders).hasSize(3);
  }

  @Test
  void aRunCutShortSendsWhatAShorterRunWould() {
    Scenario spread =
        new Scenario(
            Workload.STORM,
            2,
            0.0001,
            "",
            new Scenario.Timing(300_000, 6_000, 200_000, 5_000),
            Scenario.Conditions.USUAL);
    List<Gateway> gateways = new Fleet(new Territory(spread), FleetSlice.WHOLE, 2).gateways();
    gateways.forEach(gateway -> gateway.endAt(100_000));

    assertThat(
            positions(play(gateways))
                .equals(positions(play(spread.endingAt(100_000), FleetSlice.WHOLE, 2))))
        .isTrue();
  }

  @Test
  void errorsHaveTheStatedSizeAndAreCorrelated() {
    Scenario port =
        Scenario.of(Workload.DAY, 5, 0.0001, 3_600_000)
            .under(new Scenario.Conditions(Sky.PORT, 1, 0, false));
    double squares = 0;
    double products = 0;
    int clean = 0;
    int wild = 0;
    for (Vehicle device : new Territory(port).devices().toList()) {
      SimulatedTracker tracker = new SimulatedTracker(device);
      double previous = 0;
      for (int seq = 1; seq <= 720; seq++) {
        tracker.advanceTo(seq);
        double error = (tracker.measuredX() - tracker.route().x()) / device.totalSigmaMeters();
        if (Math.abs(error) > 4) {
          wild++;
        } else {
          squares += error * error;
          products += error * previous;
          previous = error;
          clean++;
        }
      }
    }
    assertThat(Math.sqrt(squares / clean)).isCloseTo(1, within(0.05));
    assertThat(products / squares).isBetween(0.85, 0.96);
    assertThat((double) wild / clean).isBetween(0.002, 0.008);
  }

  @Test
  void vehiclesMoveLikeVehicles() {
    for (Vehicle device :
        new Territory(ALL).devices().filter(device -> !device.buffering()).toList()) {
      Route route = new Route(device);
      route.advanceTo(5_000);
      double fastest = 0;
      double worstMismatch = 0;
      for (long millis = 5_250; millis < 600_000; millis += 250) {
        double x = route.x();
        double y = route.y();
        double speed = route.speedMps();
        route.advanceTo(millis);
        fastest = Math.max(fastest, route.speedMps());
        worstMismatch =
            Math.max(
                worstMismatch,
                Math.hypot(route.x() - x, route.y() - y) * 4 - Math.max(speed, route.speedMps()));
      }
      assertThat(fastest).isBetween(0.0, device.parked() ? 0 : 25.0);
      assertThat(worstMismatch).as("moved further than its speed allows").isLessThan(0.5);
    }
  }

  private static int sum(List<District> districts, ToIntFunction<District.Census> what) {
    return districts.stream().map(District::census).mapToInt(what).sum();
  }

  private static Set<Position> positions(List<Sent> sent) {
    return new HashSet<>(sent.stream().map(Sent::position).toList());
  }

  @Test
  void eachQuirkOfTheRoughFleetShowsInWhatIsSent() {
    Scenario rough = Scenario.of(Workload.ROUGH, 2, 0.00004, 3_600_000);
    Territory world = new Territory(rough);
    Map<Quirk, Set<String>> symptoms = new EnumMap<>(Quirk.class);
    positions(play(rough, FleetSlice.WHOLE, 1)).stream()
        .collect(groupingBy(p -> Objects.requireNonNull(world.device(p.operator(), p.device()))))
        .forEach(
            (device, own) ->
                symptoms
                    .computeIfAbsent(device.quirk(), _ -> new TreeSet<>())
                    .addAll(symptoms(own)));

    assertThat(symptoms)
        .isEqualTo(
            Map.ofEntries(
                Map.entry(Quirk.NONE, Set.of()),
                Map.entry(Quirk.NO_COUNTER, Set.of("no seq")),
                Map.entry(Quirk.SLEEPS, Set.of("silences")),
                Map.entry(Quirk.SLEEPS_WITH_NO_COUNTER, Set.of("silences", "no seq")),
                Map.entry(Quirk.FORGETS_ITS_COUNT, Set.of("silences", "seq reused")),
                Map.entry(Quirk.COUNTS_IN_STEPS, Set.of("seq skips")),
                Map.entry(Quirk.COUNTS_HEARTBEATS, Set.of("seq skips")),
                Map.entry(Quirk.STUCK_COUNTER, Set.of("seq reused")),
                Map.entry(Quirk.CLOCK_STEPS, Set.of("ahead")),
                Map.entry(Quirk.CLOCK_STEPS_WITH_NO_COUNTER, Set.of("ahead", "no seq")),
                Map.entry(Quirk.FREEZES, Set.of("place repeats")),
                Map.entry(Quirk.RESENDS_AN_OLD_FIX, Set.of("place repeats")),
                Map.entry(Quirk.SPOOFED, Set.of("far away"))));
  }

  /// What one device's hour of positions shows.
  private static List<String> symptoms(List<Position> sent) {
    List<Position> own = sent.stream().distinct().toList();
    var seqs = own.stream().mapToLong(Position::seq).summaryStatistics();
    var lats = own.stream().mapToLong(Position::latE7).summaryStatistics();
    boolean counted = seqs.getMin() != Position.ABSENT;
    long places = own.stream().map(p -> List.of(p.latE7(), p.lonE7())).distinct().count();
    return Map.of(
            "no seq",
            !counted,
            "silences",
            own.size() < 600,
            "seq reused",
            counted && own.stream().map(Position::seq).distinct().count() < own.size(),
            "seq skips",
            seqs.getMax() > 720,
            "ahead",
            own.stream().anyMatch(p -> p.timeMillis() > 3_600_000),
            "place repeats",
            places < own.size() - 8,
            "far away",
            lats.getMax() - lats.getMin() > 5_000_000)
        .entrySet()
        .stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<Sent> play(Scenario scenario, FleetSlice slice, int gateways) {
    return play(new Fleet(new Territory(scenario), slice, gateways).gateways());
  }

  private static List<Sent> play(List<Gateway> gateways) {
    List<Sent> sent = new ArrayList<>();
    PositionWriter rows = new PositionWriter();
    for (long now = TICK_MILLIS; !gateways.stream().allMatch(Gateway::isDone); now += TICK_MILLIS) {
      for (int i = 0; i < gateways.size(); i++) {
        rows.clear();
        gateways.get(i).emit(now, 0, rows);
        for (PositionCursor row = rows.cursor(); row.next(); ) {
          sent.add(new Sent(row.toPosition(), i, now));
        }
      }
    }
    return sent;
  }
}
