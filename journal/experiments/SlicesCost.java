import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.*;
import dev.waypost.engine.slice.*;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.formats.zone.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;

/// One shard of a fleet, judged by one engine and by slices in turns, an entry each.
///
///     java -Xmx8g -cp waypost.jar SlicesCost.java WORKLOAD SCALE SHARDS SECONDS ENTRY_MILLIS [nozones] [threads]
///
/// With `nozones` the catalog is empty, which leaves the cost of operators bare. With `threads` the
/// slices use the common pool, and times are by the wall clock.
class SlicesCost {
  static final long START = 1_800_000_000_000L;
  static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static boolean threads;
  static long sink;

  static long now() {
    return threads ? System.nanoTime() : THREAD.getCurrentThreadCpuTime();
  }

  public static void main(String[] args) throws Exception {
    int seconds = Integer.parseInt(args[3]), step = Integer.parseInt(args[4]);
    threads = List.of(args).contains("threads");
    var territory = new Territory(Scenario.of(Workload.valueOf(args[0]), 7001, Double.parseDouble(args[1]), seconds * 1000L));
    var shard = new FleetSlice(0, Integer.parseInt(args[2]), true);
    CatalogWriter zones = UnsavedZones.create();
    if (!List.of(args).contains("nozones")) {
      for (var batch = new Fleet(territory, FleetSlice.WHOLE, 1).zones().iterator(); batch.hasNext(); ) {
        zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(batch.next()), ZoneOptions.DEFAULT, _ -> {}));
      }
    }
    List<Gateway> gateways = new Fleet(territory, shard, 64).gateways();
    Workers workers = threads ? (count, task) -> IntStream.range(0, count).parallel().forEach(task) : Workers.ALONE;
    ZoneCatalog catalog = zones.catalog();
    ShardEngine[] engines = {new Engine(catalog), SlicedEngine.of(new Engine(catalog), shard.slots(), workers)};
    long[] nanos = new long[2], bytes = new long[2], alerts = new long[2], other = new long[4 << 20];
    long positions = 0;
    var out = new AlertWriter();
    var batch = new PositionBatch();
    var rows = new PositionWriter();
    for (int millis = step; millis <= seconds * 1000; millis += step) {
      rows.clear();
      for (Gateway gateway : gateways) gateway.emit(millis, START, rows);
      positions += rows.rows();
      for (int turn = 0; turn < 2; turn++) {
        int i = (turn + millis / step) % 2;
        for (int at = 0; at < other.length; at += 8) sink += other[at]; // Other shards have had the cache.
        batch.decode(rows.array(), 0, rows.size());
        long began = now(), allocated = THREAD.getCurrentThreadAllocatedBytes();
        engines[i].apply(Tick.of(START + millis, step, catalog.version()), batch, out);
        engines[i].takeOutcome().orThrowFault();
        sink += engines[i].digest() + engines[i].millisUntilDue();
        for (Counter counter : Counter.values()) sink += engines[i].count(counter);
        nanos[i] += now() - began;
        bytes[i] += THREAD.getCurrentThreadAllocatedBytes() - allocated;
        alerts[i] += out.alerts();
        out.clear();
      }
      if (millis % 10_000 == 0) {
        System.out.printf("%3d s, %,d positions: one %d ns, %d B; slices %d ns, %d B; ratio %.3f; alerts %d and %d%n", millis / 1000, positions,
            nanos[0] / positions, bytes[0] / positions, nanos[1] / positions, bytes[1] / positions, (double) nanos[1] / nanos[0], alerts[0], alerts[1]);
        positions = nanos[0] = nanos[1] = bytes[0] = bytes[1] = 0;
      }
    }
    var sliced = (SlicedEngine) engines[1];
    System.out.printf("%,d devices, %,d operators, and %,d in the %d slices together%n", sliced.count(Counter.DEVICES), sliced.queries().operators().size(),
        sliced.slices().stream().mapToInt(each -> each.queries().operators().size()).sum(), sliced.slices().size());
    for (int pass = 0; pass < 6; pass++) {
      ShardEngine engine = engines[pass % 2];
      long began = now();
      var captured = engine.capture();
      long capture = now() - began;
      var saved = new ByteArrayOutputStream(128 << 20);
      captured.writeTo(saved);
      var in = new ByteArrayInputStream(saved.toByteArray());
      began = now();
      var loaded = pass % 2 == 0 ? Engine.restore(catalog, Spill.HEAP, in, shard.slots()) : SlicedEngine.restore(catalog, Spill.HEAP, in, shard.slots(), workers);
      System.out.printf("%s: capture %d ms, %.1f MB, load %d ms", pass % 2 == 0 ? "one" : "slices", capture / 1_000_000, saved.size() / 1e6, (now() - began) / 1_000_000);
      if (loaded instanceof SlicedEngine half) {
        began = now();
        half.splitAt(shard.slots().split(2).getLast().from(), _ -> {});
        System.out.printf(", split %.1f ms", (now() - began) / 1e6);
        long longest = 0;
        for (int tick = 0; tick < 100; tick++) {
          began = now();
          half.apply(Tick.of(START + seconds * 1000L, 0, catalog.version()), new PositionBatch(), out);
          longest = Math.max(longest, now() - began);
        }
        System.out.printf(", longest halving %d ms", longest / 1_000_000);
      }
      System.out.println();
    }
  }
}
