import dev.waypost.model.*;
import it.unimi.dsi.fastutil.longs.*;
import java.io.*;
import java.util.*;

/// Ways to learn a gateway's operators, on a file of ShardEntries, with the cache emptied before each
/// round. See ../fewer-entries.md.
public class OperatorsCost {
  interface Way {
    boolean isNew(BitSet set, byte[] rows);
  }

  static final long[] SWEEP = new long[1 << 20];
  static final long[] CODES = new long[4096];
  static long sink;

  static int codes(byte[] rows) {
    int count = 0;
    for (int at = 0; at < rows.length; at = PositionCursor.endOfRow(rows, at, rows.length)) {
      CODES[count++] = DeviceKey.operatorCode(rows, at);
    }
    return count;
  }

  static Way twoLoops(Long2IntOpenHashMap numbers) {
    return (set, rows) -> {
      boolean grows = false;
      for (int i = 0, count = codes(rows); i < count; i++) {
        int number = numbers.get(CODES[i]);
        grows |= number < 0 || !set.get(number);
      }
      return grows;
    };
  }

  static Way oneLoop(Long2IntOpenHashMap numbers) {
    return (set, rows) -> {
      boolean grows = false;
      for (int at = 0; at < rows.length; at = PositionCursor.endOfRow(rows, at, rows.length)) {
        int number = numbers.get(DeviceKey.operatorCode(rows, at));
        grows |= number < 0 || !set.get(number);
      }
      return grows;
    };
  }

  public static void main(String[] args) throws IOException {
    List<List<byte[]>> rounds = new ArrayList<>();
    var dense = new Long2IntOpenHashMap();
    var sparse = new Long2IntOpenHashMap(16, 0.25f);
    long rows = 0;
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      for (int entry = 0; in.available() > 0; entry++) {
        if (entry % 3 == 0) rounds.add(new ArrayList<>());
        byte[] all = in.readNBytes(in.readInt());
        int from = 0;
        for (var row = PositionCursor.over(all); row.next(); ) {
          long code = DeviceKey.operatorCode(all, row.offset());
          dense.putIfAbsent(code, dense.size());
          sparse.putIfAbsent(code, sparse.size());
          if (++rows % 200 == 0) {
            rounds.getLast().add(Arrays.copyOfRange(all, from, from = row.offset() + row.length()));
          }
        }
      }
    }
    BitSet[] sets = new BitSet[64];
    Arrays.setAll(sets, _ -> new BitSet());
    Arrays.stream(sets).forEach(set -> set.set(0, dense.size()));
    Map<String, Way> ways = new LinkedHashMap<>();
    ways.put("only the walk", (_, batch) -> codes(batch) < 0);
    ways.put("two loops, dense", twoLoops(dense));
    ways.put("two loops, sparse", twoLoops(sparse));
    ways.put("one loop, dense", oneLoop(dense));
    ways.put("one loop, sparse", oneLoop(sparse));
    Map<String, List<Double>> nanos = new LinkedHashMap<>();
    for (int pass = 0; pass < 15; pass++) {
      for (var way : ways.entrySet()) {
        long took = 0;
        for (List<byte[]> round : rounds) {
          for (int i = 0; i < SWEEP.length; i += 8) sink += SWEEP[i]++;
          List<byte[]> read = round.stream().map(byte[]::clone).toList();
          long before = System.nanoTime();
          for (int i = 0; i < read.size(); i++) sink += way.getValue().isNew(sets[i % 64], read.get(i)) ? 1 : 0;
          took += System.nanoTime() - before;
        }
        nanos.computeIfAbsent(way.getKey(), _ -> new ArrayList<>()).add((double) took / rows);
      }
    }
    nanos.forEach((name, all) -> System.out.printf("%-18s least %5.1f  median %5.1f%n", name, Collections.min(all), all.stream().sorted().toList().get(7)));
  }
}
