package dev.waypost.model;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Rows of positions decoded and hashed once, for the log, the engine and the history. The getters
/// take a row's number, and give the units of [Position].
///
/// One thread fills it, and any may then read it. It is reused from batch to batch, so a reader
/// copies what it keeps.
public final class PositionBatch {
  /// The varint fields of a row that is sent. They are numbered in the order of its flags.
  public static final int FIELDS = 7;

  /// See [#heads].
  public static final int HEAD_BYTES = 24;

  private static final int SEQ = 0;
  private static final int TIME = 1;
  private static final int ACCURACY = 2;
  private static final int SPEED = 3;
  private static final int EPOCH = 4;
  private static final int FLOOR = 5;
  private static final int RECEIVED_AT = 6;
  private static final int PLACE = 7;
  private static final int WORDS = 8;

  private final PositionCursor cursor = new PositionCursor();

  /// Holds the rows, unless they are the caller's.
  private byte[] own = new byte[0];

  private byte[] bytes = own;
  private int end;
  private int size;
  private int[] offsets = new int[0];

  /// Each row's length, above its eight flags.
  private int[] shapes = new int[0];

  /// For a part of another batch, the first bytes of each row.
  private byte[] heads = new byte[0];

  private long[] keyHashes = new long[0];
  private long[] tableHashes = new long[0];

  /// The other fields, row by row, so that reading all of one takes one check of bounds.
  private long[] fields = new long[0];

  /// The batch that has every row in [#bytes]: this one, unless it is a part of that.
  private PositionBatch whole = this;

  /// Whether [#bytes] has only the rows' keys so far.
  private volatile boolean hollow;

  /// False for the rows of a file, whose readers mostly have no use for them.
  private boolean hasKeyHashes = true;

  /// Keeps early reads from being optimised away.
  long readSum;

  private @Nullable ByteBuffer packed;

  public PositionBatch clear() {
    packed = null;
    bytes = own;
    whole = this;
    hollow = false;
    hasKeyHashes = true;
    end = 0;
    size = 0;
    return this;
  }

  /// Replaces the contents. The bytes are not copied, and must stay as they are.
  public PositionBatch decode(byte[] rows, int offset, int length) {
    clear();
    bytes = rows;
    hasKeyHashes = false;
    return decodeMore(offset, length);
  }

  /// Adds a copy of these rows to a batch that has only been appended to since it was cleared.
  public PositionBatch append(byte[] rows, int offset, int length) {
    reserveBytes(end + length);
    System.arraycopy(rows, offset, bytes, end, length);
    return decodeMore(end, length);
  }

  private PositionBatch decodeMore(int offset, int length) {
    int first = size;
    packed = null;
    end = offset + length;
    for (PositionCursor row = cursor.wrap(bytes, offset, length); row.next(); ) {
      add(row);
    }
    hashFrom(first);
    return this;
  }

  private void add(PositionCursor row) {
    if (size == offsets.length) {
      reserveRows(size + 1);
    }
    int at = size * WORDS;
    long[] all = fields;
    all[at + SEQ] = row.seq();
    all[at + TIME] = row.timeMillis();
    all[at + ACCURACY] = row.accuracyDm();
    all[at + SPEED] = row.speedDmps();
    all[at + EPOCH] = row.epoch();
    all[at + FLOOR] = row.floor();
    all[at + RECEIVED_AT] = row.receivedAtMillis();
    all[at + PLACE] = Halves.pair(row.lonE7(), row.latE7());
    offsets[size] = row.offset();
    shapes[size++] = row.length() << Byte.SIZE | row.flags();
  }

  private void hashFrom(int first) {
    for (int row = first; row < size; row++) {
      keyHashes[row] = hasKeyHashes ? DeviceKey.hash(bytes, offsets[row]) : 0;
      tableHashes[row] = DeviceKey.tableHash(bytes, offsets[row]);
    }
  }

