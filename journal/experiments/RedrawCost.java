import com.sun.management.OperatingSystemMXBean;
import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.sim.Slice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import dev.waypost.fleet.world.World;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/// What each 5 s round of positions costs one engine, before and after a redraw at 80 s. In the
/// first pass the edit meets code that has never seen one.
///
/// `java -cp cli/target/waypost.jar journal/experiments/RedrawCost.java SCALE SEED PASSES`
class RedrawCost {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws Exception {
    var scenario =
        Scenario.of(Workload.REDRAW, Long.parseLong(args[1]), Double.parseDouble(args[0]), 160_000);
    var fleet = new Fleet(new World(scenario), Slice.WHOLE, 64);
    CatalogWriter zones = UnsavedZones.create();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      save(zones, START - 86_400_000, batch.next());
    }
    long before = zones.catalog().version();
    List<Gateway> gateways = fleet.gateways();
    List<byte[]> ticks = new ArrayList<>();
    while (ticks.size() < 1_000) {
      var rows = new PositionWriter();
      gateways.forEach(gateway -> gateway.emit((ticks.size() + 1) * 100L, START, rows));
      ticks.add(rows.toByteArray());
    }
    var thread = ManagementFactory.getThreadMXBean();
    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int pass = 0; pass < Integer.parseInt(args[2]); pass++) {
      var engine = new Engine(zones.catalog());
      var out = new AlertWriter();
      for (int first = 0; first < ticks.size(); first += 50) {
        if (first == 800 && pass == 0) {
          save(zones, START + 80_000, fleet.edits(null).getFirst().feature());
        }
        long own = thread.getCurrentThreadCpuTime();
        long all = process.getProcessCpuTime();
        for (int i = first; i < first + 50; i++) {
          Tick tick = Tick.of(START + (i + 1) * 100L, 100, i < 800 ? before : before + 1);
          engine.apply(tick, ticks.get(i), 0, ticks.get(i).length, out);
          out.clear();
        }
        if (first >= 700) {
          System.out.printf(
              "%d s: %d ms (%d with the compiler)  ",
              first / 10,
              (thread.getCurrentThreadCpuTime() - own) / 1_000_000,
              (process.getProcessCpuTime() - all) / 1_000_000);
        }
      }
      System.out.println();
    }
  }

  static void save(CatalogWriter zones, long timeMillis, byte[] features) throws Exception {
    var in = new ByteArrayInputStream(features);
    zones.edit(timeMillis, ZoneReader.readAll(in, ZoneOptions.DEFAULT, _ -> {}));
  }
}
