package dev.waypost.engine.state;

import static dev.waypost.model.Halves.pair;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;

/// Names over the words of one [Device] in [Rows#words], which are all that an ordinary position
/// touches.
///
/// "Last" is the last position taken in sequence. "Believed" is the last one that was also usable
/// and no glitch, and its "place" is where the filter then put the device.
public abstract sealed class DeviceRow permits Device {
  // A word that holds two numbers is named high half first.
  private static final int OPERATOR_FLAGS = InlineKey.WORDS;
  private static final int SEQ = 4;
  private static final int LATE_EPOCH = 5;
  private static final int TIME = 6;
  private static final int INTERVALS = 7;
  private static final int FIRST_MISSED = 8;
  private static final int HEARD_AT = 9;
  private static final int WAKE_AT = 10;
  private static final int BELIEVED_LAST_UNOBSERVED = 11;
  private static final int BELIEVED_SEQ = 12;
  private static final int BELIEVED_TIME = 13;
  private static final int MARGIN_BELIEVED_EPOCH = 14;
  private static final int LAT_LON = 15;
  private static final int PLACE_LAT_LON = 16;
  private static final int VERSION_UNDATED = 17;
  private static final int VIEW_TIME = 18;
  private static final int NEXT_LINGER = 19;
  private static final int FILTER = 20;
  private static final int TRAITS = FILTER + TrackFilter.LONGS;
  private static final int PACE = TRAITS + 1;

  /// The words before this are state. Those after are a cache, which replicas need not share.
  static final int STATE_WORDS = PACE + 1;

  private static final int COARSE_CLEARANCE = STATE_WORDS;
  private static final int CLEARANCE = STATE_WORDS + 1;
  public static final int WORDS = STATE_WORDS + 2;

  public static final int LAST_FIRST_SEQ = -1 >>> Run.OUTLINE_BITS;
  private static final int OUTLINE_MASK = (1 << Run.OUTLINE_BITS) - 1;

  public final Rows rows;
  private int at;

  DeviceRow(Rows rows) {
    this.rows = rows;
  }

  /// The earlier word that a word of state tends to be close to: if not one of its own row, the
  /// same word of the row before, counted from the start of its own.
  static int likeliestWord(int word) {
    return switch (word) {
      case BELIEVED_SEQ -> SEQ;
      case BELIEVED_TIME -> TIME;
      case VIEW_TIME -> BELIEVED_TIME;
      case PLACE_LAT_LON, FILTER -> LAT_LON;
      default -> word - WORDS;
    };
  }

  void point(int offset) {
    at = offset;
  }

  /// Fills a row of zeros, but for its key.
  void start(int operatorIndex) {
    rows.words[at + OPERATOR_FLAGS] = pair(operatorIndex, 0);
    setWakeAt(Limits.NEVER);
    setNextLingerMillis(Limits.NEVER);
    setHeardAt(Limits.LONG_AGO);
  }

  public int operatorIndex() {
    return high(OPERATOR_FLAGS);
  }

  public long[] row() {
    return rows.words;
  }

  int at() {
    return at;
  }

  public int filterAt() {
    return at + FILTER;
  }

  public int flags() {
    return low(OPERATOR_FLAGS);
  }

  /// Whether any of the flags is set.
  public boolean has(int flags) {
    return (flags() & flags) != 0;
  }

  public void set(int flag, boolean on) {
    long word = rows.words[at + OPERATOR_FLAGS];
    rows.words[at + OPERATOR_FLAGS] =
        on ? word | Integer.toUnsignedLong(flag) : word & ~Integer.toUnsignedLong(flag);
  }

  /// Clears some flags, and then sets some.
  public void change(int cleared, int set) {
    rows.words[at + OPERATOR_FLAGS] = pair(operatorIndex(), (flags() & ~cleared) | set);
  }

  public long epoch() {
    return Integer.toUnsignedLong(low(LATE_EPOCH));
  }

  public void setEpoch(long epoch) {
    rows.words[at + LATE_EPOCH] = pair(lateCount(), (int) epoch);
  }

  public int lateCount() {
    return high(LATE_EPOCH);
  }

  public void setLateCount(int count) {
    rows.words[at + LATE_EPOCH] = pair(count, low(LATE_EPOCH));
  }

  public void countLate(int positions) {
    rows.words[at + LATE_EPOCH] += (long) positions << Integer.SIZE;
  }

