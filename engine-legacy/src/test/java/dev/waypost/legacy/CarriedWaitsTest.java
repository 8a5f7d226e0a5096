package dev.waypost.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A truck whose positions are held, awaited or queued when the current engine takes over. It takes
/// one every 5 seconds, and the zone is strict, so that only their order is in question.
class CarriedWaitsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final double IN = 50;
  private static final double OUT = 50.002;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final AlertWriter log = new AlertWriter();
  private ShardEngine engine = new LegacyEngine(zones.catalog(), Spill.HEAP).under(Rules.V3);
  private Allowance allowance = Allowance.UNMETERED;
  private long nowMillis = START_MILLIS;
  private long nextSeq = 1;

  CarriedWaitsTest() {
    zones.configure(new OperatorSettings("acme", true));
    zones.edit(0, List.of(Zone.of("acme", "A", Shape.circle(10, IN, 100))));
    drive(OUT, 10);
  }

  @Test
  void theWaitForAnOutagesBacklogIsNotCutShort() {
    List<Position> backlog = take(IN, 20);
    drive(OUT, 1);
    seconds(20);
    handOver();
    seconds(35);
    send(backlog);

    expect("ENTER 11", "EXIT 31");
  }

  @Test
  void norIsTheWaitForOnePosition() {
    List<Position> overtaken = take(IN, 1);
    drive(OUT, 1);
    handOver();
    seconds(1);
    send(overtaken);

    expect("ENTER 11", "EXIT 12");
  }

  @Test
  void heldPositionsAreJudgedOnceTheWaitEnds() {
    var _ = take(OUT, 20);
    drive(IN, 2);
    drive(OUT, 1);
    handOver();
    seconds(1);
    expect();
    seconds(60);

    expect("ENTER 31", "EXIT 33");
  }

  @Test
  void halfABacklogComesToEachEngine() {
    List<Position> first = take(IN, 10);
    List<Position> second = take(OUT, 10);
    drive(IN, 1);
    send(second);
    handOver();
    send(first);

    expect("ENTER 11", "EXIT 21", "ENTER 31");
  }

  @Test
  void aBacklogWhoseWaitHadEndedStillGivesItsVisit() {
    List<Position> first = take(IN, 10);
    List<Position> second = take(OUT, 10);
    drive(OUT, 20);
    send(first);
    handOver();
    send(second);
    drive(OUT, 30);

    expect("ENTER 11", "EXIT 21");
  }

  @Test
  void aRestartThatWasStillInDoubtLosesNoPosition() {
    drive(OUT, 500);
    nextSeq = 1;
    drive(IN, 1);
    handOver();
    drive(OUT, 30);

    expect("ENTER 1", "EXIT 2");
  }

  @Test
  void queuedPositionsAreJudged() {
    allowance = new Allowance(1, Map.of("acme", 1_000), Set.of());
    drive(OUT, 2);
    drive(IN, 2);
    drive(OUT, 1);
    expect();
    handOver();
    allowance = Allowance.UNMETERED;
    seconds(1);

    expect("ENTER 13", "EXIT 15");
  }

  @Test
  void whatWasJudgedIsNotJudgedAgainEvenForARetiredDevice() {
    List<Position> sent = take(IN, 3);
    send(sent);
    engine.retire("acme", "truck");
    seconds(1);
    expect("ENTER 11", "EXIT 13");
    handOver();
    send(sent);
    seconds(100);

    expect("ENTER 11", "EXIT 13");
    assertThat(engine.queries().has("acme", "truck")).isFalse();
  }

  private void handOver() {
    engine = engine.under(Rules.CURRENT);
  }

  /// Positions that the truck takes and does not send.
  private List<Position> take(double lat, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              seconds(5);
              return Position.of("acme", "truck", nextSeq++, nowMillis, lat, 10);
            })
        .toList();
  }

  private void drive(double lat, int count) {
    IntStream.range(0, count).forEach(_ -> send(take(lat, 1)));
  }

  private void send(List<Position> positions) {
    tick(0, positions);
  }

  private void seconds(int count) {
    IntStream.range(0, count).forEach(_ -> tick(1_000, List.of()));
  }

  private void tick(long elapsedMillis, List<Position> positions) {
    nowMillis += elapsedMillis;
    PositionWriter rows = new PositionWriter();
    positions.forEach(rows::add);
    Tick tick = Tick.of(nowMillis, elapsedMillis, zones.catalog().version()).within(allowance);
    engine.apply(tick, new PositionBatch().decode(rows.array(), 0, rows.size()), log);
    assertThat(engine.takeFaults()).isEmpty();
  }

  private void expect(String... alerts) {
    assertThat(log.cursor().drain().stream().map(alert -> alert.type() + " " + alert.seq()))
        .containsExactly(alerts);
  }
}
