import dev.waypost.engine.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.*;

/// One shard's share of each disaster, on the engine alone: CPU, heap and the longest tick.
/// Run: java -Xmx6g -cp cli/target/waypost.jar journal/experiments/EngineDisasters.java
public class EngineDisasters {
  static final int SHARD_DEVICES = 333_000;
  static final long T0 = 1_800_000_000_000L;
  final CatalogWriter zones = CatalogWriter.inMemory();
  final Engine engine = new Engine(zones.catalog());
  final PositionWriter rows = new PositionWriter();
  final AlertWriter out = new AlertWriter();
  final Random random = new Random(1);
  long wall = T0, cpu, worst;

  public static void main(String[] args) throws Exception {
    for (int round = 0; round < 2; round++) {
      System.out.println(round == 0 ? "Warming up" : "Measuring");
      new EngineDisasters().redraw();
      new EngineDisasters().storm();
      new EngineDisasters().outages();
      if (args.length == 0) for (int count : new int[] {500, 5_000, 50_000}) new EngineDisasters().pairs(count);
    }
  }

  void redraw() throws Exception {
    zones.edit(wall, List.of(Zone.of("op", "city", Shape.circle(10, 50, 50_000))));
    long empty = heap();
    for (int seq = 1; seq <= 6; seq++) round(SHARD_DEVICES, seq, wall);
    report("parked, heap " + (heap() - empty) / SHARD_DEVICES + " B/device", 6L * SHARD_DEVICES);
    snapshot();
    zones.edit(wall, List.of(Zone.of("op", "city", Shape.circle(20, 50, 50_000))));
    round(SHARD_DEVICES / 2, 7, wall);
    report("redraw, reporting", SHARD_DEVICES / 2);
    for (int i = 0; i < 200; i++) tick(50);
    report("redraw, swept", SHARD_DEVICES / 2);
    tick(7_200_000);
    cpu = worst = 0;
    for (int i = 0; i < 1_400; i++) {
      zones.edit(wall, List.of(Zone.of("op", "z" + i, Shape.circle(12, 50, 50))));
      tick(50);
    }
    report("steady edits, all silent for hours (per second)", 60);
  }

  void storm() throws Exception {
    int devices = 25_000;
    for (int seq = 1; seq <= 6; seq++) round(devices, seq, wall);
    long before = heap();
    long base = wall - 30_000;
    tick(1_800_000);
    cpu = worst = 0;
    for (int top = 366; top > 7; top -= 20) {
      for (int i = 0; i < devices; i++) {
        for (int seq = top; seq > Math.max(7, top - 20); seq--) {
          double lat = 50 + i % 1_000 * 1e-4 + random.nextGaussian() * 1e-5;
          rows.add(Position.of("op", "d" + i, seq, base + seq * 5_000L, lat, 10 + i / 1_000 * 1e-4));
        }
        if (rows.rows() >= 20_000) tick(50);
      }
    }
    tick(50);
    report("storm, held at " + (heap() - before) / (359L * devices) + " B each", 359L * devices);
    snapshot();
    send(devices, 7, base + 35_000, 50, 50);
    report("storm, released", 360L * devices);
  }

  void outages() throws Exception {
    int devices = 100_000;
    for (int seq = 1; seq <= 6; seq++) round(devices, seq, wall);
    long before = heap();
    for (int i = 1; i <= 10; i++) {
      tick(100_000);
      round(devices, 6 + 21 * i, wall);
      tick(70_000);
    }
    report("ten outages given up, heap " + (heap() - before) / devices + " B/device", 10L * devices);
    snapshot();
  }

  void pairs(int count) throws Exception {
    List<Zone> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      double radius = 25 * Math.pow(50, random.nextDouble());
      Shape shape = Shape.circle(10 + random.nextDouble(.04), 50 + random.nextDouble(.027), radius);
      all.add(Zone.of("op", "z" + i, shape));
    }
    zones.edit(wall, all);
    long before = heap() - zones.catalog().tileBytes();
    for (int seq = 1; seq <= 60; seq++) {
      for (int i = 0; i < 1_000; i++) {
        double lon = 10.005 + i % 32 * 4e-4 + seq * 3e-4;
        rows.add(Position.of("op", "d" + i, seq, wall, 50.005 + i / 32 * 5e-4, lon));
      }
      tick(5_000);
    }
    long open = engine.queries().openEpisodes("op", null, null, null, 1_000).size();
    long bytes = heap() - zones.catalog().tileBytes() - before;
    report(count + " zones, " + open / 1_000 + " open a truck, " + bytes / open + " B/pair", 60_000);
  }

  void round(int devices, long seq, long time) {
    send(devices, seq, time, (devices + 99) / 100, 50);
  }

  void send(int devices, long seq, long time, int perTick, int tickMillis) {
    for (int i = 0; i < devices; i++) {
      double lat = 50 + i % 1_000 * 1e-4 + random.nextGaussian() * 1e-5;
      rows.add(Position.of("op", "d" + i, seq, time, lat, 10 + i / 1_000 * 1e-4));
      if (rows.rows() == perTick || i == devices - 1) tick(tickMillis);
    }
  }

  void tick(long millis) {
    wall += millis;
    long start = now();
    engine.apply(Tick.of(wall, millis, zones.catalog().version()), rows.array(), 0, rows.size(), out);
    long used = now() - start;
    cpu += used;
    worst = Math.max(worst, used);
    rows.clear();
    out.clear();
  }

  void snapshot() throws Exception {
    long[] bytes = {0};
    long start = now();
    Snapshot snapshot = engine.capture();
    long captured = now();
    snapshot.writeTo(
        new OutputStream() {
          public void write(int b) { bytes[0]++; }
          public void write(byte[] b, int from, int length) { bytes[0] += length; }
        });
    System.out.printf("  snapshot: capture %d ms, write %d ms, %d MB%n",
        (captured - start) / 1_000_000, (now() - captured) / 1_000_000, bytes[0] >> 20);
  }

  void report(String what, long items) {
    System.out.printf("%s: %,d ns each, longest tick %d ms, %,d alerts so far%n",
        what, cpu / items, worst / 1_000_000, engine.count(Counter.ALERTS));
    cpu = worst = 0;
  }

  static long now() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long heap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
