package dev.waypost.model.pack;

import dev.waypost.model.DeviceKey;

/// The layout of position rows as a shard logs them: in blocks, column by column, in about half the
/// bytes. A block needs nothing from any other, so a log can be read from any entry on, and it
/// gives back the very bytes of its rows.
///
/// ```
/// packed = block* | 10 bits of zero
/// block  = 10 bits, rows | shape | for each varint field that any row has: a NumberColumn
///          | a WordColumn for every eight bytes of the longest operator | likewise of the device
///          | a WordColumn of lat and lon
/// shape  = a WordColumn of the two lengths that open a row, and its flags
/// ```
///
/// The log entry carries the format's version.
final class RowBlock {
  /// Few enough to stay in the processor's cache, and to follow a change of sender.
  static final int ROWS = 512;

  static final int ROWS_BITS = 10;
  static final int ROWS_PER_SAMPLE = 11;

  static final long SHAPE_EXTENT = 0xff_ffff;

  /// Where the length of each id is in a shape, and where the flags are.
  static final int OPERATOR = 0;

  static final int DEVICE = 8;
  static final int FLAGS = 16;

  /// The flags, lat and lon.
  static final int FIXED_BYTES = 1 + 2 * Integer.BYTES;

  private RowBlock() {}

  static int idLength(int shape, int id) {
    return (shape >>> id & 0xff) + 1;
  }

  static int longest(int[] shapes, int count, int id) {
    int longest = 0;
    for (int i = 0; i < count; i++) {
      longest = Math.max(longest, idLength(shapes[i], id));
    }
    return longest;
  }

  /// How many bytes of an id are in the word that starts after `done` of them.
  static int bytesInWord(int shape, int id, int done) {
    return Math.min(Math.max(idLength(shape, id) - done, 0), Long.BYTES);
  }

  static int keyLength(int shape) {
    return DeviceKey.HEADER_BYTES + idLength(shape, OPERATOR) + idLength(shape, DEVICE);
  }
}
