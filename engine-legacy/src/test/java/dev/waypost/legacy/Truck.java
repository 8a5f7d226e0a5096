package dev.waypost.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import java.util.List;
import java.util.stream.IntStream;

/// One truck that takes a position every 5 seconds, and the engine that judges it.
final class Truck {
  private static final long START_MILLIS = 1_800_000_000_000L;
  static final double IN = 50;
  static final double OUT = 50.002;

  final CatalogWriter zones = CatalogWriter.inMemory();
  final AlertWriter log = new AlertWriter();
  ShardEngine engine;
  Allowance allowance = Allowance.UNMETERED;
  long nowMillis = START_MILLIS;
  long nextSeq = 1;

  Truck(Rules rules) {
    engine = new LegacyEngine(zones.catalog(), Spill.HEAP).under(rules);
  }

  void handOver() {
    engine = engine.under(Rules.CURRENT);
  }

  /// Positions that the truck takes and does not send.
  List<Position> take(double lat, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              seconds(5);
              return Position.of("acme", "truck", nextSeq++, nowMillis, lat, 10);
            })
        .toList();
  }

  void drive(double lat, int count) {
    IntStream.range(0, count).forEach(_ -> send(take(lat, 1)));
  }

  void send(List<Position> positions) {
    tick(0, positions);
  }

  void seconds(int count) {
    IntStream.range(0, count).forEach(_ -> tick(1_000, List.of()));
  }

  private void tick(long elapsedMillis, List<Position> positions) {
    nowMillis += elapsedMillis;
    PositionWriter rows = new PositionWriter();
    positions.forEach(rows::add);
    Tick tick = Tick.of(nowMillis, elapsedMillis, zones.catalog().version()).within(allowance);
    engine.apply(tick, new PositionBatch().decode(rows.array(), 0, rows.size()), log);
    assertThat(engine.takeOutcome().faults()).isEmpty();
  }

  void expect(String... alerts) {
    assertThat(log.cursor().drain().stream().map(alert -> alert.type() + " " + alert.seq()))
        .containsExactly(alerts);
  }
}
