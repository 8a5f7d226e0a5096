package dev.waypost.engine.state;

import dev.waypost.engine.storage.InlineKey;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Halves;
import dev.waypost.model.LittleEndian;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Packs the rows of devices, each after the one before. It halves the bytes that a checkpoint
/// writes and sends, for about what those would cost. An instance is for one snapshot.
///
/// ```
/// row: u8 length | 2 bits for each half of each word of state
///      | each half less that of DeviceRow.likeliestWord, zigzag, in 0, 1, 2 or 4 bytes as its bits say
///      | u8 length - 1, device id
/// ```
public final class RowCodec {
  private static final int FIRST = InlineKey.WORDS;
  private static final int WORDS = DeviceRow.STATE_WORDS - FIRST;
  private static final int TAG_BYTES = (WORDS + 1) / 2;
  private static final int MOST_BYTES = TAG_BYTES + WORDS * Long.BYTES;

  /// The words that are likeliest to resemble another of their own row.
  private static final int[] ECHOES =
      IntStream.range(FIRST, DeviceRow.STATE_WORDS)
          .filter(word -> DeviceRow.likeliestWord(word) >= 0)
          .toArray();

  private static final int[] ECHOED = Arrays.stream(ECHOES).map(DeviceRow::likeliestWord).toArray();

  /// By the leading bytes of zeros in each half, high first: the tags, then the bits of the low
  /// half, then the bytes of both.
  private static final int[] FORMS =
      IntStream.range(0, 64).map(zeros -> form(tag(zeros & 7), tag(zeros >> 3))).toArray();

  /// The same by the tags.
  private static final int[] FORMS_BY_TAGS =
      IntStream.range(0, 16).map(tags -> form(tags & 3, tags >> 2)).toArray();

  private static final long[] MASKS = {0, 0xff, 0xffff, 0xffff_ffffL};

  private static final long SIGNS = Halves.pair(Integer.MIN_VALUE, Integer.MIN_VALUE);
  private static final long ONES = Halves.pair(1, 1);

  /// The last row's state, and a spare word that makes them even.
  private final long[] last = new long[WORDS + 1];

  private final long[] changes = new long[WORDS + 1];
  private final byte[] packed = new byte[1 + MOST_BYTES + Long.BYTES];
  private final byte[] inlineKey = new byte[InlineKey.BYTES];
  private final ByteWriter key = new ByteWriter();

  public RowCodec() {
    if (MOST_BYTES > 0xff) {
      throw new IllegalStateException("a packed row's length must fit in a byte");
    }
  }

  private static int tag(int zeroBytes) {
    return Math.clamp(Integer.BYTES - zeroBytes, 0, 3);
  }

  private static int form(int lowTag, int highTag) {
    int lowBytes = (1 << lowTag) >> 1;
    int highBytes = (1 << highTag) >> 1;
    return lowTag | highTag << 2 | (lowBytes * Byte.SIZE) << 8 | (lowBytes + highBytes) << 16;
  }

  public void write(Device device, ByteWriter out) {
    write(device.row(), device.at(), device.key(inlineKey), out);
  }

  /// Writes the row at `at`, and the id in its device's key.
  public void write(long[] rows, int at, byte[] deviceKey, ByteWriter out) {
    for (int i = 0; i < ECHOES.length; i++) {
      last[ECHOES[i] - FIRST] = rows[at + ECHOED[i]];
    }
    for (int i = 0; i < WORDS; i++) {
      changes[i] = zigzag(subtract(rows[at + FIRST + i], last[i]));
    }
    System.arraycopy(rows, at + FIRST, last, 0, WORDS);
    byte[] bytes = packed;
    int size = 1 + TAG_BYTES;
    for (int i = 0; i < TAG_BYTES; i++) {
      long even = changes[2 * i];
      long odd = changes[2 * i + 1];
      int evenForm = formOf(even);
      int oddForm = formOf(odd);
      bytes[1 + i] = (byte) (evenForm | oddForm << 4);
      LittleEndian.putLong(bytes, size, joined(even, evenForm));
      size += evenForm >>> 16;
      LittleEndian.putLong(bytes, size, joined(odd, oddForm));
      size += oddForm >>> 16;
    }
    bytes[0] = (byte) (size - 1);
    int idLength = DeviceKey.deviceLength(deviceKey, 0);
    bytes[size] = (byte) (idLength - 1);
    out.raw(bytes, 0, size + 1).raw(deviceKey, DeviceKey.deviceOffset(deviceKey, 0), idLength);
  }

  private static int formOf(long halves) {
    int highZeros = Integer.numberOfLeadingZeros(Halves.high(halves));
    int lowZeros = Integer.numberOfLeadingZeros(Halves.low(halves));
    return FORMS[(highZeros & 0x38) | lowZeros >> 3];
  }

  private static long joined(long halves, int form) {
    return (halves & 0xffff_ffffL) | halves >>> Integer.SIZE << (form >>> 8);
  }

  /// Fills a device's row and gives it its key. Returns that key, which is good until the next
  /// call.
  public byte[] read(ByteReader in, Device device) {
    byte[] bytes = packed;
    int length = in.u8();
    System.arraycopy(in.array(), in.skip(length), bytes, 0, Math.min(length, MOST_BYTES));
    int size = TAG_BYTES;
    for (int i = 0; i < WORDS; i++) {
      int tags = bytes[i >> 1] >> (4 * (i & 1)) & 15;
      int form = FORMS_BY_TAGS[tags];
      long both = LittleEndian.getLong(bytes, size);
      size += form >>> 16;
      changes[i] = (both & MASKS[tags & 3]) | (both >>> (form >>> 8) & MASKS[tags >> 2]) << 32;
    }
    for (int i = 0; i < WORDS; i++) {
      last[i] = add(last[i], unzigzag(changes[i]));
    }
    for (int i = 0; i < ECHOES.length; i++) {
      int word = ECHOES[i] - FIRST;
      last[word] = add(last[ECHOED[i] - FIRST], unzigzag(changes[word]));
    }
    System.arraycopy(last, 0, device.row(), device.at() + FIRST, WORDS);
    int idLength = in.u8() + 1;
    key.clear();
    DeviceKey.write(key, device.operator().nameBytes, in.array(), in.skip(idLength), idLength);
    device.setKey(key.array(), 0);
    return key.array();
  }

  // These work on both halves of a word at once, in loops that the compiler makes vectors of.

  private static long subtract(long a, long b) {
    return ((a | SIGNS) - (b & ~SIGNS)) ^ ((a ^ ~b) & SIGNS);
  }

  private static long add(long a, long b) {
    return ((a & ~SIGNS) + (b & ~SIGNS)) ^ ((a ^ b) & SIGNS);
  }

  private static long zigzag(long halves) {
    return (halves << 1 & ~ONES) ^ spread(halves >>> 31 & ONES);
  }

  private static long unzigzag(long halves) {
    return (halves >>> 1 & ~SIGNS) ^ spread(halves & ONES);
  }

  /// Fills each half with its lowest bit, which is the only one that may be set.
  private static long spread(long bits) {
    return (bits << Integer.SIZE) - bits;
  }
}
