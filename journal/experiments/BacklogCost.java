import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/// CPU and bytes allocated for each position of a backlog, in each order of arrival, against the
/// same positions sent live. With an argument, for faulty counters instead. Run with waypost.jar as the class path.
public class BacklogCost {
  static final int DEVICES = 10_000, BEFORE = 6, LENGTH = 360, PART = 30;
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) {
    CatalogWriter zones = CatalogWriter.inMemory();
    List<Zone> all = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      all.add(Zone.of("op", "z" + i, Shape.circle(10 + random.nextDouble(), 50 + random.nextDouble(), 100)));
    }
    zones.edit(0, all);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<String> orders = args.length > 0
        ? List.of("live", "live, no seq", "live, stuck", "live, by 10")
        : List.of("live", "oldest-first", "live-first", "newest-first");
    var inputs = orders.stream().map(BacklogCost::entries).toList();
    long[] best = new long[4];
    for (int pass = 0; pass < 5; pass++) {
      for (int k = 0; k < 4; k++) {
        Engine engine = new Engine(zones.catalog());
        AlertWriter out = new AlertWriter();
        long cpu = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes();
        long elapsed = (k == 0 || args.length > 0 ? 5_000L * (BEFORE + LENGTH) : 10_000) / inputs.get(k).size();
        for (byte[] rows : inputs.get(k)) {
          engine.apply(Tick.of(START + 2_000_000, elapsed, zones.catalog().version()), rows, 0, rows.length, out);
        }
        engine.finish(out);
        long n = (long) DEVICES * (BEFORE + LENGTH);
        long ns = (threads.getCurrentThreadCpuTime() - cpu) / n;
        best[k] = pass == 0 ? ns : Math.min(best[k], ns);
        if (pass == 4) {
          System.out.printf("%s %d ns %d B, %d alerts; ", orders.get(k), best[k],
              (threads.getCurrentThreadAllocatedBytes() - bytes) / n, out.alerts());
        }
      }
    }
    System.out.println();
  }

  static List<byte[]> entries(String order) {
    List<byte[]> entries = new ArrayList<>();
    PositionWriter rows = new PositionWriter();
    int end = BEFORE + LENGTH;
    int part = order.startsWith("live,") || order.equals("live") ? 1 : PART;
    for (int from = 0, to; from < end; from = to) {
      to = from < BEFORE ? from + 1 : from + part;
      for (int device = 0; device < DEVICES; device++) {
        for (int i = from; i < to; i++) {
          int seq = i < BEFORE ? i + 1 : switch (order) {
            case "newest-first" -> end - (i - BEFORE);
            case "live-first" -> i == BEFORE ? end : i;
            default -> i + 1;
          };
          long sent = switch (order) {
            case "live, no seq" -> Position.ABSENT;
            case "live, stuck" -> 0;
            case "live, by 10" -> seq * 10L;
            default -> seq;
          };
          Random noise = new Random((device * 1_000L + seq) * 0x9e3779b97f4a7c15L);
          double east = device % 2 * seq * 0.0007 + noise.nextGaussian() * 4e-5;
          if (noise.nextInt(200) > 0 || seq <= BEFORE) {
            rows.add(Position.of("op", "truck-" + device, sent, START + seq * 5_000L,
                50 + device / (double) DEVICES + noise.nextGaussian() * 3e-5, 10 + device % 97 / 140.0 + east).withAccuracy(5));
          }
        }
        if (rows.rows() >= 4_000) {
          entries.add(rows.toByteArray());
          rows.clear();
        }
      }
    }
    entries.add(rows.toByteArray());
    return entries;
  }
}
