import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Engine;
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
import java.nio.file.*;
import java.util.*;
import java.util.zip.CRC32C;
import javax.management.ObjectName;

/// What `all` costs one shard's engine, phase by phase. The first pass meets the disasters with code
/// that was compiled for a calm day, and the later ones are warm.
///
/// `java -cp waypost.jar:. DisasterCost SCALE PASSES FILE`, once it is compiled, with a node's
/// options for Java. FILE keeps the positions between runs. The redraw comes at second 100, and the
/// backlogs take from 110 to 170. `-Drehearse=true` has a rehearsal first, `-Dvectors=true`
/// turns those on, and `-Dprofiler=LIBRARY
/// -Dphase=NAME` profiles a phase of the last pass.
public class DisasterCost {
  static final long START = 1_800_000_000_000L;
  static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final TreeMap<Integer, String> PHASES = new TreeMap<>(Map.of(0, "start", 700, "calm", 1_000, "redraw", 1_050, "sweep", 1_150, "drain", 1_750, "after"));
  static final int TICKS = 1_850;

  public static void main(String[] args) throws Exception {
    var timing = new Scenario.Timing(TICKS * 100, 100_000, 0, 5_000);
    var scenario = new Scenario(Workload.ALL, 7001, Double.parseDouble(args[0]), "", timing, Scenario.Conditions.USUAL);
    var fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, 8);
    CatalogWriter zones = UnsavedZones.create();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) zones.edit(START - 86_400_000, read(batch.next()));
    Path file = Path.of(args[2]);
    if (!Files.exists(file)) record(fleet, file);
    if (Boolean.getBoolean("rehearse")) {
      var kind = dev.waypost.cluster.shard.Rehearsal.class.getDeclaredConstructors();
      var plain = Arrays.stream(kind).min(Comparator.comparingInt(each -> each.getParameterCount())).orElseThrow();
      plain.setAccessible(true);
      var rehearsal = (dev.waypost.cluster.shard.Rehearsal) (plain.getParameterCount() == 0 ? plain.newInstance() : plain.newInstance(new OffHeap()));
      long began = System.nanoTime();
      while (rehearsal.act(zones.catalog(), START - 600_000, () -> true) > 0) Thread.sleep(300);
      System.out.printf("rehearsed for %.1f s%n", (System.nanoTime() - began) / 1e9);
    }
    if (Boolean.getBoolean("vectors")) {
      var vectors = dev.waypost.engine.pipeline.Vectors.make().orElseThrow();
      for (int i = 0; i < 30_000; i++) vectors.practise();
      Thread.sleep(3_000);
      vectors.use(true);
    }
    long calm = zones.catalog().version();
    for (int pass = 1, passes = Integer.parseInt(args[1]); pass <= passes; pass++) {
      var engine = SlicedEngine.of(new Engine(zones.catalog(), new OffHeap()), SlotRange.ALL, Workers.ALONE);
      var out = new AlertWriter();
      var batch = new PositionBatch();
      var crc = new CRC32C();
      long nanos = 0, bytes = 0, rows = 0, alerts = 0, compiled = compilers();
      var line = new StringBuilder();
      try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
        for (int i = 0; i < TICKS; i++) {
          String phase = PHASES.floorEntry(i).getValue();
          boolean profiled = pass == passes && phase.equals(System.getProperty("phase"));
          if (profiled && PHASES.containsKey(i)) profile("start,event=" + System.getProperty("event", "cpu,interval=500us"));
          if (Boolean.getBoolean("phases") && PHASES.containsKey(i)) System.out.println("== " + phase);
          if (i == 1_000 && pass == 1) zones.edit(START + 100_000, read(fleet.edits(null).getFirst().feature()));
          int backlog = in.readInt();
          byte[] all = in.readNBytes(in.readInt());
          var tick = new Tick(START + (i + 1) * 100L, 100, i < 1_000 ? calm : calm + 1, Map.of(), i >= 1_000 && i < 1_750 ? Set.of(Tick.EVERYONE) : Set.of(), new Tick.Portion(backlog, 30_000));
          batch.decode(all, 0, all.length);
          long allocated = THREAD.getCurrentThreadAllocatedBytes(), began = THREAD.getCurrentThreadCpuTime();
          engine.apply(tick, batch, out);
          engine.takeOutcome().faults().forEach(Throwable::printStackTrace);
          nanos += THREAD.getCurrentThreadCpuTime() - began;
          bytes += THREAD.getCurrentThreadAllocatedBytes() - allocated;
          rows += batch.size();
          alerts += out.alerts();
          crc.update(out.array(), 0, out.size());
          out.clear();
          if (PHASES.containsKey(i + 1) || i + 1 == TICKS) {
            if (profiled) profile("stop,total,collapsed,file=profile.txt");
            line.append("%s %.2f s (%d ns, %d B, compilers %.1f s) | ".formatted(phase, nanos / 1e9, nanos / rows, bytes / rows, (compilers() - compiled) / 1e9));
            nanos = bytes = rows = 0;
            compiled = compilers();
          }
        }
      }
      System.out.printf("%s%,d alerts %08x%n", line, alerts, crc.getValue());
    }
  }

  static List<dev.waypost.geo.zone.Zone> read(byte[] features) throws IOException {
    return ZoneReader.readAll(new ByteArrayInputStream(features), ZoneOptions.DEFAULT, _ -> {});
  }

  /// The storm's gateways stand for 15 s, and then catch up by second 175.
  static void record(Fleet fleet, Path file) throws IOException {
    List<Gateway> gateways = fleet.gateways();
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (int i = 0; i < TICKS; i++) {
        long now = (i + 1) * 100L;
        long storm = i < 1_000 || i >= 1_750 ? now : i < 1_700 ? 100_000 + Math.max(0, i - 1_149) * 10_000L / 550 : 110_000 + (i - 1_699) * 1_300L;
        var rows = new PositionWriter();
        gateways.stream().filter(each -> !each.carriesStorm()).forEach(each -> each.emit(now, START, rows));
        int live = rows.size();
        gateways.stream().filter(Gateway::carriesStorm).forEach(each -> each.emit(storm, START, rows));
        out.writeInt(storm == now ? 0 : rows.size() - live);
        out.writeInt(rows.size());
        out.write(rows.array(), 0, rows.size());
      }
    }
  }

  static long compilers() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime() * 1_000_000;
  }

  static void profile(String options) throws Exception {
    ManagementFactory.getPlatformMBeanServer().invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "jvmtiAgentLoad",
        new Object[] {new String[] {System.getProperty("profiler"), '"' + options + '"'}}, new String[] {String[].class.getName()});
  }

  /// As on a node, its blocks are encrypted and leave the heap.
  static class OffHeap implements Spill {
    MemorySegment free = MemorySegment.NULL;

    public MemorySegment keep(byte[] block) {
      if (block.length > free.byteSize()) free = Arena.ofAuto().allocate(Math.max(block.length, 4 << 20));
      MemorySegment kept = free.asSlice(0, block.length).copyFrom(MemorySegment.ofArray(block));
      free = free.asSlice(block.length);
      return kept;
    }

    public boolean outlivesErasures() {
      return true;
    }
  }
}
