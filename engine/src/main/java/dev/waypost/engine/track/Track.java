package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;
import static dev.waypost.model.Halves.high;
import static dev.waypost.model.Halves.pair;

import java.util.Arrays;

/// What the filter remembers of one device, unpacked from [#LONGS] longs. All zeros is a new
/// device.
///
/// ```
/// 0  last believed latitude | longitude
/// 1  its time (50 bits) | steady positions (3) | left to drop (2) | standing positions (9)
/// 2  metres east | north from there to the smoothed place
/// 3  the last step in metres a second, east | north
/// 4  step variance (24) | dozes (1) | whiteness (7) | drift variance (24) | seconds of repeats (8)
/// 5  signs (2) | times moved up in a queue (2) | a sign (1) | usual interval in ms (27) |
///    hash of where it last stood (13) | signs (6) | noise samples (13)
/// 6  hashes of its four latest places
/// 7  and of the four before
/// ```
final class Track {
  static final int LONGS = 8;
  static final int ESTABLISHED = 5;
  static final int MAX_STEADY = 7;
  static final int MAX_STANDING = 511;
  static final int MAX_MOVE_UPS = 2;

  /// For [#repeatedSeconds]: so long or longer, or unknown.
  static final int LONG_REPEATED = 255;

  /// A sign: the last new place came with a fine accuracy.
  static final int FINE = 1 << 13;

  /// A sign: the last step was too fast to have ended in a stop.
  static final int RUSHING = 1 << 14;

  /// A sign: the last position came with the speed of a crawl.
  static final int CRAWLING = 1 << 15;

  /// A sign: positions have been passed over since the last, so the time since was no silence.
  static final int UNBROKEN = 1 << 16;

  /// A sign: its place wanders while it stands, and is not held.
  static final int WANDERS = 1 << 17;

  /// A sign: it is or once was established.
  static final int TRACKED = 1 << 18;

  /// A sign: the last step was much shorter than the one before.
  static final int BRAKING = 1 << 27;

  /// A sign: the last step spanned a silence, so its mean velocity says little of the present.
  static final int RESUMED = 1 << 30;

  /// A sign: an erasure has taken the last step, so the next has none to be held against.
  static final int STEP_FORGOTTEN = 1 << 31;

  static final int HIGH_SIGNS = BRAKING | RESUMED | STEP_FORGOTTEN;
  static final int LOW_SIGNS = FINE | RUSHING | CRAWLING | UNBROKEN | WANDERS | TRACKED;
  static final int INTERVAL = BRAKING - 1;
  static final int MOVE_UPS_SHIFT = 28;
  static final int STOOD_PLACE_SHIFT = 19;

  static final int SAMPLES = FINE - 1;
  static final int DOZES = 1 << 7;
  private static final long BESIDE_VARIANCES = 0xff_0000_00ffL;

  /// Nobody types a shorter step.
  private static final float WANDER_METERS = 8;

  static final int SPARSE_MILLIS = 20_000;
  private static final int LEAST_INTERVAL_MILLIS = 200;
  static final int LONGEST_STOOD_MILLIS = 1_200_000;

  int latE7;
  int lonE7;
  long timeMillis;
  int steady;
  int toDrop;
  int standing;
  float anchorEast;
  float anchorNorth;
  float stepEastMps;
  float stepNorthMps;
  float stepVariance;
  float driftVariance;
  int intervalMillis;
  int samples;
  int moveUps;

  /// See [StepNoise#isWhite].
  int whiteness;

  /// Whether it reported often, and has slept since it last moved. Its usual interval may then be
  /// that of its heartbeats.
  boolean dozes;

  /// How long before [#timeMillis] its place was last a fresh fix.
  int repeatedSeconds;

  int stoodPlace;
  long newerPlaces;
  long olderPlaces;
  private int signs;

  boolean has(int sign) {
    return (signs & sign) != 0;
  }

