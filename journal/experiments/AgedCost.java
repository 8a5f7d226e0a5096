import dev.waypost.engine.Engine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.*;

/// What `day` costs once every device has left some outages, which are remembered for a day.
///
///     java -Xmx3g -cp waypost.jar AgedCost.java 0 1 8
///
/// There is an engine for each argument, whose devices each lose 45 s of positions so many times. All then take turns on the same
/// traffic. Each has the room for pasts that a shard of scale 1 has for as many devices, and encrypts what does not fit.
public class AgedCost {
  static final long START = 1_767_225_600_000L;
  static final int CYCLE_S = 150, LOST_S = 45, SETTLE_S = 120, TIMED_S = Integer.getInteger("timed", 600), SHARDS = Integer.getInteger("shards", 400);
  static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final List<Method> DRAINS = Arrays.stream(Engine.class.getMethods()).filter(m -> m.getName().startsWith("take")).toList();

  record Cramped(boolean outlivesErasures, long heapBytesForPasts) implements Spill {
    public MemorySegment keep(byte[] block) { return MemorySegment.ofArray(block); }
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    int[] outages = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    int timedFrom = Arrays.stream(outages).max().getAsInt() * CYCLE_S + SETTLE_S, n = outages.length;
    var offline = new Offline(new Fleet(new Territory(Scenario.of(Workload.DAY, 7, 1.0 / SHARDS, (timedFrom + TIMED_S) * 1000)), FleetSlice.WHOLE, 8), START);
    var ticks = (List<byte[]>) field(offline, "ticks");
    ZoneCatalog zones = ((CatalogWriter) field(offline, "zones")).catalog();
    var engines = new Engine[n];
    Arrays.setAll(engines, _ -> new Engine(zones, new Cramped(true, (6500L << 20) / 12 / SHARDS)));
    long[] nanos = new long[n], bytes = new long[n], alerts = new long[n];
    for (int second = 0; second < timedFrom + TIMED_S; second += 2) {
      for (int e = 0; e < n; e++) {
        byte[] rows = kept(ticks.subList(20 * second, 20 * second + 40), second, outages[e]);
        long t = THREAD.getCurrentThreadCpuTime(), allocated = THREAD.getCurrentThreadAllocatedBytes();
        int raised = second < timedFrom ? age(engines[e], zones, second, rows) : timed(engines[e], zones, second, rows);
        if (second >= timedFrom) {
          nanos[e] += THREAD.getCurrentThreadCpuTime() - t;
          bytes[e] += THREAD.getCurrentThreadAllocatedBytes() - allocated;
          alerts[e] += raised;
        }
      }
    }
    for (var each : ManagementFactory.getGarbageCollectorMXBeans()) System.out.printf("%s: %d ms in all%n", each.getName(), each.getCollectionTime());
    double positions = offline.positions() * (double) TIMED_S / (timedFrom + TIMED_S);
    for (int e = 0; e < n; e++) {
      double devices = engines[e].count(Counter.DEVICES);
      long capture = Long.MAX_VALUE, write = Long.MAX_VALUE;
      var out = new ByteArrayOutputStream();
      for (int i = 0; i < 30; i++) {
        out.reset();
        long t0 = THREAD.getCurrentThreadCpuTime();
        var snapshot = engines[e].capture();
        long t1 = THREAD.getCurrentThreadCpuTime();
        snapshot.writeTo(out);
        capture = Math.min(capture, t1 - t0);
        write = Math.min(write, THREAD.getCurrentThreadCpuTime() - t1);
      }
      System.out.printf("%2d outages: %5.0f ns and %5.0f B a position, %d alerts; a device: capture %4.0f ns, write %4.0f ns, %4.0f B%n",
          outages[e], nanos[e] / positions, bytes[e] / positions, alerts[e], capture / devices, write / devices, out.size() / devices);
    }
  }

  static byte[] kept(List<byte[]> ticks, int second, int outages) {
    var out = new ByteWriter();
    for (byte[] rows : ticks) {
      for (var row = PositionCursor.over(rows); row.next(); ) {
        int own = second - 20 - row.slot() % 60;
        if (own < 0 || own / CYCLE_S >= outages || own % CYCLE_S >= LOST_S) out.raw(rows, row.offset(), row.length());
      }
    }
    return out.toByteArray();
  }

  static final AlertWriter ALERTS = new AlertWriter();

  /// A name of its own, for the profiler.
  static int timed(Engine engine, ZoneCatalog zones, int second, byte[] rows) throws Exception { return age(engine, zones, second, rows); }

  static int age(Engine engine, ZoneCatalog zones, int second, byte[] rows) throws Exception {
    ALERTS.clear();
    engine.apply(Tick.of(START + (second + 2) * 1000L, 2000, zones.version()), rows, 0, rows.length, ALERTS);
    for (Method drain : DRAINS) drain.invoke(engine);
    return ALERTS.alerts();
  }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