  public long seq() {
    return rows.words[at + SEQ];
  }

  public void setSeq(long seq) {
    rows.words[at + SEQ] = seq;
  }

  /// The newest trusted time.
  public long timeMillis() {
    return rows.words[at + TIME];
  }

  public void setTimeMillis(long millis) {
    rows.words[at + TIME] = millis;
  }

  public long intervals() {
    return rows.words[at + INTERVALS];
  }

  public void setIntervals(long word) {
    rows.words[at + INTERVALS] = word;
  }

  public long usualIntervalMillis() {
    return Intervals.usualMillis(intervals());
  }

  /// See [Missed].
  public int missed() {
    return low(FIRST_MISSED);
  }

  public void setMissed(int bits) {
    rows.words[at + FIRST_MISSED] = pair(high(FIRST_MISSED), bits);
  }

  /// The `seq` of its first position, or [#LAST_FIRST_SEQ] if that is less.
  public int firstSeq() {
    return high(FIRST_MISSED) >>> Run.OUTLINE_BITS;
  }

  /// The bits of that position's [Run#outline].
  public int firstPlace() {
    return high(FIRST_MISSED) & OUTLINE_MASK;
  }

  public void setFirst(int seq, int place) {
    rows.words[at + FIRST_MISSED] =
        pair(seq << Run.OUTLINE_BITS | (place & OUTLINE_MASK), missed());
  }

  /// See [Trait].
  public long traits() {
    return rows.words[at + TRAITS];
  }

  public void setTraits(long word) {
    rows.words[at + TRAITS] = word;
  }

  /// See `Pace`.
  public long pace() {
    return rows.words[at + PACE];
  }

  public void setPace(long word) {
    rows.words[at + PACE] = word;
  }

  /// When its latest usable position came, by its operator's clock.
  public long heardAt() {
    return rows.words[at + HEARD_AT];
  }

  public void setHeardAt(long clock) {
    rows.words[at + HEARD_AT] = clock;
  }

  /// When [Timers] will next hand it over, by the engine's clock.
  public long wakeAt() {
    return rows.words[at + WAKE_AT];
  }

  public void setWakeAt(long clock) {
    rows.words[at + WAKE_AT] = clock;
  }

  /// Tenths of a second that were [Unobserved], in all. It wraps, and only differences mean
  /// anything.
  public int unobservedDs() {
    return low(BELIEVED_LAST_UNOBSERVED);
  }

  public void addUnobservedDs(int tenths) {
    int total = unobservedDs() + tenths;
    rows.words[at + BELIEVED_LAST_UNOBSERVED] = pair(believedUnobservedDs(), total);
  }

  public int believedUnobservedDs() {
    return high(BELIEVED_LAST_UNOBSERVED);
  }

  public long believedEpoch() {
    return Integer.toUnsignedLong(low(MARGIN_BELIEVED_EPOCH));
  }

  public long believedSeq() {
    return rows.words[at + BELIEVED_SEQ];
  }

  public long believedTimeMillis() {
    return rows.words[at + BELIEVED_TIME];
  }

  /// The least exit margin that the device's noise calls for.
  public float marginMeters() {
    return Float.intBitsToFloat(high(MARGIN_BELIEVED_EPOCH));
  }

  public int latE7() {
    return high(LAT_LON);
  }

  public int lonE7() {
    return low(LAT_LON);
  }

  public int placeLatE7() {
    return high(PLACE_LAT_LON);
  }

  public int placeLonE7() {
    return low(PLACE_LAT_LON);
  }

  public void setBelieved(Fix fix, int placeLatE7, int placeLonE7, float marginMeters) {
    rows.words[at + BELIEVED_LAST_UNOBSERVED] = pair(fix.unobservedDs, unobservedDs());
    rows.words[at + BELIEVED_SEQ] = fix.seq;
    rows.words[at + BELIEVED_TIME] = fix.timeMillis;
    rows.words[at + MARGIN_BELIEVED_EPOCH] =
        pair(Float.floatToRawIntBits(marginMeters), (int) fix.epoch);
    rows.words[at + LAT_LON] = pair(fix.latE7, fix.lonE7);
    rows.words[at + PLACE_LAT_LON] = pair(placeLatE7, placeLonE7);
  }