  void set(int sign, boolean on) {
    signs = on ? signs | sign : signs & ~sign;
  }

  boolean isNew() {
    return steady == 0;
  }

  /// Whether the last five positions stood still or kept one velocity.
  boolean isSteady() {
    return steady >= ESTABLISHED;
  }

  /// Whether enough positions have shown a receiver's noise. Made-up ones have none.
  boolean isLive() {
    return samples >= ESTABLISHED - 1;
  }

  boolean isEstablished() {
    return isSteady() || isLive();
  }

  /// Whether five positions that nobody typed have each shown noise.
  boolean isAllButLive() {
    return samples == ESTABLISHED - 2 && !StaleFixes.looksTyped(latE7, lonE7);
  }

  /// Whether its few positions so far wander about one place as a receiver's do. Nobody types such
  /// places.
  boolean isNewlyParked() {
    float lastSquared = square(stepEastMps, stepNorthMps) * square(intervalMillis / 1000f);
    return !has(TRACKED)
        && standing > 0
        && hasStepped()
        && isTimed()
        && (lastSquared < square(WANDER_METERS)
            || (intervalMillis <= SPARSE_MILLIS && standing > 1 && (samples > 0 || standing == 2)))
        && !StaleFixes.looksRounded(latE7, lonE7);
  }

  /// Whether its times give speeds. Those of a file with no times are all the same.
  boolean isTimed() {
    return intervalMillis >= LEAST_INTERVAL_MILLIS;
  }

  /// Whether its receiver has just reported that it moves. Some report a speed of 0 throughout.
  boolean showsSpeed() {
    return has(CRAWLING);
  }

  /// Whether it stands, or was braking and did not say that it still moved.
  boolean mayHaveStopped() {
    return standing > 0 || (has(BRAKING) && !showsSpeed());
  }

  /// Whether the last position differed from the one before.
  boolean hasStepped() {
    return stepEastMps != 0 || stepNorthMps != 0;
  }

  /// The time that the average of its standing positions spans.
  int stoodMillis() {
    return (int) Math.min((long) Math.max(standing - 1, 0) * intervalMillis, LONGEST_STOOD_MILLIS);
  }

  /// Whether it reports so seldom that each position must teach more.
  boolean isSparse() {
    return intervalMillis >= SPARSE_MILLIS;
  }

  /// Whether the average of its standing positions is a better place than the newest.
  boolean isSmoothed() {
    return standing > 0 && (isLive() || (isSparse() && samples >= 2));
  }

  float velocityEast() {
    return standing > 0 ? 0 : stepEastMps;
  }

  float velocityNorth() {
    return standing > 0 ? 0 : stepNorthMps;
  }

  void load(long[] row, int at) {
    latE7 = high(row[at]);
    lonE7 = (int) row[at];
    long counts = row[at + 1];
    timeMillis = counts >> 14;
    steady = (int) (counts >> 11) & MAX_STEADY;
    toDrop = (int) (counts >> 9) & 3;
    standing = (int) counts & MAX_STANDING;
    anchorEast = highFloat(row[at + 2]);
    anchorNorth = lowFloat(row[at + 2]);
    stepEastMps = highFloat(row[at + 3]);
    stepNorthMps = lowFloat(row[at + 3]);
    loadLearned(row[at + 4], row[at + 5]);
    if (isNew() && stepVariance > 0) {
      loadLearned(0, 0); // Nothing can be held against a place that was forgotten.
    }
    newerPlaces = row[at + 6];
    olderPlaces = row[at + 7];
  }

