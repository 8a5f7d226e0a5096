package dev.waypost.engine;

import static dev.waypost.model.Halves.pair;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.Clearance;
import dev.waypost.geo.ZoneView;
import dev.waypost.model.DeviceKey;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/// Names over one device's row in [Rows]. An instance is moved from device to device.
///
/// "Last" is the last position taken in sequence. "Believed" is the last one that was also usable
/// and no glitch, and its "place" is where the filter then put the device.
final class Device {
  /// A position has been taken in sequence.
  static final int STARTED = 1;

  /// A position has been believed.
  static final int PLACED = 1 << 1;

  static final int BY_TIME = 1 << 2;

  /// The counter went up by one, or nearly, at the last position.
  static final int STEADY = 1 << 3;

  static final int KEEPS_TIME = 1 << 4;
  static final int SET_ASIDE = 1 << 5;

  /// Counted in [Operator#waiting].
  static final int WAITING = 1 << 6;

  /// Some episode is open only because of the exit margin.
  static final int IN_MARGIN = 1 << 7;

  /// Some episode may be due a linger by our clock.
  static final int SILENT_LINGER = 1 << 8;

  /// An edit passed while its last position was on the way or held, so a short silence is enough to
  /// reclassify it.
  static final int SWEEP_SOON = 1 << 9;

  /// Its key is in [Rows#longKeys].
  static final int LONG_KEY = 1 << 10;

  /// It has an open episode.
  static final int INSIDE = 1 << 11;

  /// Its suspects have waited long enough, and believing them raises no alert. See [Rehearsal].
  static final int QUIET = 1 << 12;

  /// It was known to be moving at its believed position.
  static final int MOVING = 1 << 13;

  static final int SUSPECTS = 1 << 14;

  /// Its latest position was backlog or queued as such, so those that it still misses may be
  /// queueing too.
  static final int BEHIND_BACKLOG = 1 << 23;

  /// [Arrivals] has yet to finish one of its positions. Never set between batches.
  static final int UNFINISHED = 1 << 30;

  // Each of these says that the part of Extras with its name is there.
  static final int GAPS = 1 << 16;
  static final int STRAYS = 1 << 17;
  static final int EPOCHS = 1 << 18;
  static final int DOUBT = 1 << 19;
  static final int FORMER_TIMES = 1 << 20;

  static final int PINS = 1 << 21;
  static final int OUTAGES = 1 << 22;
  static final int LEAP = 1 << 15;
  static final int EXTRAS = 0x7f << 16 | LEAP;

  // A word that holds two numbers is named high half first.
  private static final int OPERATOR_FLAGS = InlineKey.WORDS;
  private static final int SEQ = 4;
  private static final int LATE_EPOCH = 5;
  private static final int TIME = 6;
  private static final int INTERVALS = 7;
  private static final int MISSED = 8;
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

  /// The words before this are state. Those after are a cache, which replicas need not share.
  static final int STATE_WORDS = FILTER + TrackFilter.LONGS;

  private static final int COARSE_CLEARANCE = STATE_WORDS;
  private static final int CLEARANCE = STATE_WORDS + 1;
  static final int WORDS = STATE_WORDS + 2;

  private final World world;
  private final Rows rows;
  private long[] row;
  private int at;
  private int index;

