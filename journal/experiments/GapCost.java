import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.storage.Spill;
import java.lang.foreign.*;
import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.check.*;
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
import java.util.function.*;
import java.util.zip.CRC32C;
import javax.management.ObjectName;

/// What gaps and backlogs cost one engine, for several builds that take turns at 100 ms of traffic.
///
/// `java -cp waypost.jar:. GapCost WORKLOAD SCALE SECONDS PASSES BUILD...`, once it is compiled. A
/// build is a folder of the engine's classes. `backlog` is the storm's devices alone, with all
/// backlog refused until it has come. `noseq` is `day` without its counters, and in `aged` each of
/// its devices has left an outage. `-Droom` is the held positions that a tick may judge in the
/// storm. `-Dheap=true` measures one build's heap, `-Dscore=true` checks the alerts of a whole
/// workload, and `-Dprofiler=LIBRARY` profiles the last pass.
public class GapCost {
  public static final long START = 1_800_000_000_000L;

  public static final int SLOW = Integer.getInteger("slow", 1);

  
  public record Data(List<byte[]> ticks, ZoneCatalog zones, int fromTick, boolean backlog) {}

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    boolean backlog = args[0].equals("backlog"), bare = args[0].equals("noseq"), aged = args[0].equals("aged");
    var workload = backlog ? Workload.STORM : bare || aged ? Workload.DAY : Workload.valueOf(args[0].toUpperCase());
    var scenario = Scenario.of(workload, 7001, Double.parseDouble(args[1]), Long.parseLong(args[2]) * 1000);
    var fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, 8);
    CatalogWriter zones = UnsavedZones.create();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(batch.next()), ZoneOptions.DEFAULT, _ -> {}));
    }
    List<Gateway> gateways = fleet.gateways().stream().filter(each -> !backlog || each.carriesStorm()).toList();
    List<byte[]> ticks = new ArrayList<>();
    while (!gateways.stream().allMatch(Gateway::isDone)) {
      var rows = new PositionWriter();
      gateways.forEach(gateway -> gateway.emit((ticks.size() + 1) * 100L, START, rows));
      ticks.add(bare || aged ? reshape(rows.toByteArray(), bare) : rows.toByteArray());
    }
    if (backlog) stretch(ticks, (int) scenario.eventMillis() / 100 - 1);
    for (int i = 0; backlog && i < 900; i++) ticks.add(new byte[0]);
    var data = new Data(ticks, zones.catalog(), backlog ? (int) scenario.eventMillis() / 100 - 1 : aged ? 1_600 : 600, backlog);
    List<String> names = List.of(args).subList(4, args.length);
    List<BiFunction<String, Object, Object>> builds = new ArrayList<>();
    for (String name : names) builds.add((BiFunction<String, Object, Object>) loader(name).loadClass("GapCost$Build").getConstructor().newInstance());
    long[] junk = new long[32 << 20];
    for (int pass = 1, passes = Integer.parseInt(args[3]), at = 0; pass <= passes; pass++) {
      List<Evidence> evidence = new ArrayList<>();
      for (var build : builds) {
        build.apply("start", data);
        if (pass == passes && Boolean.getBoolean("score")) {
          var own = new Evidence(_ -> true);
          evidence.add(own);
          build.apply("sink", (Consumer<byte[]>) alerts -> own.addAlerts(Evidence.Role.LOG, alerts));
        }
      }
      for (int i = 0; i < ticks.size(); i++) {
        if (pass == passes && i == data.fromTick) profile("start,event=" + System.getProperty("event", "cpu,interval=500us"));
        for (var build : builds) {
          for (int k = 0; k < 1 << 20; k += 8) junk[at + k]++; // A node does other work between entries.
          at = (at + (1 << 20)) % junk.length;
          build.apply("tick", i);
        }
      }
      if (pass == passes) profile("stop,total,collapsed,file=profile.txt");
      for (int b = 0; b < builds.size(); b++) {
        System.out.printf("%-8s %s%n", names.get(b), builds.get(b).apply("end", null));
        if (!evidence.isEmpty()) try (var own = evidence.get(b)) {
          var verdict = Checker.check(own, RunRecipe.of(scenario, START, FleetSlice.WHOLE));
          System.out.println("   " + verdict.score().summary() + "; promises held: " + verdict.findings().held());
        }
      }
    }
  }

  /// Has the storm's 12 s take `-Dslow` times as long.
  static void stretch(List<byte[]> ticks, int from) {
    List<byte[]> storm = ticks.subList(from, from + 120), slow = new ArrayList<>();
    for (byte[] tick : storm) {
      List<Position> rows = new ArrayList<>();
      for (var row = PositionCursor.over(tick); row.next(); ) rows.add(row.toPosition());
      for (int part = 0; part < SLOW; part++) {
        var out = new PositionWriter();
        rows.subList(rows.size() * part / SLOW, rows.size() * (part + 1) / SLOW).forEach(out::add);
        slow.add(out.toByteArray());
      }
    }
    storm.clear();
    ticks.addAll(from, slow);
  }

  /// Takes away each row's counter, or else the six rows of an outage.
  static byte[] reshape(byte[] tick, boolean bare) {
    var out = new PositionWriter();
    for (var row = PositionCursor.over(tick); row.next(); ) {
      Position p = row.toPosition();
      if (bare) {
        out.add(new Position(p.operator(), p.device(), p.epoch(), Position.ABSENT, p.timeMillis(), p.latE7(), p.lonE7(), p.accuracyDm(), p.speedDmps(), p.floor(), p.receivedAtMillis()));
      } else if (p.seq() <= 7 || p.seq() > 13) {
        out.add(p);
      }
    }
    return out.toByteArray();
  }

  static ClassLoader loader(String folder) throws Exception {
    URL[] urls = {Path.of(folder).toUri().toURL(), GapCost.class.getProtectionDomain().getCodeSource().getLocation()};
    return new URLClassLoader(urls, GapCost.class.getClassLoader()) {
      @Override
      protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("dev.waypost.engine.") && !name.startsWith("GapCost$Build")) return super.loadClass(name, resolve);
        Class<?> known = findLoadedClass(name);
        return known != null ? known : findClass(name);
      }
    };
  }

  static void profile(String options) throws Exception {
    if (System.getProperty("profiler") != null) {
      ManagementFactory.getPlatformMBeanServer().invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "jvmtiAgentLoad",
          new Object[] {new String[] {System.getProperty("profiler"), '"' + options + '"'}}, new String[] {String[].class.getName()});
    }
  }

  public static class Build implements BiFunction<String, Object, Object> {
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    final AlertWriter out = new AlertWriter();
    final CRC32C crc = new CRC32C();
    Data data;
    Engine engine;
    Consumer<byte[]> sink;
    long nanos, bytes, positions, alerts, held, heap, checkpoint, captureNanos, idle;

    @SuppressWarnings("unchecked")
    public Object apply(String what, Object with) {
      switch (what) {
        case "start" -> {
          data = (Data) with;
          engine = new Engine(data.zones(), data.backlog() ? new OffHeap() : Spill.HEAP);
          idle = data.backlog() ? usedHeap() : 0;
          nanos = bytes = positions = alerts = held = heap = 0;
          crc.reset();
        }
        case "sink" -> sink = (Consumer<byte[]>) with;
        case "tick" -> tick((Integer) with);
        default -> {
          engine.finish(out);
          drain();
          long devices = engine.count(Counter.DEVICES);
          return "%4d ns, %3d B; most held %4.1f%%; a device: %,d B counted, %,d B saved in %,d ns; %,d alerts %08x, late %d, faults %d".formatted(
              nanos / positions, bytes / positions, 100.0 * held / positions, heap / devices, checkpoint / devices, captureNanos / devices,
              alerts, crc.getValue(), engine.count(Counter.LATE), engine.count(Counter.FAULTS));
        }
      }
      return null;
    }

    void tick(int i) {
      byte[] rows = data.ticks().get(i);
      boolean refused = data.backlog() && i >= data.fromTick() && i < data.fromTick() + 120 * SLOW;
      var tick = new Tick(START + (i + 1) * 100L, 100, data.zones().version(), Map.of(), refused ? Set.of(Tick.EVERYONE) : Set.of(),
          new Tick.Portion(refused ? rows.length : 0, refused ? Long.getLong("room", Long.MAX_VALUE) : Long.MAX_VALUE));
      long before = engine.count(Counter.POSITIONS), allocated = THREAD.getCurrentThreadAllocatedBytes(), began = THREAD.getCurrentThreadCpuTime();
      engine.apply(tick, rows, 0, rows.length, out);
      if (i >= data.fromTick()) {
        nanos += THREAD.getCurrentThreadCpuTime() - began;
        bytes += THREAD.getCurrentThreadAllocatedBytes() - allocated;
        positions += engine.count(Counter.POSITIONS) - before;
        held = Math.max(held, engine.count(Counter.HELD));
      }
      drain();
      if (i == (data.backlog() ? data.fromTick() + 90 * SLOW : data.ticks().size() - 300)) save();
    }

    static long usedHeap() {
      if (Boolean.getBoolean("heap")) System.gc();
      return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /// As on a node, its blocks are encrypted and leave the heap.
    static class OffHeap implements Spill {
      MemorySegment free = MemorySegment.NULL;

      public MemorySegment keep(byte[] block) {
        if (block.length > free.byteSize()) free = Arena.ofAuto().allocate(4 << 20);
        MemorySegment kept = free.asSlice(0, block.length).copyFrom(MemorySegment.ofArray(block));
        free = free.asSlice(block.length);
        return kept;
      }

      public boolean outlivesErasures() {
        return true;
      }
    }

    void save() {
      heap = engine.queries().usage(null).values().stream().mapToLong(each -> each.heapBytes()).sum();
      if (Boolean.getBoolean("heap")) System.out.println("   heap: " + (usedHeap() - idle) / engine.count(Counter.DEVICES) + " B a device");
      long began = THREAD.getCurrentThreadCpuTime();
      var saved = engine.capture();
      captureNanos = THREAD.getCurrentThreadCpuTime() - began;
      var file = new ByteArrayOutputStream();
      try {
        saved.writeTo(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      checkpoint = file.size();
    }

    void drain() {
      engine.takeOutcome().faults().stream().limit(1).forEach(Throwable::printStackTrace);
      alerts += out.alerts();
      crc.update(out.array(), 0, out.size());
      if (sink != null) sink.accept(out.toByteArray());
      out.clear();
    }
  }
}
