package dev.waypost.store;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionBatch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/// The long [DeviceKey]s of one [RowLog], each held once. Ids can be thirty times the rest of a
/// row, and a node has a log for each shard.
///
/// In a row, such a key gives way to a short one that no device can have: its operator is one zero
/// byte, and its device is the long key's number.
final class LongKeys {
  /// Shorter keys are not worth a look-up for each row.
  private static final int LEAST_BYTES = 48;

  private static final int NUMBER_AT = DeviceKey.HEADER_BYTES + 1;

  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(0);
  private byte[][] keys = new byte[0][];

  /// The number of the key that the row at `offset` stands for, or -1 if it holds its own.
  static int numberAt(byte[] rows, int offset) {
    return rows[offset + DeviceKey.HEADER_BYTES] == 0
        ? LittleEndian.getInt(rows, offset + NUMBER_AT)
        : -1;
  }

  /// By number. Those that are there never change.
  byte[][] keys() {
    return keys;
  }

  /// Returns the same batch if it has no long key.
  PositionBatch shorten(PositionBatch batch) {
    byte[] rows = batch.array();
    int firstLong = 0;
    while (firstLong < batch.size()
        && DeviceKey.length(rows, batch.offset(firstLong)) < LEAST_BYTES) {
      firstLong++;
    }
    if (firstLong == batch.size()) {
      return batch;
    }
    var out = new ByteWriter(LEAST_BYTES * batch.size());
    for (int row = 0; row < batch.size(); row++) {
      int from = batch.offset(row);
      int end = row + 1 < batch.size() ? batch.offset(row + 1) : batch.end();
      int keyEnd = from + DeviceKey.length(rows, from);
      int number = keyEnd - from < LEAST_BYTES ? -1 : numberOf(batch, row, keyEnd);
      if (number >= 0) {
        out.u8(0).u8(Integer.BYTES - 1).u8(0).i32(number);
        from = keyEnd;
      }
      out.raw(rows, from, end - from);
    }
    return new PositionBatch().decode(out.array(), 0, out.size());
  }

  /// -1 if another key has its hash.
  private int numberOf(PositionBatch batch, int row, int keyEnd) {
    int from = batch.offset(row);
    int number = numbers.getOrDefault(batch.tableHash(row), -1);
    if (number >= 0) {
      byte[] key = keys[number];
      return Arrays.equals(key, 0, key.length, batch.array(), from, keyEnd) ? number : -1;
    }
    number = numbers.size();
    if (number == keys.length) {
      keys = Arrays.copyOf(keys, 2 * number + 16);
    }
    keys[number] = Arrays.copyOfRange(batch.array(), from, keyEnd);
    numbers.put(batch.tableHash(row), number);
    return number;
  }
}
