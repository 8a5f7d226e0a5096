import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Which alerts of devices that have no backlog come later because others' backlog is held up. Two
/// engines take the live gateways of `all`, and one is told of a storm that lasts 150 s.
///
/// `java -cp cli/target/waypost.jar journal/experiments/StormBystanders.java SCALE TRANSIT_MILLIS`
class StormBystanders {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws Exception {
    var scenario = Scenario.of(Workload.ALL, 1, Double.parseDouble(args[0]), 120_000);
    long transit = Long.parseLong(args[1]);
    var fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, 64);
    CatalogWriter zones = CatalogWriter.inMemory();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      edit(zones, START - 86_400_000, batch.next());
    }
    var gateways = fleet.gateways().stream().filter(g -> !g.carriesStorm()).toList();
    var calm = new Engine(zones.catalog());
    var stormy = new Engine(zones.catalog());
    Map<Object, Long> calmMillis = new HashMap<>();
    Map<String, Integer> delayed = new TreeMap<>();
    for (long now = 100; now < scenario.eventMillis() + 250_000; now += 100) {
      long since = now - scenario.eventMillis();
      if (since >= 0 && since < 100) {
        edit(zones, START + now, fleet.edits(null).getFirst().feature());
      }
      var rows = new PositionWriter();
      for (var gateway : gateways) {
        gateway.emit(now - transit, START, rows);
      }
      for (Engine engine : new Engine[] {calm, stormy}) {
        boolean held = engine == stormy && since > 2_000 && since < 150_000;
        Set<String> refused = held ? Set.of(Tick.EVERYONE) : Set.of();
        long version = zones.catalog().version();
        var tick = new Tick(START + now, 100, version, Map.of(), refused, Tick.Portion.UNMETERED);
        var out = new AlertWriter();
        engine.apply(tick, rows.array(), 0, rows.size(), out);
        for (Alert alert : out.cursor().drain()) {
          if (engine == calm) {
            calmMillis.put(alert.id(), now);
          } else if (now - calmMillis.getOrDefault(alert.id(), 0L) > 5_000) {
            String kind =
                (calmMillis.containsKey(alert.id()) ? "" : "other ")
                    + (alert.has(Alert.LATE) ? "late " : "")
                    + (alert.has(Alert.PRESUMED) ? "presumed " : "")
                    + (alert.has(Alert.ZONE_EDIT) ? "zone_edit " : "")
                    + alert.type().label();
            delayed.merge(kind, 1, Integer::sum);
          }
        }
      }
    }
    System.out.printf("Of %,d alerts, over 5 s later: %s%n", calmMillis.size(), delayed);
  }

  static void edit(CatalogWriter zones, long millis, byte[] features) throws Exception {
    var in = new ByteArrayInputStream(features);
    zones.edit(millis, ZoneReader.readAll(in, ZoneOptions.DEFAULT, _ -> {}));
  }
}