  /// The same for the last position. Its coordinates and its place's are `Halves`.
  public void believeLast(long latLon, long placeLatLon, float marginMeters) {
    rows.words[at + BELIEVED_LAST_UNOBSERVED] = pair(unobservedDs(), unobservedDs());
    rows.words[at + BELIEVED_SEQ] = seq();
    rows.words[at + BELIEVED_TIME] = timeMillis();
    rows.words[at + MARGIN_BELIEVED_EPOCH] =
        pair(Float.floatToRawIntBits(marginMeters), low(LATE_EPOCH));
    rows.words[at + LAT_LON] = latLon;
    rows.words[at + PLACE_LAT_LON] = placeLatLon;
  }

  /// Whether the believed position, the unobserved time and the filter are as another's.
  boolean hasTrackOf(DeviceRow other) {
    return hasWordsOf(other, BELIEVED_LAST_UNOBSERVED, VERSION_UNDATED)
        && hasWordsOf(other, FILTER, TRAITS);
  }

  private boolean hasWordsOf(DeviceRow other, int from, int to) {
    return Arrays.equals(row(), at + from, at + to, other.row(), other.at + from, other.at + to);
  }

  /// Takes those from another, with its intervals and its view. A linger is due when it is for
  /// either.
  void takeTrackOf(DeviceRow other) {
    int from = BELIEVED_LAST_UNOBSERVED;
    long lingerMillis = Math.min(nextLingerMillis(), other.nextLingerMillis());
    System.arraycopy(other.row(), other.at + from, row(), at + from, TRAITS - from);
    setNextLingerMillis(lingerMillis);
    setIntervals(other.intervals());
    dropClearance();
  }

  /// Has the filter forget the device, and gives the believed position another time.
  void restartTrack(long believedTimeMillis) {
    rows.words[at + BELIEVED_TIME] = believedTimeMillis;
    Arrays.fill(rows.words, filterAt(), filterAt() + TrackFilter.LONGS, 0);
  }

  void forgetTrackPlaces() {
    TrackFilter.forgetPlaces(rows.words, filterAt());
  }

  /// Gives the believed position another time, and keeps the track.
  void retimeTrack(long believedTimeMillis) {
    rows.words[at + BELIEVED_TIME] = believedTimeMillis;
    TrackFilter.setTime(rows.words, filterAt(), believedTimeMillis);
  }

  public long viewVersion() {
    return ShortVersions.widen(high(VERSION_UNDATED), rows.firstVersion);
  }

  public long viewUndatedVersion() {
    return ShortVersions.widen(low(VERSION_UNDATED), rows.firstVersion);
  }

  public long viewTimeMillis() {
    return rows.words[at + VIEW_TIME];
  }

  /// Fills in the revisions that the believed position was judged by.
  public ZoneView view(ZoneView into) {
    into.set(viewVersion(), viewUndatedVersion(), viewTimeMillis());
    return into;
  }

  public void setView(long version, long undatedVersion, long timeMillis) {
    rows.words[at + VERSION_UNDATED] =
        pair(
            ShortVersions.narrow(version, rows.firstVersion),
            ShortVersions.narrow(undatedVersion, rows.firstVersion));
    rows.words[at + VIEW_TIME] = timeMillis;
  }

  /// No linger is due before this, by the device's clock.
  public long nextLingerMillis() {
    return rows.words[at + NEXT_LINGER];
  }

  public void setNextLingerMillis(long millis) {
    rows.words[at + NEXT_LINGER] = millis;
  }

  /// Whether no edge lies between the device's place and this one.
  public boolean isClear(int latE7, int lonE7) {
    return Clearance.covers(rows.words[at + CLEARANCE], placeLonE7(), placeLatE7(), lonE7, latE7);
  }

  public long clearance() {
    return rows.words[at + CLEARANCE];
  }

  public long coarseClearance() {
    return rows.words[at + COARSE_CLEARANCE];
  }

  /// Keeps what the zone index says of the place that the device is about to have.
  public void setClearance(long clearance, long coarseClearance) {
    rows.words[at + CLEARANCE] = clearance;
    rows.words[at + COARSE_CLEARANCE] = coarseClearance;
  }

  public void dropClearance() {
    setClearance(Clearance.NONE, Clearance.NONE);
  }

  private int high(int word) {
    return (int) (rows.words[at + word] >> Integer.SIZE);
  }

  private int low(int word) {
    return (int) rows.words[at + word];
  }
}
