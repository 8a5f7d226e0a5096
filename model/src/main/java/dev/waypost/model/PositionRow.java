package dev.waypost.model;

import static dev.waypost.model.Position.ABSENT;

/// The layout and limits of a position row, which is its form from the client to the engine. Rows
/// stand alone and follow one another with nothing between, so routing copies bytes.
///
/// ```
/// device key | u8 flags | i32 lat | i32 lon | then, where its flag is set:
///   varint seq | zigzag time ms | varint accuracy dm | varint speed dm/s
///   | varint epoch | varint floor | zigzag received-at ms
///   | zigzag four times the logged-at ms plus the row's event, and varint catalog version
///   | if that event is ClusterEvent.MORE: varint rules, stood ms and terms of its Hindrance
/// ```
///
/// Only the archive and `replay` have rows with the last two lines.
///
/// The frame, log entry or segment that holds rows carries the format's version.
final class PositionRow {
  static final int SEQ = 1;
  static final int TIME = 2;
  static final int ACCURACY = 4;
  static final int SPEED = 8;
  static final int EPOCH = 16;
  static final int FLOOR = 32;
  static final int RECEIVED_AT = 64;
  static final int LOGGED_AT = 128;

  /// Of a row that is sent.
  static final int ALL_FLAGS = 127;

  /// Is added to the catalog version of a row that was imported as history.
  static final long IMPORTED = 1L << 48;

  /// The largest integer that every JSON reader holds exactly.
  static final long MAX_SEQ = (1L << 53) - 1;

  /// The end of the year 9999. Times may lie as far before 1970.
  static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

  private PositionRow() {}

  /// Throws [MalformedException] with the first cause for refusing these values.
  static void check(
      long epoch,
      long seq,
      long timeMillis,
      int latE7,
      int lonE7,
      long floor,
      long receivedAtMillis) {
    if (seq == ABSENT && timeMillis == ABSENT) {
      throw new MalformedException("a position needs seq or time");
    }
    if (latE7 < -Degrees.MAX_LAT_E7 || latE7 > Degrees.MAX_LAT_E7) {
      throw new MalformedException("lat must be from -90 to 90");
    }
    if (lonE7 < -Degrees.MAX_LON_E7 || lonE7 > Degrees.MAX_LON_E7) {
      throw new MalformedException("lon must be from -180 to 180");
    }
    checkRange("seq", seq, 0, MAX_SEQ);
    checkRange("time", timeMillis, -MAX_TIME_MILLIS, MAX_TIME_MILLIS);
    checkRange("epoch", epoch, 0, Integer.MAX_VALUE);
    checkRange("floor", floor, 0, MAX_SEQ);
    checkRange("received_at", receivedAtMillis, -MAX_TIME_MILLIS, MAX_TIME_MILLIS);
  }

  private static void checkRange(String field, long value, long min, long max) {
    if (value != ABSENT && (value < min || value > max)) {
      throw new MalformedException(
          field + " must be from " + min + " to " + max + ", not " + value);
    }
  }
}
