package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;

/// Codes one device's positions, in arrival order and without loss, as differences from what its
/// earlier ones predict.
///
/// ```
/// row     = 0, or 1 and a surprise | time | received at | lat | lon | accuracy | speed | floor
/// surprise = 7 bits of mode | seq | epoch
/// ```
///
/// The mode says which fields the row has and which are in whole seconds. A row with no surprise
/// has the mode and epoch of the one before, and the next `seq`. Each other field is an exponential
/// Golomb code whose order follows the size of that field's recent differences.
///
/// The prediction is [#STATE_BYTES] bytes that the caller keeps. [#encode] and [#decode] mirror one
/// another line by line, and share every prediction.
final class TrackCodec {
  static final int STATE_BYTES = 64;

  /// Takes up to 56 bits at a time, lowest first.
  interface BitSink {
    void put(long bits, int count);
  }

  // Where the state keeps each thing.
  private static final int SEQ = 0;
  private static final int TIME = 8;
  private static final int LAG = 16;
  private static final int LAT = 24;
  private static final int LON = 28;
  private static final int LAT_STEP = 32;
  private static final int LON_STEP = 36;
  private static final int ACCURACY = 40;
  private static final int SPEED = 44;
  private static final int TIME_STEP = 48;
  private static final int EPOCH = 52;
  private static final int MODE = 56;
  private static final int TIME_SIZE = 57;
  private static final int LAG_SIZE = 58;
  private static final int LAT_SIZE = 59;
  private static final int LON_SIZE = 60;
  private static final int ACCURACY_SIZE = 61;
  private static final int SPEED_SIZE = 62;
  private static final int FLOOR_SIZE = 63;

  // The bits of a mode.
  private static final int HAS_SEQ = 1;
  private static final int HAS_TIME = 2;
  private static final int HAS_ACCURACY = 4;
  private static final int HAS_SPEED = 8;
  private static final int HAS_FLOOR = 16;
  private static final int TIME_IN_MILLIS = 32;
  private static final int LAG_IN_MILLIS = 64;
  private static final int MODE_BITS = 7;

  /// Modes that stay once set, so that one round value among exact ones costs no surprise.
  private static final int STICKY_MODES = TIME_IN_MILLIS | LAG_IN_MILLIS;

  /// A size is a running mean of bit lengths, kept in quarters of a bit.
  private static final int SIZE_SHIFT = 2;

  private static final int MAX_ORDER = 30;

  /// This many zeros in place of a code announce a value written with its length.
  private static final int ESCAPE = 6;

  private static final int LENGTH_BITS = 6;

  /// A device whose last step was longer, about 9 m, is expected to take the same step again.
  private static final int MOVING_E7 = 800;

  private byte[] state = new byte[0];
  private int base;

  /// Makes the state at `offset` the current one.
  TrackCodec at(byte[] bytes, int offset) {
    state = bytes;
    base = offset;
    return this;
  }

  /// Fills in the zeroed state of a device with no positions yet, in a segment that starts then.
  void begin(long startMillis) {
    putLong(TIME, startMillis);
    putInt(EPOCH, -1);
    state[base + LAT_SIZE] = 8 << SIZE_SHIFT;
    state[base + LON_SIZE] = 8 << SIZE_SHIFT;
    state[base + ACCURACY_SIZE] = 4 << SIZE_SHIFT;
    state[base + SPEED_SIZE] = 3 << SIZE_SHIFT;
  }

