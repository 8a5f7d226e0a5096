package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/// One device: the numbers in its [DeviceRow], its flags, and the objects in [Rows] that the flags
/// stand for. An instance is moved from device to device.
public final class Device extends DeviceRow {
  /// A position has been taken in sequence.
  public static final int STARTED = 1;

  /// A position has been believed.
  public static final int PLACED = 1 << 1;

  public static final int BY_TIME = 1 << 2;

  /// The counter went up by one, or nearly, at the last position.
  public static final int STEADY = 1 << 3;

  public static final int KEEPS_TIME = 1 << 4;

  /// Some zone has named it in `only_devices`. See [JobZones].
  public static final int JOBS = 1 << 5;

  /// Counted in [Operator#waiting].
  public static final int WAITING = 1 << 6;

  /// Some episode is open only because of the exit margin.
  public static final int IN_MARGIN = 1 << 7;

  /// Some episode may be due a linger by our clock.
  public static final int SILENT_LINGER = 1 << 8;

  /// An edit passed while its last position was on the way or held, so a short silence is enough to
  /// reclassify it.
  public static final int SWEEP_SOON = 1 << 9;

  /// Its key is in [Rows#longKeys].
  public static final int LONG_KEY = 1 << 10;

  /// It has an open episode.
  public static final int INSIDE = 1 << 11;

  /// Its suspects and tentatives have waited long enough, and raise no alert. See `Rehearsal`.
  public static final int QUIET = 1 << 12;

  /// It was known to be moving at its believed position.
  public static final int MOVING = 1 << 13;

  public static final int SUSPECTS = 1 << 14;

  /// Its latest position was backlog or queued as such, so those that it still misses may be
  /// queueing too.
  public static final int BEHIND_BACKLOG = 1 << 23;

  /// It has [Tentatives].
  public static final int TENTATIVE = 1 << 25;

  /// It may be inside a zone that it has neither an episode in nor a tentative for. See `Bays`.
  public static final int WITHHELD = 1 << 27;

  /// A late visit has been logged that ends after its believed position, so no edit may open an
  /// episode of that pair at that position. Its outages, which name the zone, are kept meanwhile.
  public static final int OVERTAKEN = 1 << 29;

  /// Its last position was unusable, so the next usable one may take back its time.
  public static final int BLIND = 1 << 28;

  /// The row of a device that was retired, which the next new device takes.
  public static final int VACANT = 1 << 26;

  /// `Arrivals` has yet to finish one of its positions. Never set between batches.
  public static final int UNFINISHED = 1 << 30;

  /// It has never kept our time, and its latest position was old and came faster than it was taken.
  /// So the next, if there is one, will not take its usual interval either.
  public static final int RECORDED = 1 << 31;

  /// Some of its positions wait for a gap, or for their turn.
  public static final int GAPS = 1 << 16;

  /// Its [Ledger] knows something that the row does not, so its next position is not ordinary.
  public static final int BUSY = 1 << 17;

  /// One of its outages needs its next position or has a backlog that is yet to be read, or it has
  /// [GapNotes].
  public static final int WATCHED = 1 << 24;

  // Each of these says that the part of Extras with its name is there.
  public static final int LEDGER = 1 << 18;
  public static final int DOUBT = 1 << 19;
  public static final int FORMER_TIMES = 1 << 20;

  public static final int PINS = 1 << 21;
  public static final int OUTAGES = 1 << 22;
  public static final int LEAP = 1 << 15;

  public static final int EXTRAS = LEDGER | DOUBT | FORMER_TIMES | PINS | OUTAGES | LEAP;

  private final World world;
  private int index;

  public Device(World world) {
    super(world.rows);
    this.world = world;
  }

  public Device moveTo(int newIndex) {
    index = newIndex;
    point(Rows.offset(newIndex));
    return this;
  }

  /// Fills a row of zeros for a device that was never heard of.
  public void create(byte[] key, int offset, Operator operator) {
    start(operator.index);
    setView(0, 0, viewTimeMillis()); // Zeros would stand for a late version. See ShortVersions.
    setKey(key, offset);
  }

