import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.catalog.UnsavedZones;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.zip.CRC32C;
import javax.management.ObjectName;

/// Builds of the engine take turns on one shard of scale 1, a second each, so that noise hits all alike.
///
/// Each line of input is one duel. It names jars or class folders, which go before the class path.
/// The word `cpu` or `alloc` has it profiled. A build stays compiled from one duel to the next.
///
///     javac -d duel -cp waypost.jar Duel.java
///     java -Xmx6g -XX:+UseTransparentHugePages -Dprofiler=libasyncProfiler.so -cp duel:waypost.jar Duel
public class Duel {
  static final long START = 1_767_225_600_000L;
  static final int SECONDS = 160, WARM = 90;

  public interface Build {
    void restart();
    void judge(List<byte[]> ticks, int second) throws Exception;
    String end(double perSecond) throws IOException;
  }

  public static class Loaded implements Build {
    final com.sun.management.ThreadMXBean thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    final List<Method> drains = Arrays.stream(Engine.class.getMethods()).filter(m -> m.getName().startsWith("take")).toList();
    final AlertWriter out = new AlertWriter();
    final CRC32C crc = new CRC32C();
    final CatalogWriter zones = UnsavedZones.create();
    Engine engine;
    long first, young, steady, bytes, alerts;

    public Loaded(List<byte[]> features) throws Exception {
      for (byte[] some : features) zones.edit(START - 1, ZoneReader.readAll(new ByteArrayInputStream(some), ZoneOptions.DEFAULT, _ -> {}));
    }

    public void restart() {
      engine = new Engine(zones.catalog());
      first = young = steady = bytes = alerts = 0;
      crc.reset();
    }

    public void judge(List<byte[]> ticks, int second) throws Exception {
      long nanos = thread.getCurrentThreadCpuTime(), allocated = thread.getCurrentThreadAllocatedBytes();
      for (int i = 20 * second; i < 20 * second + 20; i++, out.clear()) {
        engine.apply(Tick.of(START + (i + 1L) * 50, 50, zones.catalog().version()), ticks.get(i), 0, ticks.get(i).length, out);
        for (Method drain : drains) drain.invoke(engine);
        alerts += out.alerts();
        crc.update(out.array(), 0, out.size());
      }
      nanos = thread.getCurrentThreadCpuTime() - nanos;
      if (second < 10) first += nanos; else if (second < WARM) young += nanos; else steady += nanos;
      if (second >= WARM) bytes += thread.getCurrentThreadAllocatedBytes() - allocated;
    }

    String snapshot() throws IOException {
      long capture = Long.MAX_VALUE, write = Long.MAX_VALUE;
      var saved = new ByteArrayOutputStream(64 << 20);
      for (int i = 0; i < 6; i++) {
        saved.reset();
        long start = thread.getCurrentThreadCpuTime();
        var snapshot = engine.capture();
        long captured = thread.getCurrentThreadCpuTime();
        snapshot.writeTo(saved);
        capture = Math.min(capture, captured - start);
        write = Math.min(write, thread.getCurrentThreadCpuTime() - captured);
      }
      return "; capture %d ms, write %d ms, %.1f MB".formatted(capture / 1_000_000, write / 1_000_000, saved.size() / 1e6);
    }

    public String end(double perSecond) throws IOException {
      String snapshot = snapshot();
      engine.audit();
      long digest = engine.digest();
      engine = null;
      return "ns: first 10 s %5.0f, young %5.0f, steady %5.0f; %4.0f B; %d alerts %08x, digest %016x".formatted(first / perSecond / 10,
          young / perSecond / (WARM - 10), steady / perSecond / (SECONDS - WARM), bytes / perSecond / (SECONDS - WARM), alerts, crc.getValue(), digest) + snapshot;
    }
  }

  static Build load(String path, List<byte[]> features) throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String each : (path + ":" + System.getProperty("java.class.path")).split(":")) urls.add(Path.of(each).toUri().toURL());
    var loader = new URLClassLoader(urls.toArray(URL[]::new), Duel.class.getClassLoader()) {
      @Override protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("dev.waypost.") && !name.equals("Duel$Loaded")) return super.loadClass(name, resolve);
        synchronized (this) {
          Class<?> known = findLoadedClass(name);
          return known != null ? known : findClass(name);
        }
      }
    };
    return (Build) loader.loadClass("Duel$Loaded").getConstructor(List.class).newInstance(features);
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    var fleet = new Fleet(new Territory(Scenario.of(Workload.valueOf(System.getProperty("workload", "DAY")), 7, 1.0 / Integer.getInteger("shards", 12), SECONDS * 1000)), FleetSlice.WHOLE, 8);
    List<byte[]> features = fleet.zones().toList();
    var offline = new Offline(fleet, START);
    var field = Offline.class.getDeclaredField("ticks");
    field.setAccessible(true);
    var ticks = (List<byte[]>) field.get(offline);
    var loaded = new LinkedHashMap<String, Build>(8, 1, true);
    var in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; System.out.println("done")) try {
      var words = new ArrayList<>(List.of(line.split(" ")));
      String event = words.remove("cpu") ? "cpu,interval=250us" : words.remove("alloc") ? "alloc" : null;
      var builds = new ArrayList<Build>();
      for (String word : words) {
        String key = word + Files.getLastModifiedTime(Path.of(word));
        if (!loaded.containsKey(key)) loaded.put(key, load(word, features));
        builds.add(loaded.get(key));
        if (loaded.size() > 4) loaded.pollFirstEntry();
      }
      System.gc();
      builds.forEach(Build::restart);
      for (int second = 0; second < SECONDS; second++) {
        if (second == WARM && event != null) profiler("start,event=" + event);
        for (Build build : builds) build.judge(ticks, second);
      }
      if (event != null) profiler("stop,collapsed,file=profile.txt");
      for (int i = 0; i < builds.size(); i++) System.out.printf("%-8s %s%n", words.get(i), builds.get(i).end(offline.positions() / (double) SECONDS));
    } catch (Exception | LinkageError e) {
      e.printStackTrace(System.out);
    }
  }

  static void profiler(String options) throws Exception {
    ManagementFactory.getPlatformMBeanServer().invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "jvmtiAgentLoad",
        new Object[] {new String[] {System.getProperty("profiler"), '"' + options + '"'}}, new String[] {String[].class.getName()});
  }
}
