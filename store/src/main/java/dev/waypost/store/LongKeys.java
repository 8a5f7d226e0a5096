package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/// The long [DeviceKey]s of one [RowLog], each held once. Ids can be thirty times the rest of a
/// row, and a node has a log for each shard.
final class LongKeys {
  /// Shorter keys are not worth a look-up for each row.
  static final int LEAST_BYTES = 48;

  static final int NONE = -1;

  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(0);
  private byte[][] keys = new byte[0][];

  /// By number. Those that are there never change.
  byte[][] keys() {
    return keys;
  }

  /// [#NONE] for a key that is not held.
  int find(byte[] bytes, int from, int length) {
    int number = numbers.getOrDefault(DeviceKey.tableHash(bytes, from), NONE);
    return number != NONE
            && Arrays.equals(keys[number], 0, keys[number].length, bytes, from, from + length)
        ? number
        : NONE;
  }

  /// [#NONE] if another key has its hash.
  int findOrAdd(byte[] bytes, int from, int length) {
    int number = find(bytes, from, length);
    if (number != NONE || numbers.containsKey(DeviceKey.tableHash(bytes, from))) {
      return number;
    }
    number = numbers.size();
    if (number == keys.length) {
      keys = Arrays.copyOf(keys, 2 * number + 16);
    }
    keys[number] = Arrays.copyOfRange(bytes, from, from + length);
    numbers.put(DeviceKey.tableHash(bytes, from), number);
    return number;
  }
}