  /// Replaces the contents of some other batches by these rows, each of which goes to the one that
  /// `partsOfRows` numbers. They keep their offsets and this [#end], and are valid for as long as
  /// this is.
  ///
  /// It reads and writes all memory in order.
  ///
  /// @param sizes how many rows each gets
  public void deal(byte[] partsOfRows, int[] sizes, PositionBatch[] parts) {
    for (int number = 0; number < parts.length; number++) {
      parts[number].becomePartOf(this, sizes[number]);
    }
    for (int row = 0; row < size; row++) {
      PositionBatch part = parts[partsOfRows[row]];
      int to = part.size++;
      part.offsets[to] = offsets[row];
      part.shapes[to] = shapes[row];
      part.keyHashes[to] = keyHashes[row];
      part.tableHashes[to] = tableHashes[row];
      for (int word = 0; word < WORDS; word++) {
        part.fields[to * WORDS + word] = fields[row * WORDS + word];
      }
      if (offsets[row] + HEAD_BYTES <= bytes.length) {
        for (int at = 0; at < HEAD_BYTES; at += Long.BYTES) {
          LittleEndian.putLong(
              part.heads, to * HEAD_BYTES + at, LittleEndian.getLong(bytes, offsets[row] + at));
        }
      } else {
        System.arraycopy(
            bytes, offsets[row], part.heads, to * HEAD_BYTES, bytes.length - offsets[row]);
      }
    }
  }

  private void becomePartOf(PositionBatch other, int rows) {
    clear();
    reserveRows(rows);
    if (heads.length < rows * HEAD_BYTES) {
      heads = new byte[offsets.length * HEAD_BYTES];
    }
    bytes = other.bytes;
    whole = other.whole;
    hasKeyHashes = other.hasKeyHashes;
    end = other.end;
    // Dealing writes to more places at once than the processor fetches ahead for.
    long read = 0;
    for (int row = 0; row < rows; row++) {
      read += fields[row * WORDS];
    }
    for (int row = 0; row < rows; row += 2) {
      read += heads[row * HEAD_BYTES];
    }
    for (int row = 0; row < rows; row += Long.BYTES) {
      read += keyHashes[row] + tableHashes[row] + offsets[row] + shapes[row];
    }
    readSum += read;
  }

  private void reserveRows(int rows) {
    if (rows > offsets.length) {
      int capacity = rows + rows / 2 + 8;
      offsets = Arrays.copyOf(offsets, capacity);
      shapes = Arrays.copyOf(shapes, capacity);
      keyHashes = Arrays.copyOf(keyHashes, capacity);
      tableHashes = Arrays.copyOf(tableHashes, capacity);
      fields = Arrays.copyOf(fields, capacity * WORDS);
    }
  }

  private void reserveBytes(int length) {
    if (length > own.length) {
      own = Arrays.copyOf(own, length + length / 2);
    }
    bytes = own;
  }

  /// The memory that it keeps from batch to batch.
  public long heldBytes() {
    return own.length
        + heads.length
        + (long) offsets.length * (2 * Integer.BYTES + (2 + WORDS) * Long.BYTES);
  }

  /// Ruins all that it holds, so that a test notices whoever goes on reading it.
  public void poison() {
    Arrays.fill(own, 0, Math.min(end, own.length), (byte) -1);
    Arrays.fill(offsets, 0, size, -1);
    Arrays.fill(fields, 0, size * WORDS, -1);
    clear();
  }

  public int size() {
    return size;
  }

  /// The bytes that it was unpacked from, or null. They last only until the unpacker's caller goes
  /// on to its next batch.
  public @Nullable ByteBuffer packed() {
    return packed;
  }

  /// Has the [DeviceKey] of each row at its [#offset], but perhaps nothing else.
  public byte[] keys() {
    return bytes;
  }

  /// Has up to [#HEAD_BYTES] of each row's key at its [#headOffset]. In a part of another batch,
  /// they lie closer together than in [#keys].
  public byte[] heads() {
    return whole.equals(this) ? bytes : heads;
  }

  public int headOffset(int row) {
    return whole.equals(this) ? offsets[row] : row * HEAD_BYTES;
  }

  /// Has the whole of each row at its [#offset]. Those of an unpacked batch are first written out,
  /// which costs more than unpacking them did.
  public byte[] array() {
    if (whole.hollow) {
      whole.fillHollows();
    }
    return bytes;
  }

  private synchronized void fillHollows() {
    var tail = new ByteWriter();
    for (int row = 0; hollow && row < size; row++) {
      tail.clear();
      writeTail(row, tail);
      System.arraycopy(
          tail.array(), 0, bytes, offsets[row] + length(row) - tail.size(), tail.size());
    }
    hollow = false;
  }

  /// Writes the row as it was sent.
  public void copyRow(int row, ByteWriter out) {
    if (whole.hollow) {
      writeTail(row, out.raw(bytes, offsets[row], DeviceKey.length(bytes, offsets[row])));
    } else {
      out.raw(bytes, offsets[row], length(row));
    }
  }

  private void writeTail(int row, ByteWriter out) {
    out.u8(flags(row)).i64(place(row));
    for (int left = flags(row); left != 0; left &= left - 1) {
      out.varint(varint(row, Integer.numberOfTrailingZeros(left)));
    }
  }

