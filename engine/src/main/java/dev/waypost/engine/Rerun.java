package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ClockDoubt;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.FilterState;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// An engine of its own for judging one device's saved positions again, at moments and catalog
/// versions of the caller's choosing. It throws if a device cannot be judged.
public final class Rerun {
  private final ZoneCatalog catalog;
  private final String operator;
  private final String device;
  private final DeviceEdits edits;
  private final boolean hasTrueClock;
  private final Pipeline pipeline;
  private final Engine engine;
  private final byte[] key;
  private final Device found;
  private final AlertWriter alerts = new AlertWriter();
  private final PositionWriter row = new PositionWriter(128);
  private final PositionBatch batch = new PositionBatch();
  private long nowMillis = ABSENT;
  private long version;
  private long foreseenVersion;
  private long doubtedMillis = Long.MAX_VALUE;

  /// How far this run's clock is behind the cluster's, during a [#pause].
  private long lagMillis;

  /// @param hasTrueClock see [ShardEngine#replay]
  public Rerun(EditIndex index, String operator, String device, boolean hasTrueClock) {
    this.operator = operator;
    this.device = device;
    catalog = index.catalog();
    edits = index.of(operator, device);
    this.hasTrueClock = hasTrueClock;
    pipeline = new Pipeline(catalog, Spill.HEAP);
    pipeline.world.edits = edits.forMovesTo(() -> pipeline.world.version);
    pipeline.world.raisesNotices = false;
    engine = new Engine(pipeline);
    key = DeviceKey.of(operator, device);
    found = new Device(pipeline.world);
  }

  /// Has the dated revisions up to this version, and its settings, be known from now on. The
  /// versions up to it that are given later then bring in only undated revisions.
  public void foresee(long catalogVersion) {
    foreseenVersion = Math.max(foreseenVersion, catalogVersion);
  }

  /// Whether the device's zones were edited after one version, up to another.
  public boolean hasEditsBetween(long afterVersion, long throughVersion) {
    return edits.after(afterVersion) <= throughVersion;
  }

  /// When the first of the device's zones was saved, or `Long.MIN_VALUE` if it has none.
  public long firstEditMillis() {
    long first = edits.after(0);
    return first == Long.MAX_VALUE ? Long.MIN_VALUE : catalog.editTimeMillis(first);
  }

  /// The last version whose undated revisions have come into force.
  public long version() {
    return version;
  }

  /// As [#hasEditsBetween], for the edits that have no date.
  public boolean hasUndatedEditsBetween(long afterVersion, long throughVersion) {
    return LongStream.iterate(
            edits.after(afterVersion), each -> each <= throughVersion, edits::after)
        .anyMatch(each -> edits.at(each).stream().anyMatch(EditedOperator::undated));
  }

  /// Says whether the next positions are those of a recording, which meet every edit that has been
  /// made, whatever their times.
  public void setRecorded(boolean isRecorded) {
    pipeline.playsRecording = isRecorded;
  }

  /// Plays the pause between two uploads of a recording as the live engine saw it, and then the
  /// rest of the recording's own silence. An undated edit that has not reached the device by the
  /// pause's end waits for its next position.
  ///
  /// @param lag how much later than by this run's clock the last position really came
  /// @param pace the device's [Pace] in the live engine
  /// @param happenings lets the pause pass
  public void pause(long lag, long pace, Runnable happenings, long silentUntilMillis) {
    judgeHeld();
    long before = version;
    Device known = find();
    boolean keptTime = known != null && known.has(Device.KEEPS_TIME);
    long ownPace = known == null ? Pace.UNKNOWN : known.pace();
    lagMillis = lag;
    setClock(false, pace);
    happenings.run();
    setClock(keptTime, ownPace);
    lagMillis = 0;
    tick(silentUntilMillis, untilMillis(silentUntilMillis), version, before);
  }

  /// Moves on to the cluster's clock after a recording's last position. No wait runs meanwhile.
  public void endRecording(long arrivalMillis, long pace) {
    judgeHeld();
    setClock(false, pace);
    // These dates had passed before the live engine heard the device, so their sweeps never come.
    pipeline.sweep.noteDates(arrivalMillis, Limits.NEVER / 2);
    pipeline.jobSweep.noteDates(arrivalMillis, Limits.NEVER / 2);
    skipTo(arrivalMillis);
    Device known = find();
    if (known != null) {
      pipeline.waits.attend(known);
    }
  }

  /// Puts the clock forward, but not the waits.
  private void skipTo(long millis) {
    nowMillis = Math.max(nowMillis, millis);
    tick(nowMillis, version);
  }

  /// Lets the waits run on, but not the clock.
  public void linger(long millis) {
    tick(nowMillis, millis, version, version);
  }

  private void setClock(boolean keepsTime, long pace) {
    Device known = find();
    if (known != null) {
      known.set(Device.KEEPS_TIME, keepsTime);
      known.set(Device.RECORDED, !keepsTime && !Pace.isLive(pace));
      known.setPace(pace);
    }
  }