  public void setKey(byte[] key, int offset) {
    int length = DeviceKey.length(key, offset);
    InlineKey.write(key, offset, length, row(), at());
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
    return InlineKey.matches(key, offset, length, row(), at());
  }

  /// The device's key at offset 0, in `scratch` of [InlineKey#BYTES] if it fits.
  public byte[] key(byte[] scratch) {
    return has(LONG_KEY) ? rows.longKeys[index] : InlineKey.read(row(), at(), scratch);
  }

  public byte[] key() {
    return key(new byte[InlineKey.BYTES]);
  }

  public String name() {
    return DeviceKey.device(key(), 0);
  }

  public int index() {
    return index;
  }

  public Operator operator() {
    return world.operators.get(operatorIndex());
  }

  /// Whether it is judged by rules that have a provision.
  public boolean follows(Provision provision) {
    return world.has(provision);
  }

  Rules rules() {
    return world.rulesInForce();
  }

  Watches watches() {
    return world.watches;
  }

  Spill spill() {
    return world.spill;
  }

  /// Its operator's clock, which its waits run on.
  public long now() {
    long summary = world.operators.summaries.of(this);
    return OperatorSummaries.hasClock(summary)
        ? world.clock - world.operators.summaries.pausedMillis(summary)
        : world.now(operator());
  }

  /// Where that clock counts a position that comes now as having come.
  public long arrivalAt() {
    long summary = world.operators.summaries.of(this);
    return OperatorSummaries.hasClock(summary)
        ? world.arrivalAt(summary)
        : world.arrivalAt(operator());
  }

  /// What our wall clock showed when a position came. Earlier releases did not keep that, so for
  /// one that they held it is later by any time that waits have stood still since.
  public long wallAt(Fix fix) {
    return fix.wallMillis != 0 ? fix.wallMillis : world.wallMillis - (arrivalAt() - fix.arrivedAt);
  }

  long catalogVersion() {
    return world.version;
  }

  public long wallMillis() {
    return world.wallMillis;
  }

  /// When a wait starts that began with a position's arrival at `arrivedAt`: then or, if the device
  /// is sending backlog, once we no longer refuse the rest of it.
  public long waitStart(long arrivedAt) {
    return has(BEHIND_BACKLOG) ? Math.max(arrivedAt, operator().clock.backlogRefusedAt) : arrivedAt;
  }

  /// Says whether its outages need it [#WATCHED].
  public void watch(boolean needed) {
    set(WATCHED, needed || GapNotes.has(this));
  }

  /// Whether a wait keeps some of its positions from being judged.
  public boolean isHeldUp() {
    return has(GAPS | LEAP) || (has(SUSPECTS | TENTATIVE) && !has(QUIET));
  }

  /// The newest time heard of, in a position that has been taken or is waiting.
  public long newestMillis() {
    if (LonePositions.has(this)) {
      return rows.lonePositions.peek(this).timeMillis;
    }
    Runs held = has(GAPS) ? ledger().held : null;
    return held == null || held.isEmpty()
        ? timeMillis()
        : Math.max(timeMillis(), held.last().toMillis);
  }

  public Mark lastMark() {
    return has(STARTED) ? new Mark(epoch(), seq(), timeMillis()) : Mark.ORIGIN;
  }

  /// Notes a usable position, which ends any silence.
  public void heard(long clock) {
    setHeardAt(Math.max(heardAt(), clock));
    set(QUIET | SWEEP_SOON, false);
  }

  public Mark believedMark() {
    return has(PLACED)
        ? new Mark(believedEpoch(), believedSeq(), believedTimeMillis())
        : Mark.ORIGIN;
  }

  /// Moves what is remembered on the device's clock over to one that now reads `nowMillis`.
  public void shiftTimes(long shiftMillis, long nowMillis) {
    long believedMillis = Math.min(believedTimeMillis() + shiftMillis, nowMillis);
    retimeTrack(believedMillis);
    rows.tentatives.shiftTimes(index, shiftMillis, nowMillis);
    if (has(PINS)) {
      pairTimes().shift(shiftMillis, nowMillis);
    }
    if (episodes() != null) {
      episodesToChange().shiftTimes(shiftMillis, nowMillis);
      setNextLingerMillis(believedTimeMillis());
    }
  }

