package dev.waypost.comparisons;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One thread, data preloaded: index look-up and a per-device inside-set diff. A fix whose seq is
 * not above the device's last is dropped. Usage: Kernel DIR jts|jts-simple|s2[:MAX_EDGES].
 */
public final class Kernel implements Hits.Alerts {
  private static final int PASSES = 3;

  private long enters, exits, firstFixEnters, containing;

  public static void main(String[] args) throws IOException {
    Path dir = Path.of(args[0]);
    Positions positions = new Positions(dir);
    Function<List<PeerZone>, ZoneIndex> builder = builder(args[1].split(":", -1));
    long emptyHeap = CostMeter.liveHeap();
    List<PeerZone> zones = PeerZone.read(dir);
    int zoneCount = zones.size();
    double start = CostMeter.cpuSeconds();
    Map<String, ZoneIndex> byName = ZoneIndex.perOperator(zones, builder);
    double buildSeconds = CostMeter.cpuSeconds() - start;
    zones.clear(); // only what the index retains counts as its memory
    long bytes = CostMeter.liveHeap() - emptyHeap;
    ZoneIndex[] indexes =
        positions.operatorNames.stream()
            .map(name -> byName.getOrDefault(name, ZoneIndex.EMPTY))
            .toArray(ZoneIndex[]::new);

    Kernel k = new Kernel();
    k.run(positions, indexes); // warm-up
    double[] rates = new double[PASSES];
    for (int pass = 0; pass < PASSES; pass++) {
      k = new Kernel();
      start = CostMeter.cpuSeconds();
      k.run(positions, indexes);
      rates[pass] = positions.size / (CostMeter.cpuSeconds() - start);
    }
    Arrays.sort(rates);
    System.out.printf(
        "%s %s: %.0f fixes/CPU-s (%.0f-%.0f), %d alerts (%d enter, %d exit, %d at first fix), "
            + "%.2f zones/fix, %d B/zone, build %.1f CPU-s%n",
        dir.getFileName(),
        args[1],
        rates[PASSES / 2],
        rates[0],
        rates[PASSES - 1],
        k.enters + k.exits,
        k.enters,
        k.exits,
        k.firstFixEnters,
        (double) k.containing / positions.size,
        bytes / zoneCount,
        buildSeconds);
  }

  private static Function<List<PeerZone>, ZoneIndex> builder(String[] kind) {
    return switch (kind[0]) {
      case "jts" -> zones -> new JtsIndex(zones, true);
      case "jts-simple" -> zones -> new JtsIndex(zones, false);
      case "s2" -> zones -> new S2Index(zones, kind.length > 1 ? Integer.parseInt(kind[1]) : 10);
      default -> throw new IllegalArgumentException("unknown kernel " + kind[0]);
    };
  }

  @SuppressWarnings("ReferenceEquality") // The diff returns the same array when nothing changed.
  private void run(Positions p, ZoneIndex[] indexes) {
    int[][] inside = new int[p.deviceNames.size()][];
    long[] lastSeq = new long[inside.length];
    Hits hits = new Hits();
    for (int i = 0; i < p.size; i++) {
      int device = p.device[i];
      int[] before = inside[device];
      if (before != null && p.seq[i] <= lastSeq[device]) continue;
      lastSeq[device] = p.seq[i];
      hits.size = 0;
      indexes[p.operator[i]].find(p.lat[i], p.lon[i], hits);
      containing += hits.size;
      if (before == null) firstFixEnters += hits.size;
      int[] now = hits.diff(before == null ? Hits.NONE : before, this);
      if (now != before) inside[device] = now;
    }
  }

  @Override
  public void alert(int zone, boolean enter) {
    if (enter) enters++;
    else exits++;
  }
}
