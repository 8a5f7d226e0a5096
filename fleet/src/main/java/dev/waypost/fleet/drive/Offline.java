package dev.waypost.fleet.drive;

import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.sim.Load;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/// A load held in memory for one engine, with no cluster: what a calm run gives, at full speed.
/// Edits are dated, and all known beforehand.
public final class Offline {
  private static final int TICK_MILLIS = 50;

  private final CatalogWriter zones = UnsavedZones.create();
  private final List<byte[]> ticks = new ArrayList<>();

  /// Kept from pass to pass, as a shard keeps its own.
  private final AlertWriter out = new AlertWriter();

  private final long startMillis;
  private long positions;

  public Offline(Load load, long startMillis) throws IOException {
    this.startMillis = startMillis;
    try (Stream<byte[]> batches = load.zones()) {
      for (var batch = batches.iterator(); batch.hasNext(); ) {
        save(batch.next());
      }
    }
    var edits = new ByteArrayOutputStream();
    load.edits(startMillis).forEach(edit -> edits.writeBytes(edit.feature()));
    if (edits.size() > 0) {
      save(edits.toByteArray());
    }
    List<Gateway> gateways = load.gateways();

    for (PositionWriter rows = new PositionWriter();
        !gateways.stream().allMatch(Gateway::isDone);
        rows.clear()) {
      gateways.forEach(
          gateway -> gateway.emit((ticks.size() + 1L) * TICK_MILLIS, startMillis, rows));
      ticks.add(rows.toByteArray());
      positions += rows.rows();
    }
  }

  public long positions() {
    return positions;
  }

  /// Runs a fresh engine over it all, shows `alerts` each tick's, and returns how many there were.
  public long judge(Consumer<AlertWriter> alerts) {
    return judge(newEngine(), alerts);
  }

  public Engine newEngine() {
    return new Engine(zones.catalog());
  }

  /// The same with a [#newEngine] that the caller keeps.
  public long judge(Engine engine, Consumer<AlertWriter> alerts) {
    return judge(engine, _ -> Rules.CURRENT, 0, alerts);
  }

  /// The same with the rules that each moment of the run has, and with no wait for a backlog
  /// running for the first `pausedMillis`, as when a cluster holds backlog up.
  public long judge(LongFunction<Rules> rulesAt, long pausedMillis, Consumer<AlertWriter> alerts) {
    return judge(new LegacyEngine(zones.catalog(), Spill.HEAP), rulesAt, pausedMillis, alerts);
  }

  private long judge(
      ShardEngine first,
      LongFunction<Rules> rulesAt,
      long pausedMillis,
      Consumer<AlertWriter> alerts) {
    ShardEngine engine = first;
    PositionBatch batch = new PositionBatch();
    long version = zones.catalog().version();
    long count = 0;
    for (int i = 0; i <= ticks.size(); i++) {
      if (i < ticks.size()) {
        byte[] rows = ticks.get(i);
        long atMillis = (long) i * TICK_MILLIS;
        var tick =
            new Tick(
                startMillis + atMillis + TICK_MILLIS,
                TICK_MILLIS,
                version,
                Map.of(),
                atMillis < pausedMillis ? Set.of(Tick.EVERYONE) : Set.of(),
                Tick.Portion.UNMETERED);
        engine = engine.under(rulesAt.apply(atMillis));
        engine.apply(tick, batch.decode(rows, 0, rows.length), out);
      } else {
        engine.finish(out);
      }
      count += out.alerts();
      alerts.accept(out);
      engine.takeOutcome().orThrowFault(); // Only now, so that the caller could look at it.
      out.clear();
    }
    return count;
  }

  private void save(byte[] features) throws IOException {
    zones.edit(
        startMillis - 1,
        ZoneReader.readAll(new ByteArrayInputStream(features), ZoneOptions.DEFAULT, _ -> {}));
  }
}
