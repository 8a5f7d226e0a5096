package dev.waypost.model.pack;

import dev.waypost.model.BitReader;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.Varints;
import java.util.Arrays;

/// Gives back the rows that [RowPacker] packed, whose bytes must have passed a checksum. One
/// instance serves one thread.
public final class RowUnpacker {
  private final WordColumn words = new WordColumn();
  private final NumberColumn numbers = new NumberColumn();
  private final int[] shapes = new int[RowBlock.ROWS];

  /// By field, each row's varint. It is 0 for a row that has none.
  private final long[][] varints = new long[RowBlock.FIELDS][RowBlock.ROWS];

  /// First each row's length, and then where its next byte goes.
  private final int[] places = new int[RowBlock.ROWS];

  private byte[] rows = new byte[0];
  private int size;

  /// Takes all that is left in the reader, and points it at the rows. They are valid until the next
  /// call.
  public void unpack(ByteReader reader) {
    var in = new BitReader(reader.array(), reader.position(), reader.remaining());
    size = 0;
    for (int count; (count = (int) in.take(RowBlock.ROWS_BITS)) > 0; ) {
      readBlock(in, count);
    }
    reader.wrap(rows, 0, size);
  }

  private void readBlock(BitReader in, int count) {
    int anyShape = readShapes(in, count);
    for (int field = 0; field < RowBlock.FIELDS; field++) {
      if (RowBlock.has(anyShape, field) != 0) {
        readField(in, count, field);
      }
    }
    startRows(count);
    addId(in, count, RowBlock.OPERATOR);
    addId(in, count, RowBlock.DEVICE);
    addPlaces(in, count);
    for (int field = 0; field < RowBlock.FIELDS; field++) {
      if (RowBlock.has(anyShape, field) != 0) {
        addField(count, field);
      }
    }
  }

  /// Returns the bits that any has.
  private int readShapes(BitReader in, int count) {
    Arrays.fill(words.extents, 0, count, RowBlock.SHAPE_EXTENT);
    words.read(count, in);
    int any = 0;
    for (int i = 0; i < count; i++) {
      shapes[i] = (int) words.words[i];
      places[i] = RowBlock.keyLength(shapes[i]) + RowBlock.FIXED_BYTES;
      any |= shapes[i];
    }
    return any;
  }

  private void readField(BitReader in, int count, int field) {
    int present = 0;
    for (int i = 0; i < count; i++) {
      present += RowBlock.has(shapes[i], field);
    }
    numbers.read(present, in);
    long[] values = numbers.values;
    for (int i = 0; i < present; i++) {
      values[i] = Varints.wordOf(values[i]);
    }
    long[] own = varints[field];
    for (int i = 0, next = 0; i < count; i++) {
      int has = RowBlock.has(shapes[i], field);
      own[i] = values[next] & -has;
      next += has;
      places[i] += Varints.lengthIn(own[i]) & -has;
    }
  }

  /// Makes room for the rows, which is all zeros but for the lengths of their ids.
  private void startRows(int count) {
    int end = size;
    for (int i = 0; i < count; i++) {
      end += places[i];
    }
    if (rows.length < end + Long.BYTES) {
      rows = Arrays.copyOf(rows, end + end / 4 + Long.BYTES);
    }
    Arrays.fill(rows, size, end, (byte) 0);
    for (int i = 0, start = size; i < count; i++) {
      int length = places[i];
      LittleEndian.putInt(rows, start, shapes[i] & 0xffff);
      places[i] = start + DeviceKey.HEADER_BYTES;
      start += length;
    }
    size = end;
  }

  private void addId(BitReader in, int count, int id) {
    int longest = RowBlock.longest(shapes, count, id);
    for (int done = 0; done < longest; done += Long.BYTES) {
      for (int i = 0; i < count; i++) {
        words.extents[i] = WordColumn.extentOf(RowBlock.bytesInWord(shapes[i], id, done));
      }
      words.read(count, in);
      for (int i = 0; i < count; i++) {
        add(i, words.words[i], RowBlock.bytesInWord(shapes[i], id, done));
      }
    }
  }

  private void addPlaces(BitReader in, int count) {
    Arrays.fill(words.extents, 0, count, -1);
    words.read(count, in);
    for (int i = 0; i < count; i++) {
      rows[places[i]] = (byte) (shapes[i] >>> RowBlock.FLAGS);
      LittleEndian.putLong(rows, places[i] + 1, words.words[i]);
      places[i] += RowBlock.FIXED_BYTES;
    }
  }

  private void addField(int count, int field) {
    long[] own = varints[field];
    for (int i = 0; i < count; i++) {
      add(i, own[i], Varints.lengthIn(own[i]) & -RowBlock.has(shapes[i], field));
    }
  }

  private void add(int row, long word, int length) {
    int at = places[row];
    LittleEndian.putLong(rows, at, LittleEndian.getLong(rows, at) | word);
    places[row] = at + length;
  }
}
