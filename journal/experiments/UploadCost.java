import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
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
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;

/// What the storm's devices alone cost one engine, if their backlogs drain in so many seconds. With
/// 0 seconds it takes the other devices instead. The checksums show whether a change is exact.
///
/// `java -cp cli/target/waypost.jar journal/experiments/UploadCost.java SCALE SEED PASSES SECONDS`
class UploadCost {
  static final long START = 1_800_000_000_000L;

  record Entry(byte[] rows, boolean behind) {}

  public static void main(String[] args) throws Exception {
    int seconds = Integer.parseInt(args[3]);
    long seed = Long.parseLong(args[1]);
    var scenario = Scenario.of(Workload.STORM, seed, Double.parseDouble(args[0]), 120_000);
    var fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, 64);
    CatalogWriter zones = CatalogWriter.inMemory();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      var in = new ByteArrayInputStream(batch.next());
      zones.edit(START - 86_400_000, ZoneReader.readAll(in, ZoneOptions.DEFAULT, _ -> {}));
    }
    var gateways = fleet.gateways().stream().filter(g -> g.carriesStorm() == seconds > 0).toList();
    List<Entry> entries = new ArrayList<>();
    for (long sent = 0; !gateways.stream().allMatch(Gateway::isDone); ) {
      long now = (entries.size() + 1) * 100L;
      long since = sent - scenario.eventMillis();
      sent = Math.min(now, sent + (seconds > 0 && since >= 0 && since < 10_000 ? 1000 / seconds : 1500));
      var rows = new PositionWriter();
      for (Gateway gateway : gateways) {
        gateway.emit(sent, START, rows);
      }
      entries.add(new Entry(rows.toByteArray(), sent < now));
    }
    for (int pass = 0; pass < Integer.parseInt(args[2]); pass++) {
      run(zones, entries);
    }
  }

  static void run(CatalogWriter zones, List<Entry> entries) throws Exception {
    var clock = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    var engine = new Engine(zones.catalog());
    engine.recalls().expect(); // Since 0.4.0
    var out = new AlertWriter();
    var alerts = new CRC32();
    var state = new CRC32();
    long nanos = 0, bytes = 0, reviews = 0, lookUps = 0, held = 0, saved = 0, slowest = 0;
    for (int i = 0; i < entries.size() + 700; i++) {
      Entry entry = i < entries.size() ? entries.get(i) : new Entry(new byte[0], false);
      var tick =
          new Tick(
              START + 100L * (i + 1),
              100,
              zones.catalog().version(),
              Map.of(),
              entry.behind ? Set.of(Tick.EVERYONE) : Set.of(),
              new Tick.Portion(entry.behind ? entry.rows.length : 0, Long.MAX_VALUE));
      bytes -= clock.getCurrentThreadAllocatedBytes();
      long began = clock.getCurrentThreadCpuTime();
      engine.apply(tick, entry.rows, 0, entry.rows.length, out);
      long took = clock.getCurrentThreadCpuTime() - began;
      nanos += took;
      slowest = Math.max(slowest, took);
      bytes += clock.getCurrentThreadAllocatedBytes();
      alerts.update(out.array(), 0, out.size());
      out.clear();
      reviews += engine.takeLate().size() + engine.takeDoubtedClocks().size(); // Since 0.4.0
      lookUps += engine.recalls().askers(1000).size(); // Since 0.4.0
      engine.takeMended(); // Since 0.4.0
      engine.takeCloseCalls(); // Since 0.4.0
      if (i % 200 == 0) {
        var checkpoint = new ByteArrayOutputStream();
        engine.capture().writeTo(checkpoint);
        state.update(checkpoint.toByteArray());
        held = Math.max(held, engine.count(Counter.HELD));
        saved = Math.max(saved, checkpoint.size());
      }
    }
    long positions = engine.count(Counter.POSITIONS);
    System.out.printf(
        "%,d positions: %d ns, %d B each; slowest tick %d ms; %,d held in %,d B; %d reviews, %d look-ups; %,d alerts %x, state %x%n",
        positions, nanos / positions, bytes / positions, slowest / 1_000_000, held, saved, reviews,
        lookUps, engine.count(Counter.ALERTS), alerts.getValue(), state.getValue());
  }
}
