import dev.waypost.model.*;
import dev.waypost.model.pack.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// The CPU of a row from the socket to the engine's batch, on a file of ShardEntries. See ../one-batch.md.
public class EntryCost {
  static final Map<String, List<Double>> NANOS = new LinkedHashMap<>();
  static long rows;
  static long sink;

  static void time(String name, Runnable step) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    long took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    NANOS.computeIfAbsent(name, _ -> new ArrayList<>()).add((double) took / rows);
  }

  static void check(byte[] entry) {
    for (var row = PositionCursor.over(entry); row.next(); ) {
      row.validate();
      sink += row.slot();
    }
  }

  public static void main(String[] args) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      while (in.available() > 0) {
        entries.add(in.readNBytes(in.readInt()));
      }
    }
    var batch = new PositionBatch();
    var packer = new RowPacker();
    var unpacker = new RowUnpacker();
    var out = new ByteWriter();
    List<byte[]> packed = new ArrayList<>();
    for (byte[] e : entries) {
      out.clear();
      packer.pack(batch.decode(e, 0, e.length), out);
      rows += batch.size();
      packed.add(out.i64(0).i64(0).toByteArray());
    }
    for (int pass = 0; pass < 15; pass++) {
      time("check", () -> entries.forEach(EntryCost::check));
      time("decode", () -> entries.forEach(e -> batch.decode(e, 0, e.length)));
      time("owner", () -> entries.forEach(e -> { out.clear(); packer.pack(batch.clear().append(e, 0, e.length), out); }));
      time("standby", () -> packed.forEach(e -> unpacker.unpack(new ByteReader(e, 0, e.length - 16), batch)));
    }
    NANOS.forEach((name, all) -> System.out.printf("%-10s least %6.1f  median %6.1f%n", name, Collections.min(all), all.stream().sorted().toList().get(all.size() / 2)));
  }
}
