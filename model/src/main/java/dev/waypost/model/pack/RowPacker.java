package dev.waypost.model.pack;

import dev.waypost.model.BitWriter;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Varints;
import java.util.Arrays;

/// Packs position rows as [RowBlock]s, for [RowUnpacker]. No loop over rows branches on what a row
/// holds. One instance serves one thread.
public final class RowPacker {
  private final WordColumn words = new WordColumn();
  private final NumberColumn numbers = new NumberColumn();
  private final BitWriter bits = new BitWriter();
  private final int[] shapes = new int[RowBlock.ROWS];

  /// The rows, and room to read a whole word at their end.
  private final ByteWriter padded = new ByteWriter();

  /// Where each row's next id or coordinate starts, and its next varint.
  private final int[] heads = new int[RowBlock.ROWS];

  private final int[] tails = new int[RowBlock.ROWS];

  private int nextRow;

  /// Adds the rows to `out`. It adds nothing and returns false if they would be no shorter, or
  /// would not come back byte for byte, as when a sender has padded a varint.
  public boolean pack(byte[] rows, int offset, int length, ByteWriter out) {
    padded.clear();
    byte[] bytes = padded.raw(rows, offset, length).i64(0).array();
    nextRow = 0;
    bits.clear();
    for (int count = startBlock(bytes, length); count > 0; count = startBlock(bytes, length)) {
      if (!writeBlock(bytes, count)) {
        return false;
      }
    }
    int size = bits.finish();
    if (size < length) {
      out.raw(bits.array(), 0, size);
    }
    return size < length;
  }

  private int startBlock(byte[] bytes, int length) {
    int rows = 0;
    int at = nextRow;
    for (; rows < RowBlock.ROWS && at < length; rows++) {
      int flagsAt = at + DeviceKey.length(bytes, at);
      shapes[rows] =
          (LittleEndian.getInt(bytes, at) & 0xffff) | (bytes[flagsAt] & 0xff) << RowBlock.FLAGS;
      heads[rows] = at + DeviceKey.HEADER_BYTES;
      tails[rows] = flagsAt + RowBlock.FIXED_BYTES;
      at = PositionCursor.endOfRow(bytes, at, length);
    }
    nextRow = at;
    bits.reserve(1);
    bits.put(rows, RowBlock.ROWS_BITS);
    return rows;
  }

  private boolean writeBlock(byte[] bytes, int count) {
    int anyShape = writeShapes(count);
    for (int field = 0; field < RowBlock.FIELDS; field++) {
      if (RowBlock.has(anyShape, field) != 0 && !writeField(bytes, count, field)) {
        return false;
      }
    }
    writeId(bytes, count, RowBlock.OPERATOR);
    writeId(bytes, count, RowBlock.DEVICE);
    writePlaces(bytes, count);
    return RowBlock.has(anyShape, RowBlock.FIELDS) == 0;
  }

  /// Returns the bits that any has.
  private int writeShapes(int count) {
    int any = 0;
    for (int i = 0; i < count; i++) {
      words.words[i] = shapes[i];
      any |= shapes[i];
    }
    Arrays.fill(words.extents, 0, count, RowBlock.SHAPE_EXTENT);
    words.write(count, bits);
    return any;
  }

  private boolean writeField(byte[] bytes, int count, int field) {
    long[] values = numbers.values;
    int present = 0;
    for (int i = 0; i < count; i++) {
      int has = RowBlock.has(shapes[i], field);
      long word = LittleEndian.getLong(bytes, tails[i]);
      values[present] = word;
      present += has;
      tails[i] += Varints.lengthIn(word) & -has;
    }
    long flaws = 0;
    for (int i = 0; i < present; i++) {
      long value = Varints.valueIn(values[i]);
      flaws |= value >>> NumberColumn.VALUE_BITS;
      flaws |= Varints.lengthIn(values[i]) - Varints.lengthOf(value);
      values[i] = value;
    }
    if (flaws == 0) {
      numbers.write(present, bits);
    }
    return flaws == 0;
  }

  private void writeId(byte[] bytes, int count, int id) {
    for (int done = 0, longest = RowBlock.longest(shapes, count, id);
        done < longest;
        done += Long.BYTES) {
      for (int i = 0; i < count; i++) {
        int length = RowBlock.bytesInWord(shapes[i], id, done);
        words.extents[i] = WordColumn.extentOf(length);
        words.words[i] = LittleEndian.getLong(bytes, heads[i]) & words.extents[i];
        heads[i] += length;
      }
      words.write(count, bits);
    }
  }

  private void writePlaces(byte[] bytes, int count) {
    for (int i = 0; i < count; i++) {
      words.words[i] = LittleEndian.getLong(bytes, heads[i] + 1);
    }
    Arrays.fill(words.extents, 0, count, -1);
    words.write(count, bits);
  }
}
