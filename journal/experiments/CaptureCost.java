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
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;

/// For a Duel: what a capture of one slice costs with cold caches, in ns of its thread for each
/// device. Its argument is a file, in which the first run saves the engine after 100 s of `day`.
public class CaptureCost {
  static final long START = 1_767_225_600_000L;

  static final long[] OTHER = new long[8 << 20];
  static Engine engine;

  @SuppressWarnings("unchecked")
  public static void setUp(String[] args) throws Exception {
    Path file = Path.of(args[0]);
    var scenario = Scenario.of(Workload.DAY, 7, 1.0 / 60, Files.exists(file) ? 1000 : 100_000);
    var offline = new Offline(new Fleet(new Territory(scenario), FleetSlice.WHOLE, 8), START);
    ZoneCatalog zones = ((CatalogWriter) field(offline, "zones")).catalog();
    if (!Files.exists(file)) {
      engine = new Engine(zones);
      int i = 0;
      for (byte[] tick : (List<byte[]>) field(offline, "ticks")) {
        engine.apply(Tick.of(START + ++i * 50L, 50, zones.version()), tick, 0, tick.length, new AlertWriter());
        engine.takeOutcome();
      }
      try (var out = new BufferedOutputStream(Files.newOutputStream(file))) {
        engine.capture().writeTo(out);
      }
    }
    engine = Engine.restore(zones, Spill.HEAP, new BufferedInputStream(Files.newInputStream(file)), SlotRange.ALL);
  }

  public static Map<String, Double> pass() throws Exception {
    double devices = engine.count(dev.waypost.engine.tick.Counter.DEVICES);
    for (int i = 0; i < OTHER.length; i += 8) OTHER[i]++;
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var snapshot = engine.audit();
    double nanos = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / devices;
    var out = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32());
    snapshot.writeTo(out);
    snapshot.release();
    return Map.of("audit ns", nanos, "checksum", (double) out.getChecksum().getValue());
  }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
