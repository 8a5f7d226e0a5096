package dev.waypost.model.pack;

import dev.waypost.model.BitWriter;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Varints;
import java.util.Arrays;

/// Packs position rows as [RowBlock]s, for [RowUnpacker]. No loop over rows branches on what a row
/// holds. One instance serves one thread.
public final class RowPacker {
  private final WordColumn words = new WordColumn();
  private final NumberColumn numbers = new NumberColumn();
  private final BitWriter bits = new BitWriter();
  private final int[] shapes = new int[RowBlock.ROWS];

  /// Where the next word of each row's ids starts.
  private final int[] heads = new int[RowBlock.ROWS];

  /// The bytes that the rows so far would be unpacked to.
  private int plainBytes;

  /// Adds the rows to `out`. It adds nothing and returns false if they would be no shorter, or
  /// would not come back byte for byte, as when a sender has padded a varint.
  public boolean pack(PositionBatch batch, ByteWriter out) {
    bits.clear();
    plainBytes = 0;
    for (int first = 0; first < batch.size(); first += RowBlock.ROWS) {
      if (!writeBlock(batch, first, Math.min(RowBlock.ROWS, batch.size() - first))) {
        return false;
      }
    }
    writeCount(0);
    int size = bits.finish();
    boolean pays = size < plainBytes && plainBytes == batch.rowBytes();
    if (pays) {
      out.raw(bits.array(), 0, size);
    }
    return pays;
  }

  private void writeCount(int rows) {
    bits.reserve(1);
    bits.put(rows, RowBlock.ROWS_BITS);
  }

  private boolean writeBlock(PositionBatch batch, int first, int count) {
    writeCount(count);
    int anyFlags = writeShapes(batch, first, count) >>> RowBlock.FLAGS;
    for (int field = 0; field < PositionBatch.FIELDS; field++) {
      if ((anyFlags >>> field & 1) != 0 && !writeField(batch, first, count, field)) {
        return false;
      }
    }
    writeId(batch.keys(), count, RowBlock.OPERATOR);
    writeId(batch.keys(), count, RowBlock.DEVICE);
    writePlaces(batch, first, count);
    return anyFlags >>> PositionBatch.FIELDS == 0;
  }

  /// Returns the bits that any has.
  private int writeShapes(PositionBatch batch, int first, int count) {
    byte[] keys = batch.keys();
    int any = 0;
    int bytes = 0;
    for (int i = 0; i < count; i++) {
      int offset = batch.offset(first + i);
      int shape =
          (LittleEndian.getInt(keys, offset) & 0xffff) | batch.flags(first + i) << RowBlock.FLAGS;
      shapes[i] = shape;
      heads[i] = offset + DeviceKey.HEADER_BYTES;
      words.words[i] = shape;
      any |= shape;
      bytes += RowBlock.keyLength(shape) + RowBlock.FIXED_BYTES;
    }
    plainBytes += bytes;
    Arrays.fill(words.extents, 0, count, RowBlock.SHAPE_EXTENT);
    words.write(count, bits);
    return any;
  }

  private boolean writeField(PositionBatch batch, int first, int count, int field) {
    long[] values = numbers.values;
    int present = 0;
    for (int i = 0; i < count; i++) {
      values[present] = batch.varint(first + i, field);
      present += shapes[i] >>> (RowBlock.FLAGS + field) & 1;
    }
    long any = 0;
    int bytes = 0;
    for (int i = 0; i < present; i++) {
      any |= values[i];
      bytes += Varints.lengthOf(values[i]);
    }
    plainBytes += bytes;
    boolean fits = any >>> NumberColumn.VALUE_BITS == 0;
    if (fits) {
      numbers.write(present, bits);
    }
    return fits;
  }

  /// A word may reach past its key, but never past its row.
  private void writeId(byte[] keys, int count, int id) {
    for (int done = 0, longest = RowBlock.longest(shapes, count, id);
        done < longest;
        done += Long.BYTES) {
      for (int i = 0; i < count; i++) {
        int length = RowBlock.bytesInWord(shapes[i], id, done);
        words.extents[i] = WordColumn.extentOf(length);
        words.words[i] = LittleEndian.getLong(keys, heads[i]) & words.extents[i];
        heads[i] += length;
      }
      words.write(count, bits);
    }
  }

  private void writePlaces(PositionBatch batch, int first, int count) {
    for (int i = 0; i < count; i++) {
      words.words[i] = batch.place(first + i);
    }
    Arrays.fill(words.extents, 0, count, -1);
    words.write(count, bits);
  }
}
