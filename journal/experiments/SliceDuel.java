import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.*;
import dev.waypost.engine.slice.*;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.formats.zone.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;

/// As `SlicesCost`, but it keeps the 20M zones loaded, and builds of the engine take turns.
///
/// Each line of input is one duel, of words such as `classes:one` and `classes:slices`.
///
///     javac -d duel -cp waypost.jar SliceDuel.java && java -Xmx8g -cp duel:waypost.jar SliceDuel
public class SliceDuel {
  static final long START = 1_800_000_000_000L;
  static final int SECONDS = 60, WARM = 25, STEP = 100;
  static long sink;

  public interface Build {
    int judge(int millis, PositionBatch batch);
  }

  public static class Loaded implements Build {
    final ShardEngine engine;
    final ZoneCatalog catalog;
    final AlertWriter out = new AlertWriter();
    long sum;

    public Loaded(ZoneCatalog catalog, SlotRange slots, String kind) {
      this.catalog = catalog;
      engine = kind.equals("one") ? new Engine(catalog) : SlicedEngine.of(new Engine(catalog), slots, Workers.ALONE);
    }

    public int judge(int millis, PositionBatch batch) {
      return engine instanceof Engine ? (millis > WARM * 1000 ? one(millis, batch) : any(millis, batch)) : millis > WARM * 1000 ? slices(millis, batch) : any(millis, batch);
    }

    int one(int millis, PositionBatch batch) { return any(millis, batch); }
    int slices(int millis, PositionBatch batch) { return any(millis, batch); }

    int any(int millis, PositionBatch batch) {
      out.clear();
      engine.apply(Tick.of(START + millis, STEP, catalog.version()), batch, out);
      engine.takeOutcome().orThrowFault();
      sum += engine.digest() + engine.millisUntilDue();
      for (Counter counter : Counter.values()) sum += engine.count(counter);
      return out.alerts();
    }
  }

  static ClassLoader loader(String path) throws Exception {
    URL[] urls = {Path.of(path).toUri().toURL(), SliceDuel.class.getProtectionDomain().getCodeSource().getLocation()};
    return new URLClassLoader(urls, SliceDuel.class.getClassLoader()) {
      @Override protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("dev.waypost.engine.") && !name.equals("SliceDuel$Loaded")) return super.loadClass(name, resolve);
        synchronized (this) {
          Class<?> known = findLoadedClass(name);
          return known != null ? known : findClass(name);
        }
      }
    };
  }

  public static void main(String[] args) throws Exception {
    var territory = new Territory(Scenario.of(Workload.DAY, 7001, 1, SECONDS * 1000L));
    var shard = new FleetSlice(0, 12, true);
    CatalogWriter zones = UnsavedZones.create();
    for (var batch = new Fleet(territory, FleetSlice.WHOLE, 1).zones().iterator(); batch.hasNext(); ) {
      zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(batch.next()), ZoneOptions.DEFAULT, _ -> {}));
    }
    List<Gateway> gateways = new Fleet(territory, shard, 64).gateways();
    List<byte[]> entries = new ArrayList<>();
    for (int millis = STEP; millis <= SECONDS * 1000; millis += STEP) {
      var rows = new PositionWriter();
      for (Gateway gateway : gateways) gateway.emit(millis, START, rows);
      entries.add(rows.toByteArray());
    }
    gateways = null;
    var clock = ManagementFactory.getThreadMXBean();
    long[] other = new long[4 << 20];
    var batch = new PositionBatch();
    Map<String, ClassLoader> loaders = new HashMap<>();
    var in = new BufferedReader(new InputStreamReader(System.in));
    System.out.println("ready");
    for (String line; (line = in.readLine()) != null; System.out.println("done")) try {
      String[] words = line.split(" ");
      Build[] builds = new Build[words.length];
      for (int i = 0; i < words.length; i++) {
        String[] word = words[i].split(":");
        if (!loaders.containsKey(word[0])) loaders.put(word[0], loader(word[0]));
        builds[i] = (Build) loaders.get(word[0]).loadClass("SliceDuel$Loaded").getConstructors()[0].newInstance(zones.catalog(), shard.slots(), word[1]);
      }
      long[] nanos = new long[words.length], alerts = new long[words.length];
      long positions = 0;
      for (int n = 0; n < entries.size(); n++) {
        boolean counts = (n + 1) * STEP > WARM * 1000;
        for (int turn = 0; turn < words.length; turn++) {
          int i = (turn + n) % words.length;
          for (int at = 0; at < other.length; at += 8) sink += other[at]; // Other shards have had the cache.
          batch.decode(entries.get(n), 0, entries.get(n).length);
          long began = clock.getCurrentThreadCpuTime();
          alerts[i] += builds[i].judge((n + 1) * STEP, batch);
          nanos[i] += counts ? clock.getCurrentThreadCpuTime() - began : 0;
        }
        positions += counts ? batch.size() : 0;
      }
      for (int i = 0; i < words.length; i++) {
        System.out.printf("%s: %d ns, %.3f of the first, %d alerts%n", words[i], nanos[i] / positions, (double) nanos[i] / nanos[0], alerts[i]);
      }
    } catch (Exception | LinkageError e) {
      e.printStackTrace(System.out);
    }
  }
}
