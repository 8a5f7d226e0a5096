package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.timeOf;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.engine.Trip.Place;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.engine.query.Queries;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Guess;
import dev.waypost.model.LateStretch;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Many devices at once: questions about them, bounded work, and what guards the replicas.
class FleetTest {
  private final Trip trip = Trip.nearA();

  private static List<Position> fleet(String operator, int from, int to, Place place, long seq) {
    return IntStream.range(from, to)
        .mapToObj(i -> Position.of(operator, "d" + i, seq, timeOf(seq), place.lat(), place.lon()))
        .toList();
  }

  private static DeviceScan.Range range(String operator, Long afterHash) {
    return new DeviceScan.Range(operator, SlotRange.ALL, afterHash);
  }

  private static List<String> found(DeviceScan scan) {
    List<DeviceScan.Found> found = null;
    while (found == null) {
      found = scan.advance();
    }
    return found.stream().map(DeviceScan.Found::device).toList();
  }

  private Engine restore(byte[] state, CatalogWriter zones) throws IOException {
    return Engine.restore(
        zones.catalog(), Spill.HEAP, new ByteArrayInputStream(state), SlotRange.ALL);
  }

  @Test
  void whoIsInAZoneComesInPagesAndOnlyForTheOperator() {
    trip.send(fleet(OPERATOR, 0, 2_500, IN, 1)).send(fleet(OPERATOR, 2_500, 3_000, OUT, 1));
    trip.send(fleet("other", 0, 100, IN, 1));
    Queries queries = trip.engine.queries();
    List<OpenEpisode> all = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      Long after = page == 0 ? null : all.getLast().deviceHash();
      for (String device : found(queries.scanInside(range(OPERATOR, after), "A", 999))) {
        all.addAll(queries.openEpisodes(OPERATOR, device, "A"));
      }
    }
    assertThat(all.stream().map(OpenEpisode::episode).sorted().toList())
        .hasSize(2_500)
        .isEqualTo(trip.alerts().stream().map(Alert::episode).sorted().toList());
    assertThat(queries.openEpisodes(OPERATOR, "d7", null)).hasSize(1);
    assertThat(found(queries.scanInside(range(OPERATOR, null), "B", 10))).isEmpty();
    assertThat(found(queries.scanInside(range("other", null), null, 10))).isEmpty();
    assertThat(queries.device("nobody", "d7")).isEmpty();
  }

  @Test
  void devicesAreFoundInAnyOfSomeBoxes() {
    trip.send(fleet(OPERATOR, 0, 3, new Place(-179.5, 10), 1)).send(fleet(OPERATOR, 3, 9, IN, 1));
    Queries queries = trip.engine.queries();
    Bounds west = new Bounds(-1_800_000_000, 0, -1_790_000_000, 900_000_000);
    Bounds europe = new Bounds(0, 0, 200_000_000, 900_000_000);
    assertThat(found(queries.scanBoxes(range(OPERATOR, null), List.of(west), 10)))
        .containsExactlyInAnyOrder("d0", "d1", "d2");
    assertThat(found(queries.scanBoxes(range(OPERATOR, null), List.of(west, europe), 7)))
        .hasSize(7);
  }

  /// Unchanged episodes are packed by a second snapshot and by a restore.
  @Test
  void aTruckInManyZonesLingersAndLeavesThemAfterSnapshots() throws IOException {
    trip.edit(
        IntStream.range(0, 40)
            .mapToObj(
                i ->
                    Trip.zone("z" + i, Trip.A)
                        .withRules(ZoneRules.DEFAULT.withLingerMillis(i * 5_000L + 40_000)))
            .toArray(Zone[]::new));
    trip.stay(IN, 6);
    byte[] state = Replica.bytes(trip.engine.capture());
    assertThat(Replica.bytes(trip.engine.capture())).isEqualTo(state);
    assertThat(restore(state, trip.zones).queries().openEpisodes(OPERATOR, Trip.TRUCK, null))
        .hasSize(41);

    trip.stay(IN, 6).stay(OUT, 6);

    assertThat(trip.alerts().stream().collect(groupingBy(Alert::type, counting())))
        .isEqualTo(Map.of(Alert.Type.ENTER, 41L, Alert.Type.LINGER, 4L, Alert.Type.EXIT, 41L));
  }

  @Test
  void aSweepGoesInSlicesAndSurvivesARestore() throws IOException {
    long edit = trip.send(fleet(OPERATOR, 0, 20_000, IN, 1)).edit(Trip.zone("A", Trip.ELSEWHERE));
    trip.pass(Duration.ofMillis(9_990)).pass(Duration.ofMillis(10));
    EditStatus midway = Trip.status(trip.engine, OPERATOR, edit);
    assertThat(midway.reclassified()).isBetween(1L, 10_000L);
    assertThat(midway.reclassified() + midway.awaited()).isEqualTo(20_000);

    Engine restored = restore(Replica.bytes(trip.engine.capture()), trip.zones);
    assertThat(restored.millisUntilDue()).isZero();
    AlertWriter rest = new AlertWriter();
    restored.apply(Tick.of(trip.wallMillis + 2_000, 2_000, edit), new byte[0], 0, 0, rest);
    assertThat((long) rest.alerts()).isEqualTo(midway.awaited());
    assertThat(Trip.status(restored, null, edit)).isEqualTo(new EditStatus(20_000, 0));
    assertThat(restored.digest()).isEqualTo(trip.seconds(2).engine.digest());
  }

  @Test
  void aLongBacklogIsSpilledAndSurvivesARestore() throws IOException {
    List<Position> backlog = trip.stay(OUT, 6).record(OUT, 5);
    backlog.addAll(Trip.join(trip.record(IN, 500), trip.record(OUT, 500)));
    byte[] state = Replica.bytes(trip.send(backlog.reversed().subList(0, 1_004)).engine.capture());
    List<byte[]> spilled = new ArrayList<>();
    Spill spill =
        block -> {
          spilled.add(block);
          return Spill.HEAP.keep(block);
        };
    Engine restored =
        Engine.restore(trip.zones.catalog(), spill, new ByteArrayInputStream(state), SlotRange.ALL);
    assertThat(restored.count(Counter.HELD)).isEqualTo(1_004);
    assertThat(spilled).hasSize(15);

    PositionWriter rows = new PositionWriter().add(backlog.getFirst());
    AlertWriter out = new AlertWriter();
    restored.apply(Tick.of(trip.wallMillis, 0, 1), rows.array(), 0, rows.size(), out);
    assertThat(out.cursor().drain().stream().map(Trip::line))
        .containsExactly("enter A 12", "exit A 512");
  }

  @Test
  void theDigestShowsADifferenceInStateThatHasRaisedNoAlert() {
    Trip other = Trip.nearA().stay(OUT.east(1), 1);
    assertThat(trip.stay(OUT, 1).expect().engine.digest()).isNotEqualTo(other.engine.digest());
  }

  @Test
  void aStateThatIsCutShortOrOfAnotherFormatIsRefused() {
    byte[] state = Replica.bytes(trip.stay(IN, 6).engine.capture());
    assertThatThrownBy(() -> restore(Arrays.copyOf(state, state.length - 20), trip.zones))
        .isInstanceOf(MalformedException.class);
    state[0]++;
    assertThatThrownBy(() -> restore(state, trip.zones)).hasMessageContaining("format");
  }

  /// The zone is not where the engine saw it, so the device seems to leave one that it never
  /// entered.
  @Test
  void afterAFaultHeldPositionsAreStillJudgedAndOpenEpisodesClose() throws IOException {
    trip.strict().stay(IN, 1);
    CatalogWriter wrong = CatalogWriter.inMemory();
    wrong.edit(0, List.of(Trip.zone("A", Trip.A), Trip.zone("B", Trip.A)));
    wrong.configure(new OperatorSettings(OPERATOR, true));
    Engine engine = restore(Replica.bytes(trip.engine.capture()), wrong);
    trip.record(IN, 1);
    PositionWriter rows = new PositionWriter();
    Trip.join(trip.record(OUT, 2), trip.record(IN, 1)).forEach(rows::add);
    AlertWriter out = new AlertWriter();
    engine.apply(Tick.of(trip.wallMillis, 0, 2), rows.array(), 0, rows.size(), out);
    engine.apply(Tick.of(trip.wallMillis + 5_000, 5_000, 2), new byte[0], 0, 0, out);
    assertThat(engine.outcome().faults()).hasSize(1);
    assertThat(out.cursor().drain())
        .extracting(Trip::line)
        .containsExactly("exit A 4", "enter A 5", "enter B 5");
  }

  /// Zones that do not match the state stand in for a bug.
  @Test
  void aDeviceThatCannotBeJudgedStartsAfreshAndTheRestGoOn() throws IOException {
    byte[] state = Replica.bytes(trip.send(fleet(OPERATOR, 0, 1, OUT, 1)).engine.capture());
    CatalogWriter wrong = CatalogWriter.inMemory();
    wrong.edit(0, List.of(Trip.zone("A", Shape.circle(OUT.lon(), OUT.lat(), 50))));
    Engine engine = restore(state, wrong);
    PositionWriter rows = new PositionWriter();
    Trip.join(
            fleet(OPERATOR, 0, 1, IN, 2),
            fleet(OPERATOR, 0, 1, OUT, 3),
            fleet(OPERATOR, 1, 2, OUT, 1))
        .forEach(rows::add);
    AlertWriter out = new AlertWriter();
    engine.apply(Tick.of(trip.wallMillis, 0, 1), rows.array(), 0, rows.size(), out);
    assertThat(out.cursor().drain()).extracting(Alert::device).containsExactly("d0", "d1");
    assertThat(engine.outcome().faults()).singleElement().asString().contains("d0", "afresh");
    Position skipped = fleet(OPERATOR, 0, 1, IN, 2).getFirst();
    assertThat(engine.outcome().guesses())
        .singleElement()
        .returns(Guess.Cause.FAILED, Guess::cause)
        .returns("d0", guess -> DeviceKey.device(guess.key(), 0))
        .returns(skipped.timeMillis(), Guess::toMillis);
    assertThat(engine.outcome().late())
        .singleElement()
        .returns(skipped.timeMillis(), LateStretch::toMillis);
    assertThat(engine.queries().device(OPERATOR, "d0").orElseThrow().waits()).isEmpty();
  }
}
