package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;

/// Codes one device's positions, in arrival order and without loss, as misses: the differences from
/// what its earlier ones predict.
///
/// ```
/// row   = (usual | rare), then a wide floor if the mode has one
/// usual = 0 | the six misses as exponential Golomb codes
/// rare  = 1 | 5 bits of mode | wide skip in seq | wide change of epoch | the six misses, wide
/// wide  = 0 for zero, or 1 | 6 bits of length | bits
/// ```
///
/// The misses are of time, delay in arriving, latitude, longitude, accuracy and speed. The order of
/// each one's code follows the size of its recent values. A usual row has the mode and epoch of the
/// one before and the next `seq`, and fits one word, which is built without a branch.
///
/// The prediction is [#STATE_WORDS] words that the caller keeps. [#encode] and [#decode] share it,
/// and share [#learn].
final class TrackCodec {
  static final int STATE_WORDS = 8;

  // The words of the state. A pair is two ints.
  private static final int SEQ = 0;
  private static final int TIME = 1;
  private static final int LAG = 2;
  private static final int PLACE = 3;
  private static final int STEP = 4;
  private static final int ACCURACY_AND_SPEED = 5;
  private static final int INTERVAL_AND_EPOCH = 6;

  /// A byte for each miss, the running mean of its bit length in quarters, and then the mode.
  private static final int SIZES_AND_MODE = 7;

  private static final int MISSES = 6;
  private static final int MODE_SHIFT = MISSES * Byte.SIZE;
  private static final int MODE_BITS = 5;
  private static final int HAS_SEQ = 1;
  private static final int HAS_TIME = 2;
  private static final int HAS_FLOOR = 4;

  /// Until one of these is set, that field counts whole seconds. Then it stays set.
  private static final int TIME_IN_MILLIS = 8;

  private static final int LAG_IN_MILLIS = 16;

  /// 8 bits for a coordinate, 4 for accuracy and 3 for speed.
  private static final long FIRST_SIZES = 0x0c_10_20_20_00_00L;

  private static final int MAX_ORDER = 30;
  private static final int LENGTH_BITS = 6;

  /// A device whose last step was longer, about 9 m, is expected to take the same step again.
  private static final int MOVING_E7 = 800;

  /// Zigzagged, so that they are small when near zero.
  private final long[] misses = new long[MISSES];

  /// Fills in the zeroed state of a device with no positions yet, in a segment that starts then.
  static void begin(long[] state, int at, long startMillis) {
    state[at + TIME] = startMillis;
    state[at + INTERVAL_AND_EPOCH] = pair(0, -1);
    state[at + SIZES_AND_MODE] = FIRST_SIZES;
  }