  Device(World world) {
    this.world = world;
    rows = world.rows;
    row = rows.words;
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

  /// Good until a device is added.
  Device moveTo(int newIndex) {
    if (row.length != rows.words.length) {
      row = rows.words;
    }
    index = newIndex;
    at = Rows.offset(newIndex);
    return this;
  }

  /// Fills a row of zeros for a device that was never heard of.
  void create(byte[] key, int offset, Operator operator) {
    row[at + OPERATOR_FLAGS] = pair(operator.index, 0);
    setKey(key, offset);
    setWakeAt(Limits.NEVER);
    setNextLingerMillis(Limits.NEVER);
    row[at + HEARD_AT] = Limits.LONG_AGO;
  }

  void setKey(byte[] key, int offset) {
    int length = DeviceKey.length(key, offset);
    InlineKey.write(key, offset, length, row, at);
    if (length > InlineKey.BYTES) {
      rows.longKeys[index] = Arrays.copyOfRange(key, offset, offset + length);
      rows.hasLongKeys = true;
      set(LONG_KEY, true);
    }
  }

  boolean hasKey(byte[] key, int offset) {
    int length = DeviceKey.length(key, offset);
    if (length > InlineKey.BYTES) {
      byte[] own = rows.longKeys[index];
      return Arrays.equals(own, 0, own.length, key, offset, offset + length);
    }
    return InlineKey.matches(key, offset, length, row, at);
  }

  /// The device's key at offset 0, in `scratch` of [InlineKey#BYTES] if it fits.
  byte[] key(byte[] scratch) {
    return has(LONG_KEY) ? rows.longKeys[index] : InlineKey.read(row, at, scratch);
  }

  byte[] key() {
    return key(new byte[InlineKey.BYTES]);
  }

  String name() {
    return DeviceKey.device(key(), 0);
  }

  int index() {
    return index;
  }

  long[] row() {
    return row;
  }

  int at() {
    return at;
  }

  int filterAt() {
    return at + FILTER;
  }

  Operator operator() {
    return world.operators.get(high(OPERATOR_FLAGS));
  }

  /// Its operator's clock, which its waits run on.
  long now() {
    return world.now(operator());
  }

  /// Where that clock counts a position that comes now as having come.
  long arrivalAt() {
    return world.arrivalAt(operator());
  }

  /// When a wait starts that began with a position's arrival at `arrivedAt`: then or, if the device
  /// is sending backlog, once we no longer refuse the rest of it.
  long waitStart(long arrivedAt) {
    return has(BEHIND_BACKLOG) ? Math.max(arrivedAt, operator().backlogRefusedAt) : arrivedAt;
  }

  /// Whether a wait keeps some of its positions from being judged.
  boolean isHeldUp() {
    return has(GAPS | LEAP) || (has(SUSPECTS) && !has(QUIET));
  }

  int flags() {
    return low(OPERATOR_FLAGS);
  }

  /// Whether any of the flags is set.
  boolean has(int flags) {
    return (flags() & flags) != 0;
  }

  void set(int flag, boolean on) {
    long word = row[at + OPERATOR_FLAGS];
    row[at + OPERATOR_FLAGS] = on ? word | flag : word & ~(long) flag;
  }

  long epoch() {
    return Integer.toUnsignedLong(low(LATE_EPOCH));
  }

  void setEpoch(long epoch) {
    row[at + LATE_EPOCH] = pair(lateCount(), (int) epoch);
  }

  int lateCount() {
    return high(LATE_EPOCH);
  }

  void countLate() {
    row[at + LATE_EPOCH] += 1L << Integer.SIZE;
  }

  long seq() {
    return row[at + SEQ];
  }

  void setSeq(long seq) {
    row[at + SEQ] = seq;
  }

  /// The newest trusted time.
  long timeMillis() {
    return row[at + TIME];
  }

  void setTimeMillis(long millis) {
    row[at + TIME] = millis;
  }

  Mark lastMark() {
    return has(STARTED) ? new Mark(epoch(), seq(), timeMillis()) : Mark.ORIGIN;
  }

  long intervals() {
    return row[at + INTERVALS];
  }

  void setIntervals(long word) {
    row[at + INTERVALS] = word;
  }

  long usualIntervalMillis() {
    return Intervals.usualMillis(intervals());
  }

  long missed() {
    return row[at + MISSED];
  }

  void setMissed(long word) {
    row[at + MISSED] = word;
  }

  /// When its latest usable position came, by its operator's clock.
  long heardAt() {
    return row[at + HEARD_AT];
  }

  /// Notes a usable position, which ends any silence.
  void heard(long clock) {
    row[at + HEARD_AT] = Math.max(heardAt(), clock);
    set(QUIET | SWEEP_SOON, false);
  }

  /// When [Timers] will next hand it over, by the engine's clock.
  long wakeAt() {
    return row[at + WAKE_AT];
  }

  void setWakeAt(long clock) {
    row[at + WAKE_AT] = clock;
  }

  /// Tenths of a second in given-up gaps, in all. It wraps, and only differences mean anything.
  int unobservedDs() {
    return low(BELIEVED_LAST_UNOBSERVED);
  }

  void addUnobserved(long millis) {
    int total = unobservedDs() + (int) ((Math.max(0, millis) + 50) / 100);
    row[at + BELIEVED_LAST_UNOBSERVED] = pair(believedUnobservedDs(), total);
  }

  int believedUnobservedDs() {
    return high(BELIEVED_LAST_UNOBSERVED);
  }

  long believedEpoch() {
    return Integer.toUnsignedLong(low(MARGIN_BELIEVED_EPOCH));
  }

  Mark believedMark() {
    return has(PLACED)
        ? new Mark(believedEpoch(), believedSeq(), believedTimeMillis())
        : Mark.ORIGIN;
  }

  long believedSeq() {
    return row[at + BELIEVED_SEQ];
  }

  long believedTimeMillis() {
    return row[at + BELIEVED_TIME];
  }

  /// The least exit margin that the device's noise calls for.
  float marginMeters() {
    return Float.intBitsToFloat(high(MARGIN_BELIEVED_EPOCH));
  }

  int latE7() {
    return high(LAT_LON);
  }

  int lonE7() {
    return low(LAT_LON);
  }

  int placeLatE7() {
    return high(PLACE_LAT_LON);
  }

  int placeLonE7() {
    return low(PLACE_LAT_LON);
  }

  void setBelieved(Fix fix, int placeLatE7, int placeLonE7, float marginMeters) {
    row[at + BELIEVED_LAST_UNOBSERVED] = pair(fix.unobservedDs, unobservedDs());
    row[at + BELIEVED_SEQ] = fix.seq;
    row[at + BELIEVED_TIME] = fix.timeMillis;
    row[at + MARGIN_BELIEVED_EPOCH] = pair(Float.floatToRawIntBits(marginMeters), (int) fix.epoch);
    row[at + LAT_LON] = pair(fix.latE7, fix.lonE7);
    row[at + PLACE_LAT_LON] = pair(placeLatE7, placeLonE7);
    set(PLACED, true);
  }

  long viewVersion() {
    return Integer.toUnsignedLong(high(VERSION_UNDATED));
  }

  long viewUndatedVersion() {
    return Integer.toUnsignedLong(low(VERSION_UNDATED));
  }

  long viewTimeMillis() {
    return row[at + VIEW_TIME];
  }

  /// Fills in the revisions that the believed position was judged by.
  ZoneView view(ZoneView into) {
    into.set(viewVersion(), viewUndatedVersion(), viewTimeMillis());
    return into;
  }

  void setView(long version, long undatedVersion, long timeMillis) {
    row[at + VERSION_UNDATED] = pair((int) version, (int) undatedVersion);
    row[at + VIEW_TIME] = timeMillis;
  }

  /// No linger is due before this, by the device's clock.
  long nextLingerMillis() {
    return row[at + NEXT_LINGER];
  }

  void setNextLingerMillis(long millis) {
    row[at + NEXT_LINGER] = millis;
  }

  /// Whether no edge lies between the device's place and this one.
  boolean isClear(int latE7, int lonE7) {
    return Clearance.covers(row[at + CLEARANCE], placeLonE7(), placeLatE7(), lonE7, latE7);
  }

  long coarseClearance() {
    return row[at + COARSE_CLEARANCE];
  }

  /// Keeps what the zone index says of the place that the device is about to have.
  void setClearance(long clearance, long coarseClearance) {
    row[at + CLEARANCE] = clearance;
    row[at + COARSE_CLEARANCE] = coarseClearance;
  }

  void dropClearance() {
    setClearance(Clearance.NONE, Clearance.NONE);
  }

  /// Moves what is remembered on the device's clock over to one that now reads `nowMillis`.
  void shiftTimes(long shiftMillis, long nowMillis) {
    row[at + BELIEVED_TIME] = Math.min(believedTimeMillis() + shiftMillis, nowMillis);
    Arrays.fill(row, filterAt(), filterAt() + TrackFilter.LONGS, 0);
    if (episodes() != null) {
      episodesToChange().shiftTimes(shiftMillis, nowMillis);
      setNextLingerMillis(believedTimeMillis());
    }
  }

  /// Notes the newest time so far, before the clock is reset.
  void rememberTimes() {
    extras(FORMER_TIMES).formerNewestMillis = timeMillis();
  }

  /// Whether the device's clock may have shown this time before it was reset.
  boolean hasSeenTime(long millis) {
    if (!has(FORMER_TIMES)) {
      return false;
    }
    long newest = extras(FORMER_TIMES).formerNewestMillis;
    return millis <= newest && !Timeline.isWild(millis, newest);
  }

  /// The open episodes, for reading only.
  @Nullable Episodes episodes() {
    return rows.episodes[index];
  }

  /// The open episodes, copied first if a snapshot shares them.
  Episodes episodesToChange() {
    Episodes episodes = episodes();
    int generation = world.generation;
    if (episodes == null || episodes.generation != generation) {
      episodes = episodes == null ? new Episodes(generation) : episodes.copy(generation);
      rows.episodes[index] = episodes;
    }
    return episodes;
  }

  /// Brings the row up to date with a change to its episodes.
  void episodesChanged() {
    Episodes episodes = episodes();
    set(INSIDE, episodes != null && episodes.size() > 0);
    set(IN_MARGIN, episodes != null && episodes.inMarginCount() > 0);
    if (episodes != null && episodes.size() == 0) {
      rows.episodes[index] = null;
      setNextLingerMillis(Limits.NEVER);
      set(SILENT_LINGER, false);
    }
  }

  /// The device's extras, in which `part` is made if it is not there.
  Extras extras(int part) {
    Extras extras = rows.extras[index];
    if (extras == null) {
      extras = new Extras();
      rows.extras[index] = extras;
    }
    if (!has(part)) {
      extras.make(part, this);
      set(part, true);
    }
    return extras;
  }

  /// Forgets parts of the extras.
  void drop(int parts) {
    if (has(parts)) {
      set(parts, false);
      requireNonNull(rows.extras[index]).clear(parts);
      if (!has(EXTRAS)) {
        rows.extras[index] = null;
      }
    }
  }

  Gaps gaps() {
    return requireNonNull(extras(GAPS).gaps);
  }

  List<Fix> strays() {
    return requireNonNull(extras(STRAYS).strays);
  }

  Epochs epochs() {
    return requireNonNull(extras(EPOCHS).epochs);
  }

  Leap leap() {
    return requireNonNull(extras(LEAP).leap);
  }

  int suspectCount() {
    return rows.suspects.count(index);
  }

  /// Fills in and returns one of its suspects. The oldest is number 0.
  Fix suspect(int number, Fix into) {
    return rows.suspects.read(index, number, into);
  }

  void addSuspect(Fix fix) {
    set(SUSPECTS, true);
    rows.suspects.add(index, fix);
  }

  void dropSuspects() {
    set(SUSPECTS | QUIET, false);
    rows.suspects.drop(index);
  }

  SortedMap<Integer, Integer> pins() {
    return requireNonNull(extras(PINS).pins);
  }

  /// See [Extras#pinnedAt].
  @Nullable Fix pinnedAt() {
    return has(PINS) ? extras(PINS).pinnedAt : null;
  }

  Outages outages() {
    return requireNonNull(extras(OUTAGES).outages);
  }

  private int high(int word) {
    return (int) (row[at + word] >> Integer.SIZE);
  }

  private int low(int word) {
    return (int) row[at + word];
  }
}
