import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.*;
import dev.waypost.engine.slice.*;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.formats.zone.*;
import dev.waypost.geo.*;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.*;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.model.*;
import java.io.*;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.zip.CRC32C;
import javax.management.ObjectName;

/// One shard in six, in slices, with the caches emptied before each entry of 200 ms. Builds of
/// `model`, `geo` and `engine` take turns over one index, which stays loaded.
///
/// Each line of input is one duel: folders of classes. A build stays compiled from duel to duel, and
/// only its second duel counts. One whose folder has a file `vectors` uses them.
///
///     java -Xmx6g NODE-OPTIONS -cp duel:waypost.jar ColdDuel WORKLOAD SCALE [PROFILER-LIBRARY]
public class ColdDuel {
  static final long START = 1_800_000_000_000L;
  static final int SECONDS = 100, WARM = 70, STEP = 200;
  static long sink;

  public interface Build {
    void decode(byte[] rows);

    void judge(int millis);

    int size();

    String result();
  }

  public static class Loaded implements Build, Memory {
    final PositionBatch batch = new PositionBatch();
    final AlertWriter out = new AlertWriter();
    final CRC32C alerts = new CRC32C();
    final ArrayDeque<MemorySegment> blocks = new ArrayDeque<>();
    final Map<String, Delay> delays = new HashMap<>();
    final ShardEngine engine;
    final ZoneCatalog catalog;
    long sum, count;
    static boolean usesVectors;

    static void useVectors() throws Exception {
      var type = Class.forName("dev.waypost.engine.pipeline.Vectors");
      Object vectors = ((Optional<?>) type.getMethod("make").invoke(null)).orElseThrow();
      var practise = type.getMethod("practise");
      for (long end = System.nanoTime() + 2_500_000_000L; System.nanoTime() < end; ) practise.invoke(vectors);
      type.getMethod("use", boolean.class).invoke(vectors, usesVectors = true);
    }

    public Loaded(MemorySegment records, byte[] fields, List<MemorySegment> index, int from, int to, List<String> late) throws Exception {
      if (!usesVectors && ((URLClassLoader) getClass().getClassLoader()).findResource("vectors") != null) useVectors();
      var writer = new CatalogWriter(new Region((_, _) -> records), this, IndexOptions.DEFAULT, Horizon.NONE);
      blocks.addAll(index);
      writer.load(new Image.In(new ByteReader(fields), into -> {
        MemorySegment block = blocks.pop();
        if (into.address() != block.address()) into.copyFrom(block);
      }));
      catalog = writer.catalog();
      engine = SlicedEngine.of(new Engine(catalog), new SlotRange(from, to), Workers.ALONE);
      late.forEach(name -> delays.put(name, new Delay(1, 250, 250)));
    }

    public Region newRegion() { return new Region((current, bytes) -> blocks.isEmpty() ? newTable(bytes).copyFrom(current) : newTable(bytes)); }

    public MemorySegment newTable(long bytes) { return blocks.isEmpty() ? Arena.ofAuto().allocate(bytes, 64) : blocks.peek(); }

    public void decode(byte[] rows) {
      alerts.update(out.array(), 0, out.size());
      count += out.alerts();
      out.clear();
      batch.clear().append(rows, 0, rows.length);
    }

    public int size() { return batch.size(); }

    public void judge(int millis) {
      var allowance = new Allowance(1_000_000, Map.of(), Set.of());
      engine.apply(new Tick(START + millis, STEP, catalog.version(), delays, Set.of(), Tick.Portion.UNMETERED, allowance), batch, out);
      engine.takeOutcome().orThrowFault();
      sum += engine.digest() + engine.millisUntilDue();
    }

    public String result() { return "%d alerts %08x, digest %016x".formatted(count, alerts.getValue(), engine.digest()); }
  }