  /// Codes a row. One that does not say when it was received is given `arrivalSecond`.
  void encode(PositionCursor row, long arrivalSecond, long[] state, int at, TrackChain out) {
    long sizes = state[at + SIZES_AND_MODE];
    int lastMode = (int) (sizes >>> MODE_SHIFT);
    long received =
        row.receivedAtMillis() == ABSENT ? arrivalSecond * 1000 : row.receivedAtMillis();
    int mode =
        (lastMode & (TIME_IN_MILLIS | LAG_IN_MILLIS))
            | (row.seq() == ABSENT ? 0 : HAS_SEQ)
            | (row.timeMillis() == ABSENT
                ? 0
                : row.timeMillis() % 1000 == 0 ? HAS_TIME : HAS_TIME | TIME_IN_MILLIS)
            | (row.floor() == ABSENT ? 0 : HAS_FLOOR)
            | (received % 1000 == 0 ? 0 : LAG_IN_MILLIS);
    long skip = row.seq() == ABSENT ? 0 : row.seq() - state[at + SEQ] - 1;
    int epoch = row.epoch() == ABSENT ? -1 : (int) row.epoch();
    long epochChange = (long) epoch - second(state[at + INTERVAL_AND_EPOCH]);
    long time = row.timeMillis() == ABSENT ? state[at + TIME] : row.timeMillis();
    long lag = received - lagOrigin(time, mode);

    long timeMiss = row.timeMillis() == ABSENT ? 0 : time - expectedTime(state, at);
    long lagMiss = lag - state[at + LAG];
    long place = expectedPlace(state, at);
    misses[0] = zigzag((mode & TIME_IN_MILLIS) != 0 ? timeMiss : timeMiss / 1000);
    misses[1] = zigzag((mode & LAG_IN_MILLIS) != 0 ? lagMiss : lagMiss / 1000);
    misses[2] = zigzag(row.latE7() - first(place));
    misses[3] = zigzag(row.lonE7() - second(place));
    misses[4] = zigzag(row.accuracyDm() - first(state[at + ACCURACY_AND_SPEED]));
    misses[5] = zigzag(row.speedDmps() - second(state[at + ACCURACY_AND_SPEED]));

    long bits = 0;
    int count = 1;
    for (int i = 0; i < MISSES; i++) {
      int order = order(sizes, i);
      long shifted = misses[i] + (1L << order);
      int width = bitLength(shifted) - 1;
      bits |= ((shifted ^ (1L << width)) << 1 | 1) << (count + width - order);
      count += 2 * width - order + 1;
    }
    if (count < Long.SIZE && ((mode ^ lastMode) | skip | epochChange) == 0) {
      out.put(bits, count);
    } else {
      putRare(mode, skip, epochChange, out);
    }
    learn(
        state,
        at,
        mode,
        skip,
        epoch,
        time,
        lag,
        pair(row.latE7(), row.lonE7()),
        pair(row.accuracyDm(), row.speedDmps()));
    if ((mode & HAS_FLOOR) != 0) {
      putWide(zigzag(row.floor() - state[at + SEQ]), out);
    }
  }

  private void putRare(int mode, long skip, long epochChange, TrackChain out) {
    out.put(mode << 1 | 1, MODE_BITS + 1);
    putWide(zigzag(skip), out);
    putWide(zigzag(epochChange), out);
    for (long miss : misses) {
      putWide(miss, out);
    }
  }

  /// Reads one row, and adds it to `out` under the device's key.
  void decode(BitReader in, long[] state, byte[] key, PositionWriter out) {
    long sizes = state[SIZES_AND_MODE];
    boolean rare = in.take(1) != 0;
    int mode = (int) (rare ? in.take(MODE_BITS) : sizes >>> MODE_SHIFT);
    long skip = rare ? unzigzag(takeWide(in)) : 0;
    int epoch = second(state[INTERVAL_AND_EPOCH]) + (rare ? (int) unzigzag(takeWide(in)) : 0);
    for (int i = 0; i < MISSES; i++) {
      misses[i] = rare ? takeWide(in) : takeCode(order(sizes, i), in);
    }

    long timeMiss = unzigzag(misses[0]) * ((mode & TIME_IN_MILLIS) != 0 ? 1 : 1000);
    long time = (mode & HAS_TIME) == 0 ? state[TIME] : expectedTime(state, 0) + timeMiss;
    long lag = state[LAG] + unzigzag(misses[1]) * ((mode & LAG_IN_MILLIS) != 0 ? 1 : 1000);
    long place = plus(expectedPlace(state, 0), misses[2], misses[3]);
    long quality = plus(state[ACCURACY_AND_SPEED], misses[4], misses[5]);
    learn(state, 0, mode, skip, epoch, time, lag, place, quality);
    out.add(
        key,
        0,
        epoch < 0 ? ABSENT : epoch,
        (mode & HAS_SEQ) == 0 ? ABSENT : state[SEQ],
        (mode & HAS_TIME) == 0 ? ABSENT : time,
        first(place),
        second(place),
        first(quality),
        second(quality),
        (mode & HAS_FLOOR) == 0 ? ABSENT : state[SEQ] + unzigzag(takeWide(in)),
        lagOrigin(time, mode) + lag);
  }

