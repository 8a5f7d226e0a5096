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
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;
import java.util.zip.CRC32C;
import javax.management.ObjectName;

/// What the storm's devices cost a sliced engine, for several builds that take turns at each entry.
///
/// `java -cp waypost.jar:. StormDuel SCALE SEED DRAIN_SECONDS PASSES JAR...`, once it is compiled. Each
/// build has its own engine and zone index. The checksums show whether a change is exact.
/// `-Dprofiler=LIBRARY` profiles the last pass, and `-Dlive=true` adds the other devices.
public class StormDuel {
  public static final long START = 1_800_000_000_000L;

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    var scenario = Scenario.of(Workload.STORM, Long.parseLong(args[1]), Double.parseDouble(args[0]), 60_000);
    var fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, 64);
    int seconds = Integer.parseInt(args[2]);
    List<byte[]> zones = new ArrayList<>();
    fleet.zones().iterator().forEachRemaining(zones::add);
    var storm = fleet.gateways().stream().filter(Gateway::carriesStorm).toList();
    var live = fleet.gateways().stream().filter(each -> !each.carriesStorm() && Boolean.getBoolean("live")).toList();
    List<byte[]> entries = new ArrayList<>();
    List<Integer> backlog = new ArrayList<>();
    for (long sent = 0; !storm.stream().allMatch(Gateway::isDone); ) {
      long now = (entries.size() + 1) * 100L, since = sent - scenario.eventMillis();
      long until = sent = Math.min(now, sent + (since >= 0 && since < 10_000 ? 1000 / seconds : 500));
      var rows = new PositionWriter();
      live.forEach(gateway -> gateway.emit(now, START, rows));
      int before = rows.size();
      storm.forEach(gateway -> gateway.emit(until, START, rows));
      entries.add(rows.toByteArray());
      backlog.add(sent < now ? rows.size() - before : 0);
    }
    int drained = entries.size(), first = (int) scenario.eventMillis() / 100 - 1;
    for (int i = 0; i < 700; i++) {
      entries.add(new byte[0]);
      backlog.add(0);
    }
    List<String> names = List.of(args).subList(4, args.length);
    List<BiFunction<String, Object, Object>> builds = new ArrayList<>();
    for (String name : names) {
      URL[] urls = {Path.of(name).toUri().toURL(), StormDuel.class.getProtectionDomain().getCodeSource().getLocation()};
      builds.add((BiFunction<String, Object, Object>) new URLClassLoader(urls, ClassLoader.getPlatformClassLoader()).loadClass("StormDuel$Build").getConstructor().newInstance());
    }
    builds.parallelStream().forEach(build -> build.apply("zones", zones));
    zones.clear();
    long[] junk = new long[8 << 20];
    for (int pass = 1, passes = Integer.parseInt(args[3]), at = 0; pass <= passes; pass++) {
      builds.forEach(build -> build.apply("start", null));
      for (int i = 0; i < entries.size(); i++) {
        if (pass == passes && i == first) profile("start,event=" + System.getProperty("event", "cpu,interval=500us"));
        for (int turn = 0; turn < builds.size(); turn++) {
          for (int k = 0; k < 1 << 20; k += 8) junk[at + k]++; // A node does other work between entries.
          at = (at + (1 << 20)) % junk.length;
          builds.get((turn + i) % builds.size()).apply("tick", new Object[] {entries.get(i), backlog.get(i), i, i < first ? 0 : i < drained ? 1 : 2});
        }
      }
      if (pass == passes) profile("stop,collapsed,file=" + System.getProperty("to", "profile.txt"));
      for (int b = 0; b < builds.size(); b++) System.out.printf("%-20s %s%n", names.get(b), builds.get(b).apply("end", null));
    }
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
    final PositionBatch batch = new PositionBatch();
    final CRC32C alertSum = new CRC32C(), stateSum = new CRC32C();
    ZoneCatalog zones;
    SlicedEngine engine;
    long[] nanos;
    long bytes, calm, positions, alerts, held, saved, captureNanos;

    @SuppressWarnings("unchecked")
    public Object apply(String what, Object with) {
      try {
        switch (what) {
          case "zones" -> {
            CatalogWriter writer = UnsavedZones.create();
            for (byte[] some : (List<byte[]>) with) writer.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(some), ZoneOptions.DEFAULT, _ -> {}));
            zones = writer.catalog();
          }
          case "start" -> {
            engine = SlicedEngine.of(new Engine(zones, new OffHeap()), SlotRange.ALL, Workers.ALONE);
            nanos = new long[3];
            bytes = calm = positions = alerts = held = saved = captureNanos = 0;
            alertSum.reset();
            stateSum.reset();
          }
          case "tick" -> tick((byte[]) ((Object[]) with)[0], (int) ((Object[]) with)[1], (int) ((Object[]) with)[2], (int) ((Object[]) with)[3]);
          default -> {
            return "calm %d ns; %,d positions: %d ns + %d afterwards, %d B; %d%% held; capture %d ms, %d MB; %,d alerts %08x, state %08x, digest %x, faults %d".formatted(nanos[0] / calm, positions, nanos[1] / positions,
                nanos[2] / positions, bytes / positions, 100 * held / positions, captureNanos / 1_000_000, saved >> 20, alerts, alertSum.getValue(), stateSum.getValue(), engine.digest(), engine.count(Counter.FAULTS));
          }
        }
        return null;
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }

    void tick(byte[] rows, int backlog, int i, int phase) throws IOException {
      var tick = new Tick(START + (i + 1) * 100L, 100, zones.version(), Map.of(), backlog > 0 ? Set.of(Tick.EVERYONE) : Set.of(), new Tick.Portion(backlog, 30_000));
      batch.clear().append(rows, 0, rows.length);
      long allocated = THREAD.getCurrentThreadAllocatedBytes(), began = THREAD.getCurrentThreadCpuTime();
      engine.slices().forEach(slice -> slice.recalls().expect());
      engine.apply(tick, batch, out);
      engine.takeOutcome().orThrowFault();
      nanos[phase] += THREAD.getCurrentThreadCpuTime() - began;
      bytes += phase == 0 ? 0 : THREAD.getCurrentThreadAllocatedBytes() - allocated;
      positions += phase == 0 ? 0 : batch.size();
      calm += phase == 0 ? batch.size() : 0;
      held = Math.max(held, engine.count(Counter.HELD));
      alerts += out.alerts();
      alertSum.update(out.array(), 0, out.size());
      out.clear();
      if (i % 300 == 0) {
        var file = new ByteArrayOutputStream();
        began = THREAD.getCurrentThreadCpuTime();
        var captured = engine.capture();
        captureNanos = Math.max(captureNanos, THREAD.getCurrentThreadCpuTime() - began);
        captured.writeTo(file);
        stateSum.update(file.toByteArray());
        saved = Math.max(saved, file.size());
      }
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
  }
}