  /// See [Extras#clockErrorMillis]. Zero as a rule.
  public long clockErrorMillis() {
    return has(FORMER_TIMES) ? extras(FORMER_TIMES).clockErrorMillis : 0;
  }

  public void setClockErrorMillis(long millis) {
    if (millis != clockErrorMillis()) {
      extras(FORMER_TIMES).clockErrorMillis = millis;
    }
  }

  /// The date up to which a trusted time brings revisions into force: that time, unless it is
  /// plainly wrong.
  public long viewTimeAt(long timeMillis) {
    long aheadMillis = world.aheadOfTrueClock(timeMillis);
    boolean wrong =
        aheadMillis > Limits.FUTURE_TIME_MILLIS
            && (aheadMillis > Limits.WILD_TIME_MILLIS || clockErrorMillis() > 0);
    return Math.min(wrong ? timeMillis - aheadMillis : timeMillis, world.latestViewMillis);
  }

  /// Whether some revision may be in force that it has not been judged by.
  public boolean isBehindEdits() {
    return operator().isAheadOf(this) || (has(JOBS) && world.jobs.areAheadOf(this));
  }

  /// Whether a revision is dated after the view's time, and no later than this.
  public boolean mayMeetDateBy(long millis) {
    return millis > viewTimeMillis() && lastDateBy(millis) > viewTimeMillis();
  }

  /// The latest date of a revision that the device may have met.
  private long lastDateMet() {
    return lastDateBy(viewTimeMillis());
  }

  /// The latest date up to this of a revision that it knows of.
  public long lastDateBy(long millis) {
    return Math.max(
        world.lastDates().of(operator(), viewVersion(), millis),
        world.jobs.lastDate(this, viewVersion(), millis));
  }

  /// Takes the view back towards a clock that now reads `nowMillis`, but not past the date of a
  /// revision that the device may have met.
  public void takeViewBack(long nowMillis) {
    if (viewTimeMillis() > nowMillis) {
      setView(viewVersion(), viewUndatedVersion(), Math.max(nowMillis, lastDateMet()));
    }
  }

  /// Notes that a pair has an alert under a revision, and can no longer go back behind it.
  public void noteAlertUnder(int revision) {
    if ((operator().lastDatedVersion() == 0 && !has(JOBS))
        || !isEarly(world.revisions.effectiveMillis(revision))) {
      return;
    }
    Extras extras = extras(FORMER_TIMES);
    if (extras.earlyUntilMillis <= operator().latestEffectiveMillis) {
      extras.earlyRevisions = new ZoneNotes(1);
    }
    int zone = world.revisions.zone(revision);
    if (extras.earlyRevisions.get(zone) == null || extras.earlyRevisions.first(zone) < revision) {
      extras.earlyRevisions.put(zone, world.spill, revision);
    }
    extras.earlyUntilMillis =
        Math.max(extras.earlyUntilMillis, world.revisions.effectiveMillis(revision));
  }

  private boolean isEarly(long dateMillis) {
    return dateMillis > operator().latestEffectiveMillis
        && !world.aside
        && (!has(JOBS) || dateMillis > world.wallMillis);
  }

  /// Whether it has met a revision whose date has not come, by our clock or by its own which now
  /// reads `nowMillis`, and that it need not keep for all zones.
  public boolean canGiveUpRevisions(long nowMillis) {
    return !world.aside && viewTimeMillis() > nowMillis && lastDateMet() > neededMillis(nowMillis);
  }

