package dev.waypost.engine.state;

import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/// What the stages of one engine share: the present moment, the zones, and where results go.
public final class World {
  public final ZoneCatalog catalog;
  public final Revisions revisions;

  /// The probe of the hot path, which `Arrivals` tells of the look-ups to come.
  public final ZoneProbe probe;

  public final Operators operators;
  public final Spill spill;
  public final Rows rows;
  public final PastCache pasts;
  public final Meter meter;
  private LastDates lastDates;
  public final JobZones jobs;
  public final Watches watches;
  public final OwnClocks ownClocks = new OwnClocks();

  /// Whether what happens here is only tried out, on copies of devices.
  public final boolean aside;

  /// The world that this one is aside from, or else itself.
  private final World real;

  public final long[] counts = new long[Counter.values().length];
  public final List<Amendment> amendments = new ArrayList<>();
  public final List<Reclassification> reclassifications = new ArrayList<>();
  public final LatePositions late;
  public final Guesses guesses = new Guesses(this);
  public final Askers askers = new Askers();
  public final ZonesLeft zonesLeft = new ZonesLeft(this);
  public EditLog edits;
  public AlertWriter alerts = new AlertWriter();

  /// Those of the present tick. A world that is aside has none of its own, so ask [#has].
  public Rules rules = Rules.CURRENT;

  /// Milliseconds in which waits have run, in all.
  public long clock;

  public long wallMillis;

  /// False if the clock is made of the positions' own times, and so says nothing about them.
  public boolean hasTrueClock = true;

  /// No revision with a later date comes into force. It keeps the twin that reads a late backlog
  /// from getting ahead of its device.
  public long latestViewMillis = Long.MAX_VALUE;

  public long version;

  /// False where only visits are wanted.
  public boolean raisesNotices;

  /// No later undated revision comes into force. Only a recomputation has such a limit, since it
  /// knows every dated revision from the start.
  public long undatedLimit = Long.MAX_VALUE;

  /// How many more held positions this tick may judge. See [Tick.Portion].
  public long releasable;

  /// Whether the tick has set any bound on those.
  public boolean isPaced;

  /// Whether it has put off a backlog for want of that room. It is no part of the state.
  public boolean lacksRoom;

  private Map<String, Delay> delays = Map.of();
  private Delay everyonesDelay = Delay.NONE;
  private boolean delaysByName;

  /// For a slice, the world that keeps the clocks of its shard.
  private @Nullable World shards;

  private Pins pinsInUse = new Pins();

  /// Null unless the shard has an erasure.
  public @Nullable ErasedSteps erasedSteps;

  public World(ZoneCatalog catalog, Spill spill) {
    this(catalog, new Operators(catalog), spill, null);
  }

  private World(ZoneCatalog catalog, Operators operators, Spill spill, @Nullable World real) {
    this.aside = real != null;
    raisesNotices = !aside;
    this.real = real == null ? this : real;
    this.catalog = catalog;
    this.revisions = catalog.revisions();
    this.probe = catalog.newProbe();
    this.operators = operators;
    this.spill = spill;
    var episodes = new EpisodeRows(spill, !aside, this::has);
    rows = new Rows(episodes, catalog.horizon().version());
    watches = rows.watches;
    pasts = real == null ? new PastCache(this) : real.pasts;
    meter = new Meter(this);
    late = new LatePositions(this);
    jobs = new JobZones(this);
    edits = EditLog.of(catalog);
    lastDates = real == null ? new LastDates(() -> edits) : real.lastDates;
  }

  /// A world with the same zones and operators and room for one device, whose alerts go nowhere.
  public World aside() {
    return new World(catalog, operators, Spill.HEAP, this);
  }

  LastDates lastDates() {
    return real.lastDates;
  }

  /// Makes this the world of a slice. It goes by the other's clocks, delays and dates from now on.
  public void joinShard(World other) {
    if (!other.equals(shards)) {
      shards = other;
      lastDates = other.lastDates;
      operators.shareClocksOf(other.operators);
      setDelays(other.delays);
    }
  }

  /// Whether another world keeps its operators' clocks.
  public boolean isSlice() {
    return shards != null;
  }

  Rules rulesInForce() {
    return real.rules;
  }

  public boolean has(Provision provision) {
    return real.rules.has(provision);
  }

  /// How many more held positions the owner has set time aside for. It does so as it does for rows,
  /// so they count neither as their operator's work nor against the timers of other devices.
  public long freeRoom() {
    return isPaced && has(Provision.HELD_POSITIONS_ARE_BOUNDED) ? Math.max(0, releasable) : 0;
  }

  /// The last version up to this one whose undated revisions have come into force.
  public long undatedBy(long upTo) {
    return Math.min(upTo, real.undatedLimit);
  }

  public Arrears.Moment moment() {
    return new Arrears.Moment(wallMillis, version);
  }

  /// Our clock, which a world that is aside does not keep for itself.
  long realWallMillis() {
    return real.wallMillis;
  }

  /// How far a time is ahead of our clock, or 0 if that clock says nothing about it.
  long aheadOfTrueClock(long timeMillis) {
    return real.hasTrueClock ? timeMillis - real.wallMillis : 0;
  }

  /// The operator's clock, which also stands still for our delays to that operator alone.
  public long now(Operator operator) {
    return clock - operator.clock.pausedMillis();
  }

  /// Takes up a tick's delays.
  public void setDelays(Map<String, Delay> newDelays) {
    delays = newDelays;
    everyonesDelay = newDelays.getOrDefault(Tick.EVERYONE, Delay.NONE);
    delaysByName = newDelays.size() > (newDelays.containsKey(Tick.EVERYONE) ? 1 : 0);
    if (isSlice()) {
      operators.takeDelays(newDelays);
    } else {
      operators.setDelays(newDelays);
    }
  }

  /// Forgets a tick's delays, which no snapshot has, before an erasure or a compaction can read
  /// them.
  public void endDelays() {
    if (!delays.isEmpty() && has(Provision.THE_LOG_ALONE_DECIDES)) {
      setDelays(Map.of());
    }
  }

  /// Where the operator's clock will stand when it has reached the sending of this tick's rows.
  public long arrivalAt(Operator operator) {
    return arrivalAt(operator.clock.pausedMillis(), delayOf(operator).leadMillis());
  }

  /// The same by one of the [OperatorSummaries].
  public long arrivalAt(long summary) {
    return arrivalAt(
        operators.summaries.pausedMillis(summary),
        delaysByName ? operators.summaries.leadMillis(summary) : 0);
  }

  private long arrivalAt(long pausedMillis, long leadMillis) {
    return clock - pausedMillis + Math.max(everyonesDelay.leadMillis(), leadMillis);
  }

  /// How far the operator's clock is behind the present, because its senders are.
  public long lagMillis(Operator operator) {
    return Math.max(everyonesDelay.lagMillis(), delayOf(operator).lagMillis());
  }

  /// Takes up one device's pins, and puts away the last one's.
  SortedMap<Integer, Integer> open(Pins pins) {
    if (!pins.equals(pinsInUse)) {
      pinsInUse.putAway(spill);
      pinsInUse = pins;
    }
    return pins.open();
  }

  /// Leaves no device's pins in use.
  public void putPinsAway() {
    pinsInUse.putAway(spill);
  }

  private Delay delayOf(Operator operator) {
    return delaysByName ? operator.clock.delay() : Delay.NONE;
  }

  public void count(Counter counter) {
    counts[counter.ordinal()]++;
  }

  public void count(Counter counter, long more) {
    counts[counter.ordinal()] += more;
  }
}
