package dev.waypost.store;

import com.github.luben.zstd.Zstd;
import dev.waypost.model.*;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.*;
import net.jpountz.lz4.LZ4Factory;

/// The ways to pack an entry that lost: general compressors, and differences from each device's last
/// row in the same round. The latter takes only rows with seq and time, and trusts a 64-bit hash.
public class OtherPackings {
  static final int STRIDE = 16;
  static final int[] ORDERS = {0, 0, 9, 9, 3, 2};

  /// For each device: six fields, and the last step of the first four. Its key is not restored.
  static final class Deltas {
    final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(400_000);
    final long[] last = new long[400_000 * STRIDE];
    final long[] now = new long[6];
    final BitWriter out = new BitWriter();
    int devices;

    byte[] pack(byte[] entry) {
      out.clear();
      for (var row = PositionCursor.over(entry); row.next(); ) {
        out.reserve(16);
        int number = numbers.putIfAbsent(DeviceKey.tableHash(entry, row.offset()), devices + 1);
        now[0] = row.seq();
        now[1] = row.timeMillis();
        now[2] = row.latE7();
        now[3] = row.lonE7();
        now[4] = row.accuracyDm();
        now[5] = row.speedDmps();
        if (number == 0) { // Stands for a row as RowPacker codes it.
          System.arraycopy(now, 0, last, ++devices * STRIDE, 6);
          out.put(0, 62);
          out.put(0, 63);
          continue;
        }
        out.put(number << 1 | 1, 20);
        for (int field = 0, at = number * STRIDE; field < 6; field++, at++) {
          long step = now[field] - last[at];
          long code = Varints.zigzag(step - last[at + 6]) + (1L << ORDERS[field]);
          int width = 63 - Long.numberOfLeadingZeros(code);
          out.put(1L << (width - ORDERS[field]), width - ORDERS[field] + 1);
          out.put(code ^ 1L << width, width);
          last[at] = now[field];
          last[at + 6] = field < 4 ? step : 0;
        }
      }
      int size = out.finish();
      return Arrays.copyOf(out.array(), size);
    }

    void unpack(byte[] packed, int rows) {
      var in = new BitReader(packed, 0, packed.length);
      for (int row = 0; row < rows; row++) {
        if (in.take(1) == 0) {
          in.skip(124);
          continue;
        }
        for (int field = 0, at = (int) in.take(19) * STRIDE; field < 6; field++, at++) {
          int width = in.zerosAhead() + ORDERS[field];
          in.skip(width - ORDERS[field] + 1);
          long step = last[at + 6] + Varints.unzigzag((1L << width | in.take(width)) - (1L << ORDERS[field]));
          last[at] += step;
          last[at + 6] = field < 4 ? step : 0;
        }
      }
    }
  }

  public static void main(String[] args) throws Exception {
    List<byte[]> entries = RowCost.read(args[0]);
    int count = entries.size();
    int[] rows = entries.stream().mapToInt(e -> new PositionBatch().decode(e, 0, e.length).size()).toArray();
    byte[][] packed = new byte[count][];
    var lz4 = LZ4Factory.fastestInstance();
    Map<String, Double> sizes = new LinkedHashMap<>();
    for (int pass = 0; pass < 4; pass++) {
      RowCost.time("lz4", () -> Arrays.setAll(packed, i -> lz4.fastCompressor().compress(entries.get(i))));
      RowCost.time("unlz4", () -> { for (int i = 0; i < count; i++) lz4.safeDecompressor().decompress(packed[i], entries.get(i).length); });
      sizes.put("lz4", bytesPerRow(packed));
      RowCost.time("zstd", () -> Arrays.setAll(packed, i -> Zstd.compress(entries.get(i), 1)));
      RowCost.time("unzstd", () -> { for (int i = 0; i < count; i++) Zstd.decompress(packed[i], entries.get(i).length); });
      sizes.put("zstd", bytesPerRow(packed));
      var owner = new Deltas();
      var standby = new Deltas();
      RowCost.time("deltas", () -> Arrays.setAll(packed, i -> owner.pack(entries.get(i))));
      RowCost.time("undeltas", () -> { for (int i = 0; i < count; i++) standby.unpack(packed[i], rows[i]); });
      sizes.put("deltas", bytesPerRow(packed));
    }
    RowCost.report();
    System.out.println(sizes);
  }

  static double bytesPerRow(byte[][] packed) {
    return Arrays.stream(packed).mapToDouble(each -> each.length).sum() / RowCost.rows;
  }
}
