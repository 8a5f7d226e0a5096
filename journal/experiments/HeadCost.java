package dev.waypost.store;

import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;

/// The CPU and garbage of the positions' head, on a file of ShardEntries: FILE FOLDER [OPERATORS-HELD-UP].
/// It uses only what release 0.5.0 has too, and prints the last segment's checksum.
public class HeadCost {
  interface Step {
    void run() throws Exception;
  }

  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final Map<String, List<Double>> FIGURES = new LinkedHashMap<>();
  static final Map<String, Double> PASS = new LinkedHashMap<>();
  static final long START = 1_799_000_000_000L;

  static void time(String name, long count, Step step) throws Exception {
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    long before = THREADS.getCurrentThreadCpuTime();
    step.run();
    PASS.merge(name + " ns", (double) (THREADS.getCurrentThreadCpuTime() - before) / count, Double::sum);
    PASS.merge(name + " B", (double) (THREADS.getCurrentThreadAllocatedBytes() - allocated) / count, Double::sum);
  }

  public static void main(String[] args) throws Exception {
    List<byte[]> entries = new ArrayList<>();
    var batch = new PositionBatch();
    long rows = 0;
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      while (in.available() > 0) {
        entries.add(in.readNBytes(in.readInt()));
        rows += batch.decode(entries.getLast(), 0, entries.getLast().length).size();
      }
    }
    List<Position> asked = new ArrayList<>();
    for (var row = PositionCursor.over(entries.get(100)); row.next() && asked.size() < 2000; ) {
      asked.add(row.toPosition());
    }
    List<Map<String, Hindrance>> hindrances = new ArrayList<>();
    for (int i = 0; i < entries.size(); i += 10) {
      hindrances.add(new HashMap<>(Map.of(Hindrance.EVERYONE, new Hindrance(1000 + i / 100 * 50, 0, false))));
      for (int operator = 0; args.length > 2 && operator < Integer.parseInt(args[2]); operator++) {
        hindrances.getLast().put("op" + operator, new Hindrance(i, 0, false));
      }
    }
    DurableFiles.deleteTree(Path.of(args[1]));
    var folder = new SegmentFolder(Path.of(args[1]));
    var slots = new SlotRange(SlotRange.SLOTS * 3 / 12, SlotRange.SLOTS * 4 / 12 + 1);
    var history = ShardHistory.open(folder, slots, Manifest.empty(slots), Runnable::run);
    for (int pass = 0; pass < 9; pass++) {
      long base = START + 1000L * pass;
      for (int i = 0; i < entries.size(); i++) {
        long stamp = Math.max(history.lastStamp() + 1, (base + 60_000L * pass + 100 * i + 100) * 1000 + i * 7919 % 30_000);
        var context = new ShardHistory.Context(77, 0, List.of(), List.of(), hindrances.get(i / 10));
        batch.decode(entries.get(i), 0, entries.get(i).length);
        time("append", rows, () -> history.append(stamp, batch, new byte[0], 0, context));
      }
      long last = history.lastStamp();
      Step track = () -> { for (Position each : asked) history.positions().forEachSince(each.operator(), each.device(), last, _ -> true); };
      time("index", rows, () -> history.positions().forEachSince("op0", "none", last, _ -> true));
      time("track in head", asked.size(), track);
      time("code", rows, history::cut);
      time("track in file", asked.size(), track);
      PASS.forEach((name, figure) -> FIGURES.computeIfAbsent(name, _ -> new ArrayList<>()).add(figure));
      PASS.clear();
    }
    FIGURES.forEach((name, all) -> {
      Collections.sort(all);
      System.out.printf("%-18s least %8.1f  median %8.1f%n", name, all.get(0), all.get(all.size() / 2));
    });
    var sum = new CRC32();
    byte[] file = Files.readAllBytes(folder.file(history.segments().getLast()));
    sum.update(file);
    System.out.printf("%d rows, %.2f bytes each, segment %x%n", rows, (double) file.length / rows, sum.getValue());
    DurableFiles.deleteTree(Path.of(args[1]));
  }
}