  /// Goes back behind such revisions, and has its next position located afresh. A pair that is open
  /// or has had an alert under one is pinned to it.
  public void giveUpRevisions(long nowMillis) {
    long millis = Math.min(viewTimeMillis(), neededMillis(nowMillis));
    unplace();
    setView(
        world.version,
        world.undatedBy(world.version),
        has(PINS) ? Math.max(millis, world.wallMillis) : millis);
    if (has(FORMER_TIMES)) {
      extras(FORMER_TIMES).earlyRevisions.forEachFirst(revision -> pinIfAhead((int) revision));
    }
    Episodes open = episodes();
    if (open != null) {
      for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
        pinIfAhead(open.revision(pair));
      }
    }
  }

  private void pinIfAhead(int revision) {
    if (world.revisions.effectiveMillis(revision) > viewTimeMillis()) {
      pins().merge(world.revisions.zone(revision), revision, Math::max);
    }
  }

  private long neededMillis(long nowMillis) {
    long millis = Math.max(nowMillis, operator().latestEffectiveMillis);
    millis = Math.max(millis, world.jobs.lastDate(this, world.version, world.wallMillis));
    return has(FORMER_TIMES) ? Math.max(millis, extras(FORMER_TIMES).earlyDateMillis) : millis;
  }

  /// A time by which every pinned revision is in force.
  private long pinnedMillis() {
    return pins().values().stream()
        .mapToLong(world.revisions::effectiveMillis)
        .reduce(presentMillis(), Math::max);
  }

  /// The date that it is known to have reached. The rest of a recording has yet to meet later ones.
  public long presentMillis() {
    return has(KEEPS_TIME) || !follows(Provision.RETIREMENT_KEEPS_A_RECORDINGS_DATE)
        ? world.wallMillis
        : viewTimeMillis();
  }

  /// The open episodes, or null for none. They are for reading only, and good until another
  /// device's are asked for.
  public @Nullable Episodes episodes() {
    return rows.episodes.read(index);
  }

  /// How many episodes are open. It unpacks none.
  public int episodeCount() {
    return rows.episodes.count(index);
  }

  /// Forgets where the device is, so that `Judge` locates its next position afresh, by revisions no
  /// older than any that it has met.
  public void unplace() {
    restartTrack(believedTimeMillis());
    forgetPlace();
  }

  /// The same, but the filter keeps what it has learned of the receiver.
  public void forgetPlace() {
    set(PLACED | MOVING | OVERTAKEN | SWEEP_SOON | TENTATIVE | WITHHELD, false);
    rows.tentatives.drop(index);
    forgetTrackPlaces();
    setView(
        world.version,
        world.undatedBy(world.version),
        has(PINS) ? Math.max(viewTimeMillis(), pinnedMillis()) : viewTimeMillis());
    dropClearance();
  }

  /// The same, to be changed.
  public Episodes episodesToChange() {
    return rows.episodes.change(index);
  }

  /// Brings the row up to date with a change to its episodes.
  public void episodesChanged() {
    Episodes episodes = rows.episodes.kept(index);
    set(INSIDE, episodes != null && episodes.size() > 0);
    set(IN_MARGIN, episodes != null && episodes.inMarginCount() > 0);
    if (episodes != null && episodes.size() == 0) {
      rows.episodes.drop(index);
      setNextLingerMillis(Limits.NEVER);
      set(SILENT_LINGER, false);
    }
  }

  /// The device's extras, in which `part` is made if it is not there.
  public Extras extras(int part) {
    rows.extras.noteOpened(index);
    Extras extras = wholeExtras();
    if (extras == null) {
      extras = new Extras();
      rows.extras.set(index, extras);
    }
    if ((part & (LEDGER | OUTAGES)) != 0) {
      openPast(extras);
    }
    if (!has(part)) {
      extras.make(part);
      set(part, true);
    }
    return extras;
  }

  /// Has extras that the caller has in hand counted again, as asking for them would.
  public void noteExtrasChanged() {
    rows.extras.noteOpened(index);
  }

  /// Its extras, if it has any, as an object. A long past may still be stowed.
  @Nullable Extras wholeExtras() {
    Extras extras = rows.extras.object(index);
    return extras == null && rows.extras.isPacked(index) ? unpackExtras() : extras;
  }

  private Extras unpackExtras() {
    if (!world.aside) {
      operator().tally.countPacked(this, -1);
    }
    notePast();
    return rows.extras.unpack(index);
  }

  private void openPast(Extras extras) {
    extras.unstow(world.spill);
    notePast();
  }

  /// Tells the [PastCache] that its past may be on the heap.
  public void notePast() {
    if (!world.aside) {
      world.pasts.use(index);
    }
  }

  void stowAsRetired() {
    Extras extras = wholeExtras();
    if (extras != null) {
      world.pasts.stowRetired(extras);
    }
  }

  /// Forgets parts of the extras.
  public void drop(int parts) {
    if (has(parts & (LEDGER | OUTAGES))) {
      openPast(requireNonNull(wholeExtras()));
    }
    if (has(parts)) {
      set(parts, false);
      Extras extras = requireNonNull(wholeExtras());
      extras.clear(parts);
      if (!has(EXTRAS)) {
        operator().tally.forget(extras);
        rows.extras.drop(index);
      }
    }
  }

  /// Its ledger, which `Ledgers` brings up to date.
  public Ledger ledger() {
    return requireNonNull(extras(LEDGER).ledger);
  }

  /// How many of its positions the order stage holds.
  public int heldPositions() {
    return has(BUSY) ? ledger().heldPositions() : has(GAPS) ? 1 : 0;
  }

  /// How many of them are counted as waiting.
  public int waitingPositions() {
    return !has(GAPS) ? 0 : has(BUSY) ? ledger().waiting : 1;
  }

  public Leap leap() {
    return requireNonNull(extras(LEAP).leap);
  }

  public int suspectCount() {
    return rows.suspects.count(index);
  }

  /// Fills in and returns one of its suspects. The oldest is number 0.
  public Fix suspect(int number, Fix into) {
    return rows.suspects.read(index, number, into);
  }

  public void addSuspect(Fix fix) {
    set(SUSPECTS, true);
    countOverflow(-1);
    rows.suspects.add(index, fix);
    countOverflow(1);
  }

  public void dropSuspects() {
    set(SUSPECTS | QUIET, false);
    countOverflow(-1);
    rows.suspects.drop(index);
  }

  private void countOverflow(int sign) {
    if (rows.suspects.overflow(index) > 0 && !world.aside) {
      operator().tally.countOverflow(this, sign);
    }
  }

  /// See [Pins]. They are good until another device's are asked for.
  public SortedMap<Integer, Integer> pins() {
    return world.open(requireNonNull(extras(PINS).pins));
  }

  public boolean isPinned(int zone) {
    return has(PINS) && pins().containsKey(zone);
  }

  /// The revision that a pair is judged by where another governs: that one, or a later pin.
  public int pinnedOr(int zone, int revision) {
    return has(PINS) ? Math.max(revision, pins().getOrDefault(zone, revision)) : revision;
  }

  public PairTimes pairTimes() {
    return requireNonNull(extras(PINS).pins).times;
  }

  /// See [Extras#pinnedAt].
  public @Nullable Fix pinnedAt() {
    return has(PINS) ? extras(PINS).pinnedAt : null;
  }

  /// Whether it has an outage that is fresh, keeps a retrace or has had some backlog. Unlike
  /// [#outages], this brings no past back that has been put away.
  public boolean hasLiveOutages() {
    return has(OUTAGES) && outagesRestUntil() == Limits.LONG_AGO;
  }

  /// For a device with outages: when the first expires, if none is [live][#hasLiveOutages].
  /// Otherwise [Limits#LONG_AGO].
  public long outagesRestUntil() {
    return follows(Provision.STATE_HAS_ONE_FORM) ? rows.extras.restsUntil(index) : Limits.LONG_AGO;
  }

  /// Those of its outages whose backlog has begun to come.
  public List<Outage> activeOutages() {
    return hasLiveOutages() ? outages().active : List.of();
  }

  /// Whether a visit in any of its backlogs waits for it to leave a margin.
  public boolean hasOpenEnds() {
    List<Outage> active = activeOutages();
    for (int i = 0; i < active.size(); i++) {
      if (!active.get(i).openEnds.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  public Outages outages() {
    return requireNonNull(extras(OUTAGES).outages);
  }
}
