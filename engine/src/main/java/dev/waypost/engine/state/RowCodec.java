package dev.waypost.engine.state;

import dev.waypost.engine.storage.InlineKey;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Halves;
import dev.waypost.model.LittleEndian;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Packs the state in a device's row, but for its key. A checkpoint's bytes are written, encrypted
/// and sent to each follower, so a byte saved here is worth several nanoseconds. For one thread.
///
/// ```
/// row: 2 bits for each half of each word | each half less that of DeviceRow.likeliestWord, zigzag,
///      in 0, 1, 2 or 4 bytes as its bits say
/// ```
public final class RowCodec {
  /// How far before each word lies the one that it is likeliest to resemble.
  private static final int[] DISTANCES =
      IntStream.range(InlineKey.WORDS, DeviceRow.STATE_WORDS)
          .map(word -> word - DeviceRow.likeliestWord(word))
          .toArray();

  private final int words;
  private final int tagBytes;
  private final byte[] packed;

  public RowCodec() {
    words = DeviceRow.STATE_WORDS - InlineKey.WORDS;
    tagBytes = (words + 1) / 2;
    packed = new byte[tagBytes + words * Long.BYTES];
    if (packed.length > 0xff) {
      throw new IllegalStateException("a packed row's length must fit in a byte");
    }
  }

  /// Writes the row at `at`, which another must precede.
  public void write(long[] rows, int at, ByteWriter out) {
    byte[] bytes = packed;
    Arrays.fill(bytes, 0, tagBytes, (byte) 0);
    int size = tagBytes;
    for (int i = 0; i < words; i++) {
      long word = rows[at + InlineKey.WORDS + i];
      long like = rows[at + InlineKey.WORDS + i - DISTANCES[i]];
      int low = zigzag(Halves.low(word) - Halves.low(like));
      int high = zigzag(Halves.high(word) - Halves.high(like));
      int lowTag = tag(low);
      int highTag = tag(high);
      bytes[i >> 1] |= (byte) ((lowTag | highTag << 2) << (4 * (i & 1)));
      LittleEndian.putInt(bytes, size, low);
      size += width(lowTag);
      LittleEndian.putInt(bytes, size, high);
      size += width(highTag);
    }
    out.u8(size).raw(bytes, 0, size);
  }

  /// Reads a row into `at`, which the row that preceded it when written must precede.
  public void read(ByteReader in, long[] rows, int at) {
    byte[] bytes = packed;
    int length = in.u8();
    System.arraycopy(in.array(), in.skip(length), bytes, 0, Math.min(length, bytes.length));
    int size = tagBytes;
    for (int i = 0; i < words; i++) {
      int tags = bytes[i >> 1] >> (4 * (i & 1));
      int low = difference(bytes, size, tags & 3);
      size += width(tags & 3);
      int high = difference(bytes, size, tags >> 2 & 3);
      size += width(tags >> 2 & 3);
      long like = rows[at + InlineKey.WORDS + i - DISTANCES[i]];
      rows[at + InlineKey.WORDS + i] =
          Halves.pair(Halves.high(like) + high, Halves.low(like) + low);
    }
  }

  private static int zigzag(int value) {
    return value << 1 ^ value >> 31;
  }

  private static int difference(byte[] bytes, int at, int tag) {
    int zigzag = LittleEndian.getInt(bytes, at) & (int) ((1L << (Byte.SIZE * width(tag))) - 1);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  private static int tag(int zigzag) {
    return Math.min((39 - Integer.numberOfLeadingZeros(zigzag)) >> 3, 3);
  }

  private static int width(int tag) {
    return (1 << tag) >> 1;
  }
}