  private void loadLearned(long variances, long habits) {
    stepVariance = highFloat(variances & ~BESIDE_VARIANCES);
    driftVariance = lowFloat(variances & ~BESIDE_VARIANCES);
    whiteness = high(variances) & (DOZES - 1);
    dozes = (high(variances) & DOZES) != 0;
    repeatedSeconds = (int) variances & 0xff;
    intervalMillis = high(habits) & INTERVAL;
    samples = (int) habits & SAMPLES;
    moveUps = (high(habits) & ~HIGH_SIGNS) >>> MOVE_UPS_SHIFT;
    signs = (high(habits) & HIGH_SIGNS) | ((int) habits & LOW_SIGNS);
    stoodPlace = (int) habits >>> STOOD_PLACE_SHIFT;
  }

  /// Leaves only what has been learned of the receiver.
  static void forgetPlaces(long[] row, int at) {
    Arrays.fill(row, at, at + 4, 0);
    row[at + 4] &= ~LONG_REPEATED;
    row[at + 5] &= pair(INTERVAL, FINE | WANDERS | TRACKED | SAMPLES);
    Arrays.fill(row, at + 6, at + LONGS, 0);
  }

  /// For a track that [#isNew], takes up what [#forgetPlaces] has left. False if there is nothing.
  boolean resume(long[] row, int at) {
    boolean isKnown = high(row[at + 4] & ~BESIDE_VARIANCES) != 0;
    if (isKnown) {
      loadLearned(row[at + 4], row[at + 5]);
      set(STEP_FORGOTTEN, true);
    }
    return isKnown;
  }

  void store(long[] row, int at) {
    row[at] = pair(latE7, lonE7);
    row[at + 1] = timeMillis << 14 | (long) steady << 11 | (long) toDrop << 9 | standing;
    row[at + 2] = floats(anchorEast, anchorNorth);
    row[at + 3] = floats(stepEastMps, stepNorthMps);
    row[at + 4] =
        (floats(stepVariance, driftVariance) & ~BESIDE_VARIANCES)
            | pair(dozes ? whiteness | DOZES : whiteness, repeatedSeconds);
    row[at + 5] =
        pair(
            moveUps << MOVE_UPS_SHIFT | (signs & HIGH_SIGNS) | intervalMillis,
            stoodPlace << STOOD_PLACE_SHIFT | (signs & LOW_SIGNS) | samples);
    row[at + 6] = newerPlaces;
    row[at + 7] = olderPlaces;
  }

  static int latE7(long[] row, int at) {
    return high(row[at]);
  }

  static int lonE7(long[] row, int at) {
    return (int) row[at];
  }

  static int stoodPlace(long[] row, int at) {
    return (int) row[at + 5] >>> STOOD_PLACE_SHIFT;
  }

  static long newerPlaces(long[] row, int at) {
    return row[at + 6];
  }

  static long olderPlaces(long[] row, int at) {
    return row[at + 7];
  }

  static int intervalMillis(long[] row, int at) {
    return high(row[at + 5]) & INTERVAL;
  }

  static boolean dozes(long[] row, int at) {
    return (high(row[at + 4]) & DOZES) != 0;
  }

  static void setTime(long[] row, int at, long timeMillis) {
    row[at + 1] = timeMillis << 14 | (row[at + 1] & ((1 << 14) - 1));
    row[at + 4] |= LONG_REPEATED;
  }

  static void clearBesideVariances(long[] row, int at) {
    row[at + 4] &= ~BESIDE_VARIANCES;
  }

  static void setUnbroken(long[] row, int at) {
    row[at + 5] |= UNBROKEN;
  }

  static boolean isStanding(long[] row, int at) {
    return (row[at + 1] & MAX_STANDING) > 0;
  }

  static boolean isMoving(long[] row, int at) {
    return (row[at + 1] & MAX_STANDING) == 0 && row[at + 3] != 0;
  }

  private static long floats(float high, float low) {
    return pair(Float.floatToRawIntBits(high), Float.floatToRawIntBits(low));
  }

  private static float highFloat(long word) {
    return Float.intBitsToFloat(high(word));
  }

  private static float lowFloat(long word) {
    return Float.intBitsToFloat((int) word);
  }
}