  /// Codes a row. One that does not say when it was received is given `arrivalSecond`.
  void encode(PositionCursor row, long arrivalSecond, BitSink out) {
    long seq = row.seq();
    long time = row.timeMillis();
    long received =
        row.receivedAtMillis() == ABSENT ? arrivalSecond * 1000 : row.receivedAtMillis();
    int epoch = row.epoch() == ABSENT ? -1 : (int) row.epoch();
    int mode =
        (state[base + MODE] & STICKY_MODES)
            | (seq != ABSENT ? HAS_SEQ : 0)
            | (time == ABSENT ? 0 : time % 1000 == 0 ? HAS_TIME : HAS_TIME | TIME_IN_MILLIS)
            | (row.accuracyDm() != UNKNOWN ? HAS_ACCURACY : 0)
            | (row.speedDmps() != UNKNOWN ? HAS_SPEED : 0)
            | (row.floor() != ABSENT ? HAS_FLOOR : 0)
            | (received % 1000 != 0 ? LAG_IN_MILLIS : 0);
    long skipped = seq == ABSENT ? 0 : seq - expectedSeq();
    if (mode == state[base + MODE] && skipped == 0 && epoch == getInt(EPOCH)) {
      out.put(0, 1);
    } else {
      out.put(mode << 1 | 1, MODE_BITS + 1);
      putCode(zigzag(skipped), 1, out);
      putCode(zigzag((long) epoch - getInt(EPOCH)), 0, out);
    }
    advance(mode, skipped, epoch);

    if ((mode & HAS_TIME) != 0) {
      long miss = time - expectedTime();
      put((mode & TIME_IN_MILLIS) != 0 ? miss : miss / 1000, TIME_SIZE, out);
      sawTime(time, skipped);
    }
    long lag = received - lagOrigin(mode);
    long lagMiss = lag - getLong(LAG);
    put((mode & LAG_IN_MILLIS) != 0 ? lagMiss : lagMiss / 1000, LAG_SIZE, out);
    putLong(LAG, lag);

    int steps = expectedSteps();
    put(row.latE7() - expected(LAT, LAT_STEP, steps), LAT_SIZE, out);
    put(row.lonE7() - expected(LON, LON_STEP, steps), LON_SIZE, out);
    sawPlace(row.latE7(), row.lonE7(), skipped);

    if ((mode & HAS_ACCURACY) != 0) {
      put((long) row.accuracyDm() - getInt(ACCURACY), ACCURACY_SIZE, out);
      putInt(ACCURACY, row.accuracyDm());
    }
    if ((mode & HAS_SPEED) != 0) {
      put((long) row.speedDmps() - getInt(SPEED), SPEED_SIZE, out);
      putInt(SPEED, row.speedDmps());
    }
    if ((mode & HAS_FLOOR) != 0) {
      put(row.floor() - getLong(SEQ), FLOOR_SIZE, out);
    }
  }

  /// Reads one row, and adds it to `out` under the device's key.
  void decode(BitReader in, byte[] key, PositionWriter out) {
    int mode = state[base + MODE];
    long skipped = 0;
    int epoch = getInt(EPOCH);
    if (in.take(1) != 0) {
      mode = (int) in.take(MODE_BITS);
      skipped = unzigzag(takeCode(1, in));
      epoch = (int) (epoch + unzigzag(takeCode(0, in)));
    }
    advance(mode, skipped, epoch);

    if ((mode & HAS_TIME) != 0) {
      long miss = take(TIME_SIZE, in);
      sawTime(expectedTime() + ((mode & TIME_IN_MILLIS) != 0 ? miss : miss * 1000), skipped);
    }
    long lagMiss = take(LAG_SIZE, in);
    putLong(LAG, getLong(LAG) + ((mode & LAG_IN_MILLIS) != 0 ? lagMiss : lagMiss * 1000));

    int steps = expectedSteps();
    int lat = (int) (expected(LAT, LAT_STEP, steps) + take(LAT_SIZE, in));
    int lon = (int) (expected(LON, LON_STEP, steps) + take(LON_SIZE, in));
    sawPlace(lat, lon, skipped);

    if ((mode & HAS_ACCURACY) != 0) {
      putInt(ACCURACY, (int) (getInt(ACCURACY) + take(ACCURACY_SIZE, in)));
    }
    if ((mode & HAS_SPEED) != 0) {
      putInt(SPEED, (int) (getInt(SPEED) + take(SPEED_SIZE, in)));
    }
    long floor = (mode & HAS_FLOOR) != 0 ? getLong(SEQ) + take(FLOOR_SIZE, in) : ABSENT;
    out.add(
        key,
        0,
        epoch < 0 ? ABSENT : epoch,
        (mode & HAS_SEQ) != 0 ? getLong(SEQ) : ABSENT,
        (mode & HAS_TIME) != 0 ? getLong(TIME) : ABSENT,
        lat,
        lon,
        (mode & HAS_ACCURACY) != 0 ? getInt(ACCURACY) : UNKNOWN,
        (mode & HAS_SPEED) != 0 ? getInt(SPEED) : UNKNOWN,
        floor,
        lagOrigin(mode) + getLong(LAG));
  }