  /// Takes in a row and its [#misses].
  private void learn(
      long[] state,
      int at,
      int mode,
      long skip,
      int epoch,
      long time,
      long lag,
      long place,
      long quality) {
    // Steps are learned only between neighbours, oldest or newest first, so a lost row costs once.
    long lastPlace = state[at + PLACE];
    long interval = time - state[at + TIME];
    boolean neighbours = (skip == 0 || skip == -2) && lastPlace != 0;
    if (neighbours) {
      state[at + STEP] = pair(first(place) - first(lastPlace), second(place) - second(lastPlace));
    }
    int expectedInterval =
        neighbours && interval == (int) interval
            ? (int) interval
            : first(state[at + INTERVAL_AND_EPOCH]);
    state[at + SEQ] += 1 + skip;
    state[at + TIME] = time;
    state[at + LAG] = lag;
    state[at + PLACE] = place;
    state[at + ACCURACY_AND_SPEED] = quality;
    state[at + INTERVAL_AND_EPOCH] = pair(expectedInterval, epoch);

    // Each size moves half-way to its miss's, counting an outlier as only three bits more. The sums
    // stay within their bytes, so all six are halved at once.
    long sizes = state[at + SIZES_AND_MODE];
    long sums = sizes;
    for (int i = 0; i < MISSES; i++) {
      sums +=
          (long) Math.min(bitLength(misses[i]), Math.min(order(sizes, i) + 3, MAX_ORDER))
              << (i * Byte.SIZE + 2);
    }
    state[at + SIZES_AND_MODE] = ((sums >>> 1) & 0x7f_7f_7f_7f_7f_7fL) | (long) mode << MODE_SHIFT;
  }

  private static long expectedTime(long[] state, int at) {
    return state[at + TIME] + first(state[at + INTERVAL_AND_EPOCH]);
  }

  /// Coordinates wrap round as ints, here and in their misses.
  private static long expectedPlace(long[] state, int at) {
    long place = state[at + PLACE];
    long step = state[at + STEP];
    int moving = (MOVING_E7 - Math.abs(first(step)) - Math.abs(second(step))) >> 31;
    return pair(first(place) + (first(step) & moving), second(place) + (second(step) & moving));
  }

  private static long lagOrigin(long time, int mode) {
    return (mode & LAG_IN_MILLIS) != 0 ? time : time / 1000 * 1000;
  }

  private static int order(long sizes, int miss) {
    return (int) (sizes >>> (miss * Byte.SIZE + 2)) & 0x1f;
  }

  /// In unary, how much longer than `order` bits the value is, and then its bits.
  private static long takeCode(int order, BitReader in) {
    int zeros = in.zerosAhead();
    in.take(zeros + 1);
    return (1L << (order + zeros) | in.take(order + zeros)) - (1L << order);
  }

  /// The value is below 2^56. Its top bit goes without saying.
  private static void putWide(long value, TrackChain out) {
    int width = bitLength(value) - 1;
    if (value == 0) {
      out.put(0, 1);
    } else {
      out.put(((value ^ (1L << width)) << LENGTH_BITS | width) << 1 | 1, 1 + LENGTH_BITS + width);
    }
  }

  private static long takeWide(BitReader in) {
    if (in.take(1) == 0) {
      return 0;
    }
    int width = (int) in.take(LENGTH_BITS);
    return 1L << width | in.take(width);
  }

  private static long plus(long pair, long firstMiss, long secondMiss) {
    return pair(first(pair) + (int) unzigzag(firstMiss), second(pair) + (int) unzigzag(secondMiss));
  }

  private static long pair(int first, int second) {
    return (long) first << 32 | Integer.toUnsignedLong(second);
  }

  private static int first(long pair) {
    return (int) (pair >> 32);
  }

  private static int second(long pair) {
    return (int) pair;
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
}
