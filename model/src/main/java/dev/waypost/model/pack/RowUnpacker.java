package dev.waypost.model.pack;

import dev.waypost.model.BitReader;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Gives back the rows that [RowPacker] packed, whose bytes must have passed a checksum. They go
/// straight into a batch's columns, and only their keys are written out. One instance serves one
/// thread.
public final class RowUnpacker {
  private final WordColumn words = new WordColumn();
  private final NumberColumn numbers = new NumberColumn();
  private final int[] shapes = new int[RowBlock.ROWS];
  private final int[] flags = new int[RowBlock.ROWS];

  /// First each row's length, and then where the next byte of its key goes.
  private final int[] places = new int[RowBlock.ROWS];

  /// Replaces the contents of `batch` by all that is left in the reader.
  public PositionBatch unpack(ByteReader reader, PositionBatch batch) {
    var in = new BitReader(reader.array(), reader.position(), reader.remaining());
    PositionBatch.Filler rows =
        batch.fill(ByteBuffer.wrap(reader.array(), reader.position(), reader.remaining()));
    for (int count; (count = (int) in.take(RowBlock.ROWS_BITS)) > 0; ) {
      readBlock(in, count, rows);
    }
    return batch;
  }

  private void readBlock(BitReader in, int count, PositionBatch.Filler rows) {
    rows.begin(count);
    int anyFlags = readShapes(in, count);
    for (int field = 0; field < PositionBatch.FIELDS; field++) {
      if ((anyFlags >>> field & 1) != 0) {
        readField(in, count, field);
        rows.setField(field, flags, numbers.values);
      } else {
        rows.omitField(field);
      }
    }
    byte[] keys = rows.layOut(flags, places);
    for (int i = 0; i < count; i++) {
      LittleEndian.putInt(keys, places[i], shapes[i]);
      places[i] += DeviceKey.HEADER_BYTES;
    }
    readId(in, count, RowBlock.OPERATOR, keys);
    readId(in, count, RowBlock.DEVICE, keys);
    Arrays.fill(words.extents, 0, count, -1);
    words.read(count, in);
    rows.finish(words.words);
  }

  /// Returns the flags that any has.
  private int readShapes(BitReader in, int count) {
    Arrays.fill(words.extents, 0, count, RowBlock.SHAPE_EXTENT);
    words.read(count, in);
    int any = 0;
    for (int i = 0; i < count; i++) {
      shapes[i] = (int) words.words[i];
      flags[i] = shapes[i] >>> RowBlock.FLAGS;
      places[i] = RowBlock.keyLength(shapes[i]) + RowBlock.FIXED_BYTES;
      any |= flags[i];
    }
    return any;
  }

  private void readField(BitReader in, int count, int field) {
    int present = 0;
    for (int i = 0; i < count; i++) {
      present += flags[i] >>> field & 1;
    }
    numbers.read(present, in);
    long[] values = numbers.values;
    for (int i = 0, next = 0; i < count; i++) {
      int has = flags[i] >>> field & 1;
      places[i] += Varints.lengthOf(values[next]) & -has;
      next += has;
    }
  }

  /// A word may reach past its key, but never past its row.
  private void readId(BitReader in, int count, int id, byte[] keys) {
    int longest = RowBlock.longest(shapes, count, id);
    for (int done = 0; done < longest; done += Long.BYTES) {
      for (int i = 0; i < count; i++) {
        words.extents[i] = WordColumn.extentOf(RowBlock.bytesInWord(shapes[i], id, done));
      }
      words.read(count, in);
      for (int i = 0; i < count; i++) {
        LittleEndian.putLong(keys, places[i], words.words[i]);
        places[i] += RowBlock.bytesInWord(shapes[i], id, done);
      }
    }
  }
}
