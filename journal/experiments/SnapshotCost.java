import dev.waypost.engine.*;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.*;

/// What it costs to audit, capture, write and load one engine, in ns of its thread for each device.
///
///     java -Xmx5g -XX:+UseTransparentHugePages -Dshards=48 -Dseconds=100 -cp waypost.jar SnapshotCost.java
///
/// With `-Dshards=12` the engine is a shard of scale 1. `-Dworkload=ROUGH` has more extras.
public class SnapshotCost {
  static final long START = 1_767_225_600_000L;
  static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    int seconds = Integer.getInteger("seconds", 100), every = Integer.getInteger("every", 10);
    var scenario = Scenario.of(Workload.valueOf(System.getProperty("workload", "DAY")), 7, 1.0 / Integer.getInteger("shards", 12), seconds * 1000);
    var offline = new Offline(new Fleet(new Territory(scenario), FleetSlice.WHOLE, 8), START);
    var ticks = (List<byte[]>) field(offline, "ticks");
    ZoneCatalog zones = ((CatalogWriter) field(offline, "zones")).catalog();
    List<Method> drains = Arrays.stream(Engine.class.getMethods()).filter(m -> m.getName().startsWith("take")).toList();
    var engine = new Engine(zones);
    var alerts = new AlertWriter();
    var out = new ByteArrayOutputStream(96 << 20);
    for (int second = 0; second < seconds; second += every) {
      long t = cpu(), allocated = THREAD.getCurrentThreadAllocatedBytes();
      for (int i = 20 * second; i < 20 * (second + every); i++, alerts.clear()) {
        engine.apply(Tick.of(START + (i + 1L) * 50, 50, zones.version()), ticks.get(i), 0, ticks.get(i).length, alerts);
        for (Method drain : drains) drain.invoke(engine);
      }
      double positions = offline.positions() * (double) every / seconds, devices = engine.count(dev.waypost.engine.tick.Counter.DEVICES);
      allocated = THREAD.getCurrentThreadAllocatedBytes() - allocated;
      out.reset();
      long t0 = cpu();
      Object audited = Engine.class.getMethod("audit").invoke(engine);
      if (audited == null) engine.capture();
      long t1 = cpu();
      var snapshot = engine.capture();
      long t2 = cpu();
      snapshot.writeTo(out);
      long t3 = cpu();
      var in = new ByteArrayInputStream(out.toByteArray());
      long t4 = cpu();
      Engine loaded = Engine.restore(zones, Spill.HEAP, in, SlotRange.ALL);
      long t5 = cpu();
      double moved = System.getProperty("moves") == null ? 0 : move(loaded, (CatalogWriter) field(offline, "zones")) / devices;
      System.out.printf("%3d s: judge %4.0f ns and %3.0f B a position; a device: audit and capture %4.0f, capture %4.0f, write %4.0f, load %4.0f, move %4.0f ns, %3.0f B%n",
          second + every, (t0 - t) / positions, allocated / positions, (t1 - t0) / devices, (t2 - t1) / devices, (t3 - t2) / devices, (t5 - t4) / devices, moved, out.size() / devices);
    }
  }

  static Object compaction;

  /// A compaction that drops nothing. It needs the engine's test classes on the class path, and `-Dmoves`.
  static long move(Engine engine, CatalogWriter zones) throws Exception {
    Class<?> type = Class.forName("dev.waypost.engine.Compaction");
    Method of = type.getDeclaredMethod("of", CatalogWriter.class, long.class, long.class), move = type.getDeclaredMethod("move", Engine.class, AlertWriter.class);
    of.setAccessible(true);
    move.setAccessible(true);
    compaction = compaction == null ? of.invoke(null, zones, START, Long.MIN_VALUE) : compaction;
    long start = cpu();
    move.invoke(compaction, engine, new AlertWriter());
    return cpu() - start;
  }

  static long cpu() { return THREAD.getCurrentThreadCpuTime(); }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
