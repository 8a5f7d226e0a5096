package dev.waypost.store;

import static dev.waypost.store.WordLog.block;
import static dev.waypost.store.WordLog.offset;

import dev.waypost.model.Halves;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.Predicate;

/// Sorts the rows of a [RowLog]'s bins by device, one bin at a time, and codes each device's as a
/// [CodedTrack]. The rows stay where they are. One instance serves one thread.
final class BinSorter {
  private static final int DEVICE_BITS = 31;

  private static final int ROWS_READ_AHEAD = 128;
  private static final int UNWANTED = -1;

  /// Keeps anyone from choosing ids that share a slot.
  private static final long SALT = new SecureRandom().nextLong();

  private static final long OTHER_SALT = new SecureRandom().nextLong();

  private final RowLog.Rows log;
  private final TrackCodec codec;
  private final HindranceLog.Reader hindrances;
  private final LongArrayList extents = new LongArrayList();

  /// For the rows in order of arrival: the number of the device, and the address.
  private long[] rows = new long[16];

  private int rowCount;

  /// For the devices in order of arrival: the address of the first row, and how many there are.
  private long[] devices = new long[8];

  private int deviceCount;

  /// By the hash of its key, a device's number and its first row's address. Most are 0.
  private long[] slots = new long[4 * devices.length];

  /// A rank and a device's number.
  private long[] order = new long[0];

  /// The addresses of the rows, track by track in that order.
  private int[] lined = new int[0];

  /// By device, where its rows end in [#lined].
  private int[] ends = new int[0];

  /// Keeps early reads from being optimised away.
  long readSum;

  /// By length, the array that such keys are read into.
  private final byte[][] keys = new byte[LongKeys.LEAST_BYTES][];

  /// For the segment that starts after this stamp.
  BinSorter(long afterStamp, RowLog.Rows log) {
    this.log = log;
    codec = new TrackCodec(afterStamp);
    hindrances = log.hindered.new Reader();
  }

  /// Takes up the rows of a bin from an address on.
  BinSorter take(int bin, int from) {
    rowCount = 0;
    deviceCount = 0;
    Arrays.fill(slots, 0);
    log.list(bin, from, extents);
    for (int i = 0; i < extents.size(); i++) {
      takeAll(Halves.high(extents.getLong(i)), Halves.low(extents.getLong(i)));
    }
    return this;
  }

  private void takeAll(int start, int end) {
    long[] words = block(log.blocks, start);
    for (int address = start; address < end; address += HeadRow.length(words, offset(address))) {
      add(words, address);
    }
  }

  /// Takes up the rows of a bin that have a key with these [KeyWords].
  BinSorter takeDevice(int bin, long[] key) {
    log.list(bin, 0, extents);
    for (int i = 0; i < extents.size(); i++) {
      takeMatches(Halves.high(extents.getLong(i)), Halves.low(extents.getLong(i)), key);
    }
    return this;
  }

  private void takeMatches(int start, int end, long[] key) {
    long[] words = block(log.blocks, start);
    for (int address = start; address < end; address += HeadRow.length(words, offset(address))) {
      // The keys' ends differ most.
      int at = offset(address) + HeadRow.KEY;
      if (words[at + 1] == key[1] && KeyWords.same(words, at, key, 0)) {
        add(words, address);
      }
    }
  }

  private void add(long[] words, int address) {
    if (rowCount == rows.length || deviceCount == devices.length) {
      grow();
    }
    int slot = slotOf(words, offset(address) + HeadRow.KEY);
    if (slots[slot] == 0) {
      slots[slot] = Halves.pair(deviceCount, address);
      devices[deviceCount++] = Halves.pair(address, 0);
    }
    int device = Halves.high(slots[slot]);
    devices[device]++;
    rows[rowCount++] = Halves.pair(device, address);
  }

  /// That of the key's device, or the free one that it would have.
  private int slotOf(long[] words, int keyAt) {
    long hash = mix(words[keyAt] ^ SALT, words[keyAt + 1] ^ OTHER_SALT);
    for (int i = KeyWords.FEWEST; i < KeyWords.count(KeyWords.length(words[keyAt])); i++) {
      hash = mix(hash, words[keyAt + i] ^ OTHER_SALT);
    }
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    for (int first; (first = Halves.low(slots[slot])) != 0; slot = (slot + 1) & mask) {
      if (KeyWords.same(words, keyAt, block(log.blocks, first), offset(first) + HeadRow.KEY)) {
        break;
      }
    }
    return slot;
  }

