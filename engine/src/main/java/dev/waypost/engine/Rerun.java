package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.EditLog;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;

/// An engine of its own for judging one device's saved positions again, at moments and catalog
/// versions of the caller's choosing. It throws if a device cannot be judged.
public final class Rerun {
  private final ZoneCatalog catalog;
  private final String operator;
  private final String device;
  private final EditLog edits;
  private final boolean hasTrueClock;
  private final Pipeline pipeline;
  private final Engine engine;
  private final AlertWriter alerts = new AlertWriter();
  private final PositionWriter row = new PositionWriter(128);
  private final PositionBatch batch = new PositionBatch();
  private long nowMillis = ABSENT;
  private long version;
  private long foreseenVersion;

  /// @param hasTrueClock see [ShardEngine#replay]
  public Rerun(EditIndex index, String operator, String device, boolean hasTrueClock) {
    this.operator = operator;
    this.device = device;
    catalog = index.catalog();
    edits = index.of(operator, device);
    this.hasTrueClock = hasTrueClock;
    pipeline = new Pipeline(catalog, Spill.HEAP);
    pipeline.world.edits = edits;
    pipeline.world.raisesNotices = false;
    engine = new Engine(pipeline);
  }

  /// Has the dated revisions up to this version, and its settings, be known from the start. The
  /// versions that are given later then bring in only undated revisions.
  public void foresee(long catalogVersion) {
    foreseenVersion = catalogVersion;
  }

  /// Whether the device's zones were edited after one version, up to another.
  public boolean hasEditsBetween(long afterVersion, long throughVersion) {
    return edits.after(afterVersion) <= throughVersion;
  }

  /// Has a position arrive, and returns false if that made the engine doubt a time or an order.
  public boolean add(Position position, long millis, long catalogVersion) {
    long late = engine.count(Counter.LATE);
    passEdits(millis, catalogVersion);
    row.add(position);
    tick(millis, catalogVersion);
    return engine.takeDoubtedClocks().isEmpty() && engine.count(Counter.LATE) == late;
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
      tick(Math.min(millis, catalog.editTimeMillis(next)), next);
      if (foreseenVersion > 0) {
        pipeline.sweep.noteInForce(pipeline.world.operators.named(operator));
      }
    }
  }

  private void tick(long millis, long catalogVersion) {
    long elapsed = nowMillis == ABSENT ? 0 : Math.max(millis, nowMillis) - nowMillis;
    nowMillis = Math.max(nowMillis, millis);
    version = Math.max(version, catalogVersion);
    pipeline.world.undatedLimit = foreseenVersion > 0 ? version : Long.MAX_VALUE;
    engine.replay(
        Tick.of(nowMillis, elapsed, Math.max(version, foreseenVersion)),
        hasTrueClock,
        batch.decode(row.array(), 0, row.size()),
        alerts);
    row.clear();
    if (engine.count(Counter.FAULTS) > 0) {
      throw engine.takeFaults().getFirst();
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

  public ShardEngine engine() {
    return engine;
  }
}
