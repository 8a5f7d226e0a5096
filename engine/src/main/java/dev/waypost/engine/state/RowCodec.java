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
  /// So many rows and what is made of them fit the processor's first cache.
  public static final int BLOCK_ROWS = 26;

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

  /// By the tags of a word: the bits of the low half, and above those the bytes of both.
  private static final int[] FORMS_BY_TAGS =
      IntStream.range(0, 16).map(tags -> form(tags & 3, tags >> 2)).toArray();

  private static final long[] MASKS = {0, 0xff, 0xffff, 0xffff_ffffL};

  private static final long SIGNS = Halves.pair(Integer.MIN_VALUE, Integer.MIN_VALUE);
  private static final long HIGH = Halves.pair(-1, 0);
  private static final long ONES = Halves.pair(1, 1);

  /// The last row's state, and a spare word that makes them even.
  private final long[] last = new long[WORDS + 1];

  private final long[] changes = new long[WORDS + 1];

  // For each word of a block of rows, and a spare one. They are made by the first to write.
  private long[] block = {};
  private long[] forms = {};

  private final byte[] packed = new byte[1 + MOST_BYTES + Long.BYTES];
  private final ByteWriter key = new ByteWriter();

  public RowCodec() {
    if (MOST_BYTES > 0xff) {
      throw new IllegalStateException("a packed row's length must fit in a byte");
    }
  }

  private static int form(int lowTag, int highTag) {
    int lowBytes = (1 << lowTag) >> 1;
    int highBytes = (1 << highTag) >> 1;
    return (lowBytes * Byte.SIZE) | (lowBytes + highBytes) << 16;
  }

  /// Takes up the next rows to be written: up to [#BLOCK_ROWS], of which the first is at `at`.
  public void takeUp(long[] rows, int at, int count) {
    int words = count * DeviceRow.WORDS;
    if (block.length <= words) {
      block = new long[words + 1];
      forms = new long[words + 1];
    }
    System.arraycopy(rows, at, block, 0, words);
    // Until the changes are known, this has what each word is likeliest to be.
    System.arraycopy(last, 0, forms, FIRST, WORDS);
    System.arraycopy(block, 0, forms, DeviceRow.WORDS, words - DeviceRow.WORDS);
    System.arraycopy(block, words - DeviceRow.WORDS + FIRST, last, 0, WORDS);
    echo(block, forms, words);
    findChanges(block, forms, words);
    findForms(block, forms, words);
  }

  private static void echo(long[] rows, long[] likeliest, int words) {
    for (int i = 0; i < ECHOES.length; i++) {
      int to = ECHOES[i];
      int from = ECHOED[i];
      for (int row = 0; row < words; row += DeviceRow.WORDS) {
        likeliest[row + to] = rows[row + from];
      }
    }
    for (int spare = DeviceRow.STATE_WORDS; spare <= words; spare += DeviceRow.WORDS) {
      likeliest[spare] = rows[spare];
    }
  }

  // Each of these loops does the same to every word, and little, so that the compiler makes vectors
  // of it. A loop over one row is too short for that.

  private static void findChanges(long[] rows, long[] likeliest, int words) {
    for (int i = 0; i < words; i++) {
      rows[i] = zigzag(subtract(rows[i], likeliest[i]));
    }
  }

  /// A form has the bits of the low half, the word's tags from bit 8, and its bytes from bit 32.
  private static void findForms(long[] changes, long[] forms, int words) {
    for (int i = 0; i < words; i++) {
      long change = changes[i];
      forms[i] =
          exceeds(change | (change & ONES) << 1, 1)
              + exceeds(change, Byte.SIZE)
              + exceeds(change, Short.SIZE);
    }
    for (int i = 0; i < words; i++) {
      long tags = forms[i];
      long bytes = tags + (tags & tags >>> 1 & ONES);
      forms[i] =
          (bytes << 3 & 0xff) | ((tags | tags >>> 30) & 15) << 8 | (((bytes << 32) + bytes) & HIGH);
    }
  }

  /// Writes one of the rows that have been taken up, and the id in its device's key.
  public void write(int row, byte[] deviceKey, ByteWriter out) {
    out.reserve(1 + MOST_BYTES + Long.BYTES);
    byte[] bytes = out.array();
    int start = out.size();
    int size = start + 1 + TAG_BYTES;
    long[] all = block;
    long[] allForms = forms;
    for (int i = 0, word = row * DeviceRow.WORDS + FIRST; i < TAG_BYTES; i++, word += 2) {
      long evenForm = allForms[word];
      long oddForm = allForms[word + 1];
      bytes[start + 1 + i] = (byte) (evenForm >>> 8 | (oddForm >>> 4 & 0xf0));
      LittleEndian.putLong(bytes, size, joined(all[word], evenForm));
      size += Halves.high(evenForm);
      LittleEndian.putLong(bytes, size, joined(all[word + 1], oddForm));
      size += Halves.high(oddForm);
    }
    bytes[start] = (byte) (size - start - 1);
    int idLength = DeviceKey.deviceLength(deviceKey, 0);
    bytes[size] = (byte) (idLength - 1);
    out.extendTo(size + 1).raw(deviceKey, DeviceKey.deviceOffset(deviceKey, 0), idLength);
  }

  private static long joined(long halves, long form) {
    return (halves & ~HIGH) | halves >>> Integer.SIZE << form;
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
      changes[i] = (both & MASKS[tags & 3]) | (both >>> form & MASKS[tags >> 2]) << 32;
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

  // These work on both halves of a word at once.

  /// 1 if the half takes more than so many bits, and otherwise 0.
  private static long exceeds(long halves, int bits) {
    long rest = ONES * (-1 >>> bits);
    return ((halves >>> bits & rest) + rest) >>> (Integer.SIZE - bits) & ONES;
  }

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
