import dev.waypost.model.*;
import dev.waypost.model.pack.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;
import java.util.zip.*;

/// For a Duel: each pass over the batches of one shard, 200 ms to an entry, with the caches emptied
/// before each: FILE-OF-ShardEntries [epoch]. With the second word, every row has that rare field.
public class BatchCost {
  static final List<byte[]> entries = new ArrayList<>();
  static final long[] OTHER = new long[8 << 20];
  static final Map<String, Double> PASS = new LinkedHashMap<>();
  static final PositionBatch owners = new PositionBatch(), standbys = new PositionBatch();
  static final PositionBatch[] parts = Stream.generate(PositionBatch::new).limit(8).toArray(PositionBatch[]::new);
  static final RowPacker packer = new RowPacker();
  static final RowUnpacker unpacker = new RowUnpacker();
  static final ByteWriter packed = new ByteWriter();
  static final byte[] partsOfRows = new byte[1 << 16];
  static long rows, sink;

  public static void setUp(String[] args) throws IOException {
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      while (in.available() > 0 && entries.size() < 60) {
        var out = new PositionWriter();
        for (int i = 0; i < 2; i++) {
          byte[] plain = in.readNBytes(in.readInt());
          for (var row = PositionCursor.over(plain); row.next(); rows++) {
            out.add(plain, row.offset(), args.length > 1 ? 3 : row.epoch(), row.seq(), row.timeMillis(), row.latE7(), row.lonE7(),
                row.accuracyDm(), row.speedDmps(), row.floor(), row.receivedAtMillis());
          }
        }
        entries.add(out.toByteArray());
      }
    }
  }

  static void time(String name, Runnable step) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    double nanos = (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / rows;
    PASS.merge(name, nanos, Double::sum);
    PASS.merge("all", nanos, Double::sum);
  }

  static void deal(PositionBatch batch) {
    int[] sizes = new int[parts.length];
    for (int row = 0; row < batch.size(); row++) sizes[partsOfRows[row] = (byte) (batch.slot(row) & 7)]++;
    batch.deal(partsOfRows, sizes, parts);
  }

  static void emptyCaches() {
    for (int at = 0; at < OTHER.length; at += 8) sink += OTHER[at];
  }

  public static Map<String, Double> pass() {
    PASS.clear();
    var sum = new CRC32();
    for (byte[] entry : entries) {
      emptyCaches();
      packed.clear();
      time("owner decodes", () -> owners.clear().append(entry, 0, entry.length));
      time("owner packs", () -> packer.pack(owners, packed));
      emptyCaches();
      time("owner deals", () -> deal(owners));
      int size = packed.size();
      packed.i64(0).i64(0);
      emptyCaches();
      time("standby unpacks", () -> unpacker.unpack(new ByteReader(packed.array(), 0, size), standbys));
      time("standby deals", () -> deal(standbys));
      sum.update(packed.array(), 0, size);
      if (!Arrays.equals(standbys.array(), 0, standbys.end(), entry, 0, entry.length)) throw new AssertionError();
    }
    PASS.put("checksum", (double) sum.getValue());
    return new LinkedHashMap<>(PASS);
  }
}
