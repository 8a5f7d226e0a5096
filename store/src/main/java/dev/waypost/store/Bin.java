package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// The rows of a narrow range of ranks, as they arrived. One thread adds to it, under a lock that
/// [#rows] needs too.
///
/// ```
/// record = i32 rank | 48 bits: second of arrival (38), length of row (10) | row
/// ```
///
/// Records lie in chunks that never move. An address is a chunk's number and an offset in it.
final class Bin {
  private static final int HEADER_BYTES = 10;
  private static final int LENGTH_BITS = 10;
  private static final int SECOND_BITS = 38;
  private static final int OFFSET_BITS = 15;
  private static final int FIRST_CHUNK_BITS = 11;

  private byte[][] chunks = new byte[0][];
  private byte[] last = new byte[0];
  private int used;
  private int capacity;

  /// Only readers need the records by operator, so they fill this in, under its own lock.
  private final Map<String, IntArrayList> byOperator = new HashMap<>();

  private int indexedTo;

  void add(long rank, long arrivalSecond, byte[] row, int offset, int length) {
    if (used + HEADER_BYTES + length > capacity) {
      addChunk();
    }
    byte[] chunk = last;
    LittleEndian.putInt(chunk, used, (int) rank);
    LittleEndian.putLong(chunk, used + Integer.BYTES, arrivalSecond << LENGTH_BITS | length);
    System.arraycopy(row, offset, chunk, used + HEADER_BYTES, length);
    used += HEADER_BYTES + length;
  }

  /// A chunk ends with room for a header, whose length of 0 marks the end.
  private void addChunk() {
    last = new byte[1 << Math.min(FIRST_CHUNK_BITS + chunks.length / 2, OFFSET_BITS)];
    chunks = Arrays.copyOf(chunks, chunks.length + 1);
    chunks[chunks.length - 1] = last;
    used = 0;
    capacity = last.length - HEADER_BYTES - Long.BYTES;
  }

  Rows rows() {
    return new Rows(chunks, chunks.length == 0 ? 0 : (chunks.length - 1) << OFFSET_BITS | used);
  }

  Set<String> operators(Rows rows) {
    synchronized (byOperator) {
      index(rows);
      return Set.copyOf(byOperator.keySet());
    }
  }

  /// The addresses of an operator's records among these rows.
  IntArrayList addressesOf(String operator, Rows rows) {
    synchronized (byOperator) {
      index(rows);
      var addresses = new IntArrayList(byOperator.getOrDefault(operator, new IntArrayList()));
      addresses.removeIf(address -> address >= rows.end);
      return addresses;
    }
  }

  private void index(Rows rows) {
    if (indexedTo < rows.end) {
      for (int at = rows.skipEnd(indexedTo); at < rows.end; at = rows.next(at)) {
        String operator = DeviceKey.operator(rows.chunk(at), Rows.rowOffset(at));
        byOperator.computeIfAbsent(operator, _ -> new IntArrayList()).add(at);
      }
      indexedTo = rows.end;
    }
  }

  /// A bin's records as they were at one moment. Reading them takes no lock.
  static final class Rows {
    private final byte[][] chunks;
    private final int end;

    private Rows(byte[][] chunks, int end) {
      this.chunks = chunks;
      this.end = end;
    }

    /// Replaces the list's contents by the address of each.
    IntArrayList addresses(IntArrayList into) {
      into.clear();
      for (int at = 0; at < end; at = next(at)) {
        into.add(at);
      }
      return into;
    }

    byte[] chunk(int address) {
      return chunks[address >>> OFFSET_BITS];
    }

    /// Where the row starts in its [#chunk].
    static int rowOffset(int address) {
      return offset(address) + HEADER_BYTES;
    }

    int rowLength(int address) {
      return (int) secondAndLength(address) & ((1 << LENGTH_BITS) - 1);
    }

    long rank(int address) {
      return Integer.toUnsignedLong(LittleEndian.getInt(chunk(address), offset(address)));
    }

    long arrivalSecond(int address) {
      return (secondAndLength(address) >>> LENGTH_BITS) & ((1L << SECOND_BITS) - 1);
    }

    private long secondAndLength(int address) {
      return LittleEndian.getLong(chunk(address), offset(address) + Integer.BYTES);
    }

    private int next(int address) {
      return skipEnd(address + HEADER_BYTES + rowLength(address));
    }

    private int skipEnd(int address) {
      return address < end && rowLength(address) == 0
          ? ((address >>> OFFSET_BITS) + 1) << OFFSET_BITS
          : address;
    }

    private static int offset(int address) {
      return address & ((1 << OFFSET_BITS) - 1);
    }
  }
}