  private static long mix(long one, long other) {
    return Math.unsignedMultiplyHigh(one, other) ^ (one * other);
  }

  private void grow() {
    if (rowCount == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rowCount);
    }
    if (deviceCount == devices.length) {
      devices = Arrays.copyOf(devices, 2 * deviceCount);
      slots = new long[2 * slots.length];
      for (int device = 0; device < deviceCount; device++) {
        int first = firstAddressOf(device);
        slots[slotOf(block(log.blocks, first), offset(first) + HeadRow.KEY)] =
            Halves.pair(device, first);
      }
    }
  }

  private int firstAddressOf(int device) {
    return Halves.high(devices[device]);
  }

  /// Of those that were taken up.
  int deviceCount() {
    return deviceCount;
  }

  /// It is valid until the next call.
  byte[] keyOf(int device) {
    int first = firstAddressOf(device);
    long[] words = block(log.blocks, first);
    int at = offset(first) + HeadRow.KEY;
    if (words[at] == 0) {
      return log.heldKeys[(int) words[at + 1]];
    }
    int length = KeyWords.length(words[at]);
    byte[] key = length < keys.length && keys[length] != null ? keys[length] : newKey(length);
    KeyWords.read(words, at, key);
    return key;
  }

  private byte[] newKey(int length) {
    byte[] key = new byte[length];
    if (length < keys.length) {
      keys[length] = key;
    }
    return key;
  }

  /// Visits the tracks that have a `wanted` key, by rank from `fromRank` up to `toRank`. Those of
  /// one rank come in order of arrival. Returns whether it came to the end of them.
  boolean forEach(Predicate<byte[]> wanted, long fromRank, long toRank, CodedTrack.Visitor visitor)
      throws IOException {
    if (order.length < deviceCount) {
      order = new long[devices.length];
    }
    int count = 0;
    for (int device = 0; device < deviceCount; device++) {
      byte[] key = keyOf(device);
      long rank = wanted.test(key) ? CodedTrack.rankOf(key, 0) : toRank;
      if (rank >= fromRank && rank < toRank) {
        order[count++] = rank << DEVICE_BITS | device;
      }
    }
    Arrays.sort(order, 0, count);
    int linedRows = lineUp(count);
    for (int i = 0, from = 0, read = 0; i < count; i++) {
      int device = deviceAt(i);
      if (read < ends[device]) {
        read = readAhead(read, Math.min(linedRows, ends[device] + ROWS_READ_AHEAD));
      }
      if (!visitor.visit(code(device, order[i] >>> DEVICE_BITS, from))) {
        return false;
      }
      from = ends[device];
    }
    return true;
  }

  private int deviceAt(int placeInOrder) {
    return (int) order[placeInOrder] & Integer.MAX_VALUE;
  }

  /// Fills [#lined] and [#ends] for the first devices of the [#order], and returns how many rows
  /// they have.
  private int lineUp(int count) {
    if (lined.length < rowCount || ends.length < deviceCount) {
      lined = new int[rows.length];
      ends = new int[devices.length];
    }
    Arrays.fill(ends, 0, deviceCount, UNWANTED);
    int total = 0;
    for (int i = 0; i < count; i++) {
      ends[deviceAt(i)] = total;
      total += Halves.low(devices[deviceAt(i)]);
    }
    for (int row = 0; row < rowCount; row++) {
      int device = Halves.high(rows[row]);
      if (ends[device] != UNWANTED) {
        lined[ends[device]++] = Halves.low(rows[row]);
      }
    }
    return total;
  }

  /// A busy shard's bin does not stay in a core's own cache. In so short a loop the waits for its
  /// rows overlap, which they cannot while they are coded. Returns `to`.
  private int readAhead(int from, int to) {
    long[][] blocks = log.blocks;
    long read = 0;
    for (int i = from; i < to; i++) {
      long[] words = block(blocks, lined[i]);
      read += words[offset(lined[i])] + words[offset(lined[i]) + HeadRow.KEY];
    }
    readSum += read;
    return to;
  }

  private CodedTrack code(int device, long rank, int from) {
    byte[] key = keyOf(device);
    HindranceLog.Changes own = hindrances.of(key);
    codec.begin();
    for (int i = from; i < ends[device]; i++) {
      HeadRow.code(block(log.blocks, lined[i]), offset(lined[i]), log.logged, own, codec);
    }
    return codec.finish(rank, key);
  }
}