  static ClassLoader loader(String path) throws Exception {
    URL[] urls = {Path.of(path).toUri().toURL(), ColdDuel.class.getProtectionDomain().getCodeSource().getLocation()};
    return new URLClassLoader(urls, ColdDuel.class.getClassLoader()) {
      @Override protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.matches("dev\\.waypost\\.(engine|geo|model)\\..*|ColdDuel\\$Loaded")) return super.loadClass(name, resolve);
        synchronized (this) {
          Class<?> known = findLoadedClass(name);
          return known != null ? known : findClass(name);
        }
      }
    };
  }

  // A profile tells the builds apart by these.
  static void first(Build build, int millis) { build.judge(millis); }
  static void second(Build build, int millis) { build.judge(millis); }
  static void third(Build build, int millis) { build.judge(millis); }
  static void other(Build build, int millis) { build.judge(millis); }

  static void profile(String[] args, String command) throws Exception {
    if (args.length > 2) {
      ManagementFactory.getPlatformMBeanServer().invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "jvmtiAgentLoad",
          new Object[] {new String[] {args[2], '"' + command + '"'}}, new String[] {String[].class.getName()});
    }
  }

  static void awaitCompiler() throws Exception {
    var compiler = ManagementFactory.getCompilationMXBean();
    for (long before = -1; before != (before = compiler.getTotalCompilationTime()); ) Thread.sleep(300);
  }

  public static void main(String[] args) throws Exception {
    var territory = new Territory(Scenario.of(Workload.valueOf(args[0]), 7001, Double.parseDouble(args[1]), SECONDS * 1000L));
    var shard = new FleetSlice(0, 6, true);
    var plain = UnsavedZones.class.getDeclaredConstructor();
    plain.setAccessible(true);
    Memory huge = plain.newInstance();
    Memory memory = new Memory() {
      public Region newRegion() {
        MemorySegment all = huge.newTable(8L << 30);
        return new Region((_, _) -> all);
      }

      public MemorySegment newTable(long bytes) { return huge.newTable(bytes); }
    };
    Region records = memory.newRegion();
    var zones = new CatalogWriter(records, memory, IndexOptions.DEFAULT, Horizon.NONE);
    var reading = new ArrayDeque<java.util.concurrent.CompletableFuture<List<dev.waypost.geo.zone.Zone>>>();
    for (var batch = new Fleet(territory, FleetSlice.WHOLE, 1).zones().iterator(); batch.hasNext() || !reading.isEmpty(); ) {
      if (batch.hasNext()) {
        byte[] text = batch.next();
        reading.add(java.util.concurrent.CompletableFuture.supplyAsync(() -> {
          try {
            return ZoneReader.readAll(new ByteArrayInputStream(text), ZoneOptions.DEFAULT, _ -> {});
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        }));
      }
      if (reading.size() > 4 || !batch.hasNext()) zones.edit(START - 86_400_000, reading.pop().join());
    }
    var image = new Image.Out();
    zones.save(image);
    List<String> late = zones.catalog().operators(zones.catalog().version()).stream().map(each -> each.name()).filter(name -> name.hashCode() % 100 == 0).toList();
    List<Gateway> gateways = new Fleet(territory, shard, 64).gateways();
    List<byte[]> entries = new ArrayList<>();
    for (int millis = STEP; millis <= SECONDS * 1000; millis += STEP) {
      var rows = new PositionWriter();
      for (Gateway gateway : gateways) gateway.emit(millis, START, rows);
      entries.add(rows.toByteArray());
    }
    gateways = null;
    var clock = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] flush = new long[8 << 20];
    Map<String, ClassLoader> loaders = new HashMap<>();
    var in = new BufferedReader(new InputStreamReader(System.in));
    System.out.printf("ready: %,d bytes of records, %,d of index, %d edits%n", records.usedBytes(), zones.catalog().indexBytes(), territory.edits().size());
    for (String line; (line = in.readLine()) != null; System.out.println("done")) try {
      String[] words = line.split(" ");
      loaders.keySet().retainAll(List.of(words));
      Build[] builds = new Build[words.length];
      for (int i = 0; i < words.length; i++) {
        if (!loaders.containsKey(words[i])) loaders.put(words[i], loader(words[i]));
        builds[i] = (Build) loaders.get(words[i]).loadClass("ColdDuel$Loaded").getConstructors()[0]
            .newInstance(records.memory(), image.fields().toByteArray(), image.blocks(), shard.slots().from(), shard.slots().to(), late);
      }
      long[] nanos = new long[words.length], bytes = new long[words.length];
      long positions = 0;
      for (int n = 0; n < entries.size(); n++) {
        int millis = (n + 1) * STEP;
        boolean counts = millis > WARM * 1000;
        for (int turn = 0; turn < words.length; turn++) {
          int i = (turn + n) % words.length;
          builds[i].decode(entries.get(n));
          for (int at = 0; counts && at < flush.length; at += 8) sink += flush[at]; // Other shards have had the cache.
          long allocated = clock.getCurrentThreadAllocatedBytes(), began = clock.getCurrentThreadCpuTime();
          switch (i) {
            case 0 -> first(builds[i], millis);
            case 1 -> second(builds[i], millis);
            case 2 -> third(builds[i], millis);
            default -> other(builds[i], millis);
          }
          nanos[i] += counts ? clock.getCurrentThreadCpuTime() - began : 0;
          bytes[i] += counts ? clock.getCurrentThreadAllocatedBytes() - allocated : 0;
        }
        positions += counts ? builds[0].size() : 0;
        if (millis == 35_000 || millis == WARM * 1000) awaitCompiler();
        if (millis == WARM * 1000) profile(args, "start,event=cpu,interval=300us");
      }
      profile(args, "stop,collapsed,total,file=stacks.txt");
      for (int i = 0; i < words.length; i++) {
        System.out.printf("%s: %d ns, %.3f of the first, %d B, %s, %d positions%n", words[i], nanos[i] / positions, (double) nanos[i] / nanos[0], bytes[i] / positions, builds[i].result(), positions);
      }
    } catch (Throwable e) {
      e.printStackTrace(System.out);
    }
  }
}