  /// Where the row, and so its [DeviceKey], starts in [#keys] and [#array].
  public int offset(int row) {
    return offsets[row];
  }

  /// The row's bytes, with its key.
  public int length(int row) {
    return shapes[row] >>> Byte.SIZE;
  }

  /// Where the last row ends in [#array].
  public int end() {
    return end;
  }

  /// From the first row's start to the [#end].
  public int rowBytes() {
    return size == 0 ? 0 : end - offsets[0];
  }

  /// See [DeviceKey#hash].
  public long keyHash(int row) {
    return hasKeyHashes ? keyHashes[row] : DeviceKey.hash(bytes, offsets[row]);
  }

  public int slot(int row) {
    return DeviceKey.slot(keyHash(row));
  }

  /// See [DeviceKey#tableHash].
  public long tableHash(int row) {
    return tableHashes[row];
  }

  public long epoch(int row) {
    return fields[row * WORDS + EPOCH];
  }

  public long seq(int row) {
    return fields[row * WORDS + SEQ];
  }

  public long timeMillis(int row) {
    return fields[row * WORDS + TIME];
  }

  public int latE7(int row) {
    return Halves.low(place(row));
  }

  public int lonE7(int row) {
    return Halves.high(place(row));
  }

  public int accuracyDm(int row) {
    return (int) fields[row * WORDS + ACCURACY];
  }

  public int speedDmps(int row) {
    return (int) fields[row * WORDS + SPEED];
  }

  public long floor(int row) {
    return fields[row * WORDS + FLOOR];
  }

  public long receivedAtMillis(int row) {
    return fields[row * WORDS + RECEIVED_AT];
  }

  /// Has a bit for each of the [#FIELDS] that the row has. Only a row of the archive has another.
  public int flags(int row) {
    return shapes[row] & 0xff;
  }

  /// Whether it is a row of the archive, whose last fields only a [PositionCursor] reads.
  public boolean isLogged(int row) {
    return (flags(row) & PositionRow.LOGGED_AT) != 0;
  }

  /// The eight bytes of lat and lon, as the row has them.
  public long place(int row) {
    return fields[row * WORDS + PLACE];
  }

  /// The number that the row's varint for one of the [#FIELDS] stands for, if it has that field.
  public long varint(int row, int field) {
    long value = fields[row * WORDS + field];
    return isSigned(field) ? Varints.zigzag(value) : value;
  }

  private static boolean isSigned(int field) {
    return field == TIME || field == RECEIVED_AT;
  }

  /// Replaces the contents by what is then given to the result, from these [#packed] bytes.
  public Filler fill(ByteBuffer source) {
    clear();
    packed = source;
    hollow = true;
    return new Filler();
  }

  /// Adds runs of rows a column at a time. Each run takes the calls in the order of this class, and
  /// each array has a place for each of its rows.
  public final class Filler {
    private int count;

    private Filler() {}

    public void begin(int rows) {
      count = rows;
      reserveRows(size + rows);
    }

    /// For each of the [#FIELDS] that some rows have. `varints` has only those rows' numbers.
    public void setField(int field, int[] flags, long[] varints) {
      long absent = absentOf(field);
      boolean signed = isSigned(field);
      long[] all = fields;
      for (int i = 0, next = 0, at = size * WORDS + field; i < count; i++, at += WORDS) {
        int has = flags[i] >>> field & 1;
        long value = signed ? Varints.unzigzag(varints[next]) : varints[next];
        all[at] = absent ^ ((value ^ absent) & -has);
        next += has;
      }
    }

    /// For each of the others.
    public void omitField(int field) {
      long absent = absentOf(field);
      long[] all = fields;
      for (int i = 0, at = size * WORDS + field; i < count; i++, at += WORDS) {
        all[at] = absent;
      }
    }

    /// Makes room for the rows, and replaces each length by the row's offset in the result, where
    /// the caller is to write its key.
    public byte[] layOut(int[] flags, int[] lengths) {
      for (int i = 0; i < count; i++) {
        shapes[size + i] = lengths[i] << Byte.SIZE | flags[i];
        offsets[size + i] = end;
        end += lengths[i];
        lengths[i] = offsets[size + i];
      }
      reserveBytes(end);
      return bytes;
    }

    public void finish(long[] places) {
      for (int i = 0; i < count; i++) {
        fields[(size + i) * WORDS + PLACE] = places[i];
      }
      size += count;
      hashFrom(size - count);
    }

    private static long absentOf(int field) {
      return field == ACCURACY || field == SPEED ? UNKNOWN : ABSENT;
    }
  }
}
