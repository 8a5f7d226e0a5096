package dev.waypost.engine.slice;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.pipeline.Schedule;
import dev.waypost.engine.silence.JobSweep;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// The devices of some slots, in an engine of their own. It knows only their operators, and takes
/// those operators' clocks and edits from the [Common] one.
final class Slice implements Schedule.Calendar {
  final SlotRange slots;
  final Engine engine;
  final Pipeline pipeline;
  final World world;

  /// Those of the present tick.
  final AlertWriter alerts = new AlertWriter();

  /// What the present tick's edits of job zones mean for its devices.
  final JobSweep.News jobNews = new JobSweep.News();

  /// The operators that it has met in the present tick, and the shard had not.
  final List<Operator> strangers = new ArrayList<>(0);

  private Common common;

  Slice(SlotRange slots, Engine engine, Common common) {
    this.slots = slots;
    this.engine = engine;
    this.common = common;
    pipeline = engine.pipeline();
    world = pipeline.world;
    world.alerts = alerts;
    world.operators.onAdded(this::meet);
    join(common);
  }

  /// Loads those of some saved devices that are in `slots`.
  static Slice load(SlotRange slots, Parcel saved, Spill spill, Common common) throws IOException {
    var engine =
        Engine.restore(
            common.world.catalog, new SliceSpill(spill, 1.0 / Slices.MOST), saved.open(), slots);
    return new Slice(slots, engine, common);
  }

  /// Forgets what only the devices of other slots needed, after it was loaded from a wider slice.
  Slice trimmed() {
    pipeline.jobSweep.forget(key -> !slots.contains(DeviceKey.slot(DeviceKey.hash(key, 0))));
    world.operators.keepOnly(pipeline.table.operatorsWithRows());
    pipeline.sweep.forgetLostOperators();
    return this;
  }

  void join(Common shards) {
    common = shards;
    world.meter.share(shards.meter);
    world.joinShard(shards.world);
  }

  void spillTo(Spill shards, double share) {
    if (world.spill instanceof SliceSpill own) {
      own.moveTo(shards, share);
    }
  }

  private void meet(Operator own) {
    Operator shared = common.world.operators.find(own.name);
    if (shared == null) {
      strangers.add(own);
    } else {
      own.takeAfter(shared);
      pipeline.sweep.takeOrders(common.sweep, shared, own);
    }
    world.meter.meet(own);
  }

  long devices() {
    return engine.count(Counter.DEVICES);
  }

  /// The common engine has been through this tick already.
  void apply(Tick tick, PositionBatch rows) {
    engine.applyUndigested(tick, this, rows, alerts);
  }

  @Override
  public int slices() {
    return common.current().size();
  }

  @Override
  public void noteDates(long wallMillis, long clock) {
    pipeline.sweep.follow(common.dated);
    pipeline.jobSweep.noteDates(wallMillis, clock);
  }

  @Override
  public void noteEdits(long oldVersion) {
    pipeline.sweep.follow(common.edited);
    pipeline.jobSweep.follow(jobNews);
  }
}