  private long expectedSeq() {
    return getLong(SEQ) + 1;
  }

  private void advance(int mode, long skipped, int epoch) {
    putLong(SEQ, expectedSeq() + skipped);
    putInt(EPOCH, epoch);
    state[base + MODE] = (byte) mode;
  }

  private long expectedTime() {
    return getLong(TIME) + getInt(TIME_STEP);
  }

  /// Learns the interval only between neighbours, so a lost or repeated row costs once.
  private void sawTime(long time, long skipped) {
    long step = time - getLong(TIME);
    if (areNeighbours(skipped) && step == (int) step) {
      putInt(TIME_STEP, (int) step);
    }
    putLong(TIME, time);
  }

  /// Whether this row is next to the one before it, in an oldest-first or a newest-first stream.
  private boolean areNeighbours(long skipped) {
    return (skipped == 0 || skipped == -2) && (getInt(LAT) | getInt(LON)) != 0;
  }

  private long lagOrigin(int mode) {
    return (mode & LAG_IN_MILLIS) != 0 ? getLong(TIME) : getLong(TIME) / 1000 * 1000;
  }

  private int expectedSteps() {
    return Math.abs((long) getInt(LAT_STEP)) + Math.abs((long) getInt(LON_STEP)) > MOVING_E7
        ? 1
        : 0;
  }

  private long expected(int coordinate, int step, int steps) {
    return getInt(coordinate) + (long) getInt(step) * steps;
  }

  private void sawPlace(int lat, int lon, long skipped) {
    if (areNeighbours(skipped)) {
      putInt(LAT_STEP, lat - getInt(LAT));
      putInt(LON_STEP, lon - getInt(LON));
    }
    putInt(LAT, lat);
    putInt(LON, lon);
  }

  private void put(long difference, int sizeField, BitSink out) {
    long value = zigzag(difference);
    putCode(value, state[base + sizeField] >> SIZE_SHIFT, out);
    sawSize(value, sizeField);
  }

  private long take(int sizeField, BitReader in) {
    long value = takeCode(state[base + sizeField] >> SIZE_SHIFT, in);
    sawSize(value, sizeField);
    return unzigzag(value);
  }

  /// Moves the size part of the way to this value's. One outlier moves it little.
  private void sawSize(long value, int sizeField) {
    int size = state[base + sizeField];
    int seen = Math.min(bitLength(value), Math.min((size >> SIZE_SHIFT) + 3, MAX_ORDER));
    state[base + sizeField] = (byte) (Math.max(0, size + (seen << SIZE_SHIFT) - 1) >> 1);
  }

  /// Writes a value below 2^56: in unary, how much longer than `order` bits it is, and then its
  /// bits.
  private static void putCode(long value, int order, BitSink out) {
    long shifted = value + (1L << order);
    int width = bitLength(shifted) - 1;
    int zeros = width - order;
    if (zeros < ESCAPE) {
      out.put(((shifted ^ (1L << width)) << 1 | 1) << zeros, zeros + 1 + width);
    } else {
      out.put((long) width << ESCAPE, ESCAPE + LENGTH_BITS);
      out.put(shifted ^ (1L << width), width);
    }
  }

  private static long takeCode(int order, BitReader in) {
    int zeros = Math.min(in.zerosAhead(), ESCAPE);
    int width = zeros < ESCAPE ? order + zeros : (int) (in.take(ESCAPE + LENGTH_BITS) >>> ESCAPE);
    long rest = zeros < ESCAPE ? in.take(zeros + 1 + width) >>> (zeros + 1) : in.take(width);
    return (1L << width | rest) - (1L << order);
  }

  private static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  private long getLong(int field) {
    return LittleEndian.getLong(state, base + field);
  }

  private int getInt(int field) {
    return LittleEndian.getInt(state, base + field);
  }

  private void putLong(int field, long value) {
    LittleEndian.putLong(state, base + field, value);
  }

  private void putInt(int field, int value) {
    LittleEndian.putInt(state, base + field, value);
  }
}
