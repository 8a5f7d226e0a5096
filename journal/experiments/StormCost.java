import dev.waypost.engine.Counter;
import dev.waypost.engine.Engine;
import dev.waypost.engine.Tick;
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
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/// What the storm's devices alone cost one engine: taking their backlogs in while waits stand still,
/// a checkpoint of what is then held, and judging that once the waits end.
///
/// `java -cp cli/target/waypost.jar journal/experiments/StormCost.java SCALE SEED PASSES`
class StormCost {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws Exception {
    var scenario =
        Scenario.of(Workload.STORM, Long.parseLong(args[1]), Double.parseDouble(args[0]), 40_000);
    var fleet = new Fleet(new World(scenario), Slice.WHOLE, 64);
    CatalogWriter zones = CatalogWriter.inMemory();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      var in = new ByteArrayInputStream(batch.next());
      zones.edit(START - 86_400_000, ZoneReader.readAll(in, ZoneOptions.DEFAULT, _ -> {}));
    }
    List<Gateway> gateways = fleet.gateways().stream().filter(Gateway::carriesStorm).toList();
    List<byte[]> ticks = new ArrayList<>();
    while (!gateways.stream().allMatch(Gateway::isDone)) {
      var rows = new PositionWriter();
      gateways.forEach(gateway -> gateway.emit((ticks.size() + 1) * 100L, START, rows));
      ticks.add(rows.toByteArray());
    }
    var clock = ManagementFactory.getThreadMXBean();
    long version = zones.catalog().version();
    for (int pass = 0; pass < Integer.parseInt(args[2]); pass++) {
      var engine = new Engine(zones.catalog());
      var out = new AlertWriter();
      long wall = START;
      long began = clock.getCurrentThreadCpuTime();
      for (byte[] rows : ticks) {
        wall += 100;
        long elapsed = wall - START < scenario.eventMillis() ? 100 : 0;
        engine.apply(Tick.of(wall, elapsed, version), rows, 0, rows.length, out);
        out.clear();
      }
      long taken = clock.getCurrentThreadCpuTime();
      long held = engine.count(Counter.HELD);
      var checkpoint = new ByteArrayOutputStream();
      engine.capture().writeTo(checkpoint);
      long saved = clock.getCurrentThreadCpuTime();
      for (int tick = 0; tick < 1_500; tick++) {
        engine.apply(Tick.of(wall += 100, 100, version), new byte[0], 0, 0, out);
        out.clear();
      }
      long judged = clock.getCurrentThreadCpuTime();
      long positions = engine.count(Counter.POSITIONS);
      System.out.printf(
          "%,d positions: in %d ns each; %,d held, %.1f B each, saved %d ns, judged %d ns; in all %d ns; %,d alerts%n",
          positions,
          (taken - began) / positions,
          held,
          (double) checkpoint.size() / held,
          (saved - taken) / held,
          (judged - saved) / held,
          (judged - saved + taken - began) / positions,
          engine.count(Counter.ALERTS));
    }
  }
}
