import dev.waypost.engine.*;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.*;
import dev.waypost.engine.storage.*;
import dev.waypost.engine.tick.*;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.*;
import dev.waypost.geo.zone.*;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// What it costs to copy one shard of scale 1 (333,000 devices), whole or as changes.
/// `java -Xmx6g -XX:+UseTransparentHugePages -cp waypost.jar HandOffCost.java`
public class HandOffCost {
  static final long START = 1_767_225_600_000L;
  static List<byte[]> ticks;
  static ZoneCatalog zones;

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    var offline = new Offline(new Fleet(new Territory(Scenario.of(Workload.DAY, 7, 1 / 12.0, 170_000)), FleetSlice.WHOLE, 8), START);
    ticks = (List<byte[]>) field(offline, "ticks");
    zones = ((CatalogWriter) field(offline, "zones")).catalog();
    Engine engine = new Engine(zones);
    judge(engine, 0, 80);
    var out = new ByteArrayOutputStream(96 << 20);
    judge(engine, 80, 130);
    for (int s = 130; s < 170; s += 10) {
      out.reset();
      long t0 = cpu();
      engine.audit();
      long t1 = cpu();
      var snapshot = engine.capture();
      long t2 = cpu();
      snapshot.writeTo(out);
      long t3 = cpu();
      var in = new ByteArrayInputStream(out.toByteArray());
      long t4 = cpu();
      Engine loaded = Engine.restore(zones, Spill.HEAP, in, SlotRange.ALL);
      long t5 = cpu();
      Pipeline p = (Pipeline) field(engine, "pipeline");
      long[] before = p.world.rows.words.clone();
      Map<String, byte[][]> parts = s == 160 ? parts(p) : null;
      System.out.printf("audit %d, capture %d, write %d, load %d ms, %d MB; 5 s and 5 s more: warm %d %d, loaded %d %d ms %s%n",
          t1 - t0, t2 - t1, t3 - t2, t5 - t4, out.size() >> 20,
          judge(engine, s, s + 5), judge(engine, s + 5, s + 10), judge(loaded, s, s + 5), judge(loaded, s + 5, s + 10), engine.digest() == loaded.digest());
      if (s == 160) { changes(p, before); changes(parts, parts(p)); }
    }
  }

  static void changes(Pipeline p, long[] before) {
    int n = p.table.size(), extras = 0;
    double total = 0;
    for (int w = 0; w < DeviceRow.WORDS; w++) {
      long bytes = 0;
      for (int i = 0; i < n; i++) {
        long a = before[Rows.offset(i) + w], b = p.world.rows.words[Rows.offset(i) + w];
        bytes += width((int) b - (int) a) + width((int) (b >> 32) - (int) (a >> 32));
      }
      total += bytes;
      System.out.printf("%d:%.1f ", w, (double) bytes / n);
    }
    var w = new StateWriter();
    for (var e : p.world.rows.extras) if (e != null) { extras++; e.writeTo(w); }
    System.out.printf("%nchanged in 10 s: %.1f B a device without tags; %d extras in %d B%n", total / n, extras, w.bytes.size());
  }

  static Map<String, byte[][]> parts(Pipeline p) throws Exception {
    int n = p.table.size();
    Map<String, byte[][]> parts = new TreeMap<>();
    var rows = p.world.rows;
    rows.episodes.beginSnapshot();
    var page = rows.episodes.page(0, n);
    var codec = new RowCodec();
    for (String name : List.of("row", "episodes", "ledger", "outages", "extras", "tentatives")) {
      byte[][] all = new byte[n][];
      var w = new StateWriter();
      for (int i = 1; i < n; i++, w.bytes.clear()) {
        var e = rows.extras[i];
        switch (name) {
          case "row" -> codec.write(rows.words, Rows.offset(i), w.bytes);
          case "episodes" -> page.write(i, w);
          case "tentatives" -> rows.tentatives.write(i, w.bytes);
          case "extras" -> { if (e != null) e.writeTo(w); }
          default -> { if (e != null && field(e, name) instanceof Object o) o.getClass().getMethod("writeTo", StateWriter.class).invoke(o, w); }
        }
        all[i] = w.bytes.toByteArray();
      }
      parts.put(name, all);
    }
    return parts;
  }

  static void changes(Map<String, byte[][]> before, Map<String, byte[][]> after) {
    after.forEach((name, all) -> {
      double total = 0, changed = 0, some = 0;
      for (int i = 1; i < all.length; i++) {
        total += all[i].length;
        some += all[i].length > 1 ? 1 : 0;
        changed += Arrays.equals(all[i], before.get(name)[i]) ? 0 : all[i].length;
      }
      System.out.printf("%s: %.0f devices, %.1f B a device, %.1f in those that changed%n", name, some, total / all.length, changed / all.length);
    });
    double[] widths = new double[DeviceRow.WORDS];
    byte[][] rows = after.get("row");
    for (int i = 1; i < rows.length; i++) for (int w = 0; w < 27; w++) { int t = rows[i][1 + w / 2] >> 4 * (w & 1); widths[w] += ((1 << (t & 3)) >> 1) + ((1 << (t >> 2 & 3)) >> 1); }
    for (int w = 0; w < 27; w++) System.out.printf("%d:%.1f ", w + 3, widths[w] / rows.length);
  }

  static int width(int d) { return (39 - Integer.numberOfLeadingZeros(d << 1 ^ d >> 31)) >> 3; }

  static long judge(Engine engine, int fromSecond, int toSecond) {
    var alerts = new AlertWriter();
    long start = cpu();
    for (int i = 20 * fromSecond; i < 20 * toSecond; i++, alerts.clear()) {
      engine.apply(Tick.of(START + (i + 1L) * 50, 50, zones.version()), ticks.get(i), 0, ticks.get(i).length, alerts);
      engine.takeMended(); engine.takeCloseCalls(); engine.takeLate(); engine.takeAmendments();
    }
    return cpu() - start;
  }

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000; }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
