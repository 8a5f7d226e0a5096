package dev.waypost.store;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.zip.*;

/// The CPU of each step that a row takes outside the engine, on a file of ShardEntries.
public class RowCost {
  interface Step {
    void run() throws Exception;
  }

  static final Map<String, List<Double>> NANOS = new LinkedHashMap<>();
  static final long START = 1_799_000_000_000L;
  static long rows;
  static long sink;

  static void time(String name, Step step) throws Exception {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = threads.getCurrentThreadAllocatedBytes();
    step.run();
    NANOS.computeIfAbsent(name + " B", _ -> new ArrayList<>()).add((double) (threads.getCurrentThreadAllocatedBytes() - allocated) / rows);
    long took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    NANOS.computeIfAbsent(name, _ -> new ArrayList<>()).add((double) took / rows);
  }

  static List<byte[]> read(String file) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    try (var in = new DataInputStream(new FileInputStream(file))) {
      while (in.available() > 0) {
        entries.add(in.readNBytes(in.readInt()));
        rows += new PositionBatch().decode(entries.getLast(), 0, entries.getLast().length).size();
      }
    }
    return entries;
  }

  static void report() {
    NANOS.forEach(
        (name, all) -> {
          Collections.sort(all);
          System.out.printf("%-10s least %6.1f  median %6.1f%n", name, all.get(0), all.get(all.size() / 2));
        });
  }

  static void parse(byte[] entry) {
    for (var row = PositionCursor.over(entry); row.next(); ) {
      sink += row.timeMillis();
    }
  }

  static void check(byte[] entry) {
    for (var row = PositionCursor.over(entry); row.next(); ) {
      row.validate();
      sink += row.slot();
    }
  }

  public static void main(String[] args) throws Exception {
    List<byte[]> entries = read(args[0]);
    var type = Class.forName("dev.waypost.cluster.delay.OperatorNumbers");
    var maker = type.getDeclaredConstructor();
    var addTo = type.getDeclaredMethod("addTo", BitSet.class, byte[].class);
    maker.setAccessible(true);
    addTo.setAccessible(true);
    Object numbers = maker.newInstance();
    var carried = new BitSet();
    var batch = new PositionBatch();
    // A second argument is how many operators are held up once a second.
    List<Map<String, Hindrance>> hindrances = new ArrayList<>();
    for (int i = 0; i < entries.size(); i += 10) {
      hindrances.add(new HashMap<>(Map.of(Hindrance.EVERYONE, new Hindrance(1000 + i / 100 * 50, 0, false))));
      for (int operator = 0; args.length > 1 && operator < Integer.parseInt(args[1]); operator++) {
        hindrances.getLast().put("op" + operator, new Hindrance(i, 0, false));
      }
    }
    var sum = new CRC32C();
    for (int pass = 0; pass < 11; pass++) {
      time("parse", () -> entries.forEach(RowCost::parse));
      time("check", () -> entries.forEach(RowCost::check));
      time("flow", () -> entries.forEach(entry -> sink += FlowKey.ofBatch(entry, START).hashCode()));
      time("operators", () -> { for (byte[] entry : entries) addTo.invoke(numbers, carried, entry); });
      var packer = new dev.waypost.model.pack.RowPacker();
      var packed = new ByteWriter();
      time("pack", () -> entries.forEach(entry -> { packed.clear(); packer.pack(entry, 0, entry.length, packed); }));
      time("decode", () -> entries.forEach(entry -> batch.decode(entry, 0, entry.length)));
      var head = new PositionHead(START * 1000, SegmentSizes.DEFAULT, 100 << 20);
      time("+append", () -> {
        for (int i = 0; i < entries.size(); i++) {
          head.setHindrances(hindrances.get(i / 10));
          long stamp = (START + 100 * i + 100) * 1000 + i * 7919 % 3000;
          head.append(Arrival.of(stamp, 0, true), 77, batch.decode(entries.get(i), 0, entries.get(i).length));
        }
      });
      time("index", () -> head.forEach("op0", 5, 6, _ -> true));
      sum.reset();
      time("code", () -> head.capture().writeTo(new PageWriter(new CheckedOutputStream(OutputStream.nullOutputStream(), sum))));
    }
    report();
    System.out.printf("%d rows, segment %x%n", rows, sum.getValue());
  }
}