  /// Ends any wait for a gap. Positions that were judged later would bring this run's pace back.
  private void judgeHeld() {
    Device known = find();
    if (known != null && known.has(Device.GAPS)) {
      pipeline.sequencer.attend(known, Sequencer.END_OF_TIME);
      pipeline.waits.attend(known);
    }
  }

  private @Nullable Device find() {
    return pipeline.table.find(key, found) ? found : null;
  }

  /// No position that is yet to come can give an alert that is dated by this time.
  public long decidedMillis() {
    Device known = find();
    if (known == null) {
      return Long.MAX_VALUE;
    }
    long millis = known.has(Device.PLACED) ? known.believedTimeMillis() : Long.MIN_VALUE;
    Tentatives all = pipeline.world.rows.tentatives;
    for (int each = all.first(known.index()); each != Tentatives.NONE; each = all.next(each)) {
      millis = Math.min(millis, all.since(each, new Fix()).timeMillis - 1);
    }
    return millis;
  }

  /// Has a position arrive, and returns false if that made the engine doubt a time or an order.
  public boolean add(Position position, long millis, long catalogVersion) {
    if (position.timeMillis() == ABSENT && engine.count(Counter.POSITIONS) == 0) {
      // With no times, only a look-up tells a restart onto used numbers from a retry.
      engine.recalls().answerFrom(new KeptTracks(Spill.HEAP));
    }
    long late = engine.count(Counter.LATE);
    passEdits(millis, catalogVersion);
    row.add(position);
    tick(millis, catalogVersion);
    return !takeDoubt() && engine.count(Counter.LATE) == late;
  }

  /// Whether the engine has doubted a time since the last call, or the last position.
  public boolean takeDoubt() {
    List<ClockDoubt> doubted = pipeline.world.late.doubted();
    boolean any = !doubted.isEmpty();
    doubted.forEach(doubt -> doubtedMillis = Math.min(doubtedMillis, doubt.fromMillis()));
    doubted.clear();
    return any;
  }

  /// The earliest time that any doubt so far has touched, or `Long.MAX_VALUE`.
  public long doubtedMillis() {
    return doubtedMillis;
  }

  /// Has the filter know the receiver as well as it did in another state, but none of its places.
  public void teach(FilterState state) {
    Device known = find();
    if (known != null) {
      state.copyTo(known.row(), known.filterAt());
      TrackFilter.forgetPlaces(known.row(), known.filterAt());
    }
  }

  /// Has the filter go on from a state that belongs to the position which has just been added. The
  /// filter that had that state was done with the positions up to there, so they are judged first.
  public void resume(FilterState state) {
    judgeHeld();
    Device known = find();
    if (known != null) {
      pipeline.tracker.ruleOnSuspects(known);
      state.copyTo(known.row(), known.filterAt());
    }
  }

  /// Lets time pass with no position. Neither the time nor the version ever goes back.
  public void advanceTo(long millis, long catalogVersion) {
    passEdits(millis, catalogVersion);
    tick(millis, catalogVersion);
  }

  /// Makes each edit when it was made, since one may reach the device while it is silent.
  private void passEdits(long millis, long catalogVersion) {
    while (nowMillis != ABSENT && edits.after(version) <= catalogVersion) {
      long next = edits.after(version);
      long editMillis = Math.min(millis, catalog.editTimeMillis(next) - lagMillis);
      tick(editMillis, version);
      tick(editMillis, next);
      if (next <= foreseenVersion) {
        pipeline.sweep.noteInForce(pipeline.world.operators.named(operator));
      }
    }
  }

  private void tick(long millis, long catalogVersion) {
    tick(millis, untilMillis(millis), catalogVersion, Math.max(version, catalogVersion));
  }

  private long untilMillis(long millis) {
    return nowMillis == ABSENT ? 0 : Math.max(millis, nowMillis) - nowMillis;
  }

  private void tick(long millis, long elapsed, long catalogVersion, long undatedLimit) {
    nowMillis = Math.max(nowMillis, millis);
    version = Math.max(version, catalogVersion);
    pipeline.world.undatedLimit = undatedLimit;
    engine.replay(
        Tick.of(nowMillis, elapsed, Math.max(version, foreseenVersion)),
        hasTrueClock,
        batch.decode(row.array(), 0, row.size()),
        alerts);
    row.clear();
    if (engine.count(Counter.FAULTS) > 0) {
      throw pipeline.faults.getFirst();
    }
  }

  /// All that have been raised, to which the [#engine]'s other calls may add.
  public AlertWriter alerts() {
    return alerts;
  }

  /// All the time in which the device was not heard, up to its last believed position.
  public long unobservedMillis() {
    return engine.queries().unobservedMillis(operator, device);
  }

  /// The same up to its last position, though that may be in doubt.
  public long allUnobservedMillis() {
    Device known = find();
    return known == null ? 0 : 100L * known.unobservedDs();
  }

  public ShardEngine engine() {
    return engine;
  }
}
