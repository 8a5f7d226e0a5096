import dev.waypost.engine.*;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// What a standby that copies would cost one shard at scale 1: 333,000 devices.
/// `java -Xmx6g -cp waypost.jar TakeoverCost.java`, with the jar of d03c0a0, before the engine's packages moved.
public class TakeoverCost {
  static final long START = 1_767_225_600_000L;
  static List<byte[]> ticks;
  static ZoneCatalog zones;

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    var offline = new Offline(new Fleet(new World(Scenario.of(Workload.DAY, 7, 1 / 12.0, 120_000)), Slice.WHOLE, 8), START);
    ticks = (List<byte[]>) field(offline, "ticks");
    zones = ((CatalogWriter) field(offline, "zones")).catalog();
    for (int pass = 0; pass < 4; pass++) {
      Engine engine = new Engine(zones);
      judge(engine, 0, 80);
      long t0 = cpu();
      engine.audit();
      long t1 = cpu();
      var snapshot = engine.capture();
      long t2 = cpu();
      var out = new ByteArrayOutputStream(64 << 20);
      long t3 = cpu();
      snapshot.writeTo(out);
      long t4 = cpu();
      var in = new ByteArrayInputStream(out.toByteArray());
      long t5 = cpu();
      Engine loaded = Engine.restore(zones, Spill.HEAP, in, SlotRange.ALL);
      long t6 = cpu();
      System.out.printf("audit %d, capture %d, write %d, load %d ms, %d MB; 20 s and 20 s more: warm %d %d, loaded %d %d ms%n",
          t1 - t0, t2 - t1, t4 - t3, t6 - t5, out.size() >> 20,
          judge(engine, 80, 100), judge(engine, 100, 120), judge(loaded, 80, 100), judge(loaded, 100, 120));
    }
  }

  static long judge(Engine engine, int fromSecond, int toSecond) {
    var alerts = new AlertWriter();
    long start = cpu();
    for (int i = 20 * fromSecond; i < 20 * toSecond; i++, alerts.clear()) {
      engine.apply(Tick.of(START + (i + 1L) * 50, 50, zones.version()), ticks.get(i), 0, ticks.get(i).length, alerts);
    }
    return cpu() - start;
  }

  static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
