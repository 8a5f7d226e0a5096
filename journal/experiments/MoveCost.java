import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.*;
import dev.waypost.engine.slice.*;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.formats.zone.*;
import dev.waypost.geo.*;
import dev.waypost.geo.zone.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;

/// How long a shard stands while it moves to a compacted catalog. Nothing is dropped, so the same
/// catalog can stand in for the next, and every pass over the devices is still made.
///
///     java -Xmx4g -cp waypost.jar MoveCost.java SCALE PASSES
class MoveCost {
  static final long START = 1_800_000_000_000L;
  static boolean threads;

  static long now() {
    return threads ? System.nanoTime() : ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public static void main(String[] args) throws Exception {
    var fleet = new Fleet(new Territory(Scenario.of(Workload.DAY, 7001, Double.parseDouble(args[0]), 20_000)), FleetSlice.WHOLE, 64);
    CatalogWriter zones = UnsavedZones.create();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(batch.next()), ZoneOptions.DEFAULT, _ -> {}));
    }
    ZoneCatalog catalog = zones.catalog();
    Workers workers = (count, task) -> (threads ? IntStream.range(0, count).parallel() : IntStream.range(0, count)).forEach(task);
    CurrentEngine engine = SlicedEngine.of(new Engine(catalog), SlotRange.ALL, workers);
    var out = new AlertWriter();
    List<Gateway> gateways = fleet.gateways();
    for (int millis = 100; millis <= 20_000; millis += 100, out.clear()) {
      var rows = new PositionWriter();
      for (Gateway gateway : gateways) gateway.emit(millis, START, rows);
      engine.apply(Tick.of(START + millis, 100, catalog.version()), new PositionBatch().decode(rows.array(), 0, rows.size()), out);
      engine.takeOutcome();
    }
    var survivors = new Survivors(catalog.revisions(), new Horizon(1, catalog.version(), START - 1000, Long.MIN_VALUE));
    for (int pass = 0; pass < Integer.parseInt(args[1]); pass++) {
      threads = pass % 2 == 1;
      long began = now();
      engine.prepareMove(survivors, out);
      long prepared = now();
      engine = engine.moveTo(catalog, survivors);
      System.out.printf("%,d devices, %s: prepare %d ms, move %d ms%n", engine.count(Counter.DEVICES), threads ? "all cores" : "one thread", (prepared - began) / 1_000_000, (now() - prepared) / 1_000_000);
    }
  }
}
