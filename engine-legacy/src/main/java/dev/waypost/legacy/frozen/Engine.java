package dev.waypost.legacy.frozen;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.legacy.frozen.pipeline.Arrivals;
import dev.waypost.legacy.frozen.pipeline.CatchUp;
import dev.waypost.legacy.frozen.pipeline.Pipeline;
import dev.waypost.legacy.frozen.pipeline.Schedule;
import dev.waypost.legacy.frozen.pipeline.Upgrade;
import dev.waypost.legacy.frozen.query.Queries;
import dev.waypost.legacy.frozen.state.Arrears;
import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.Operator;
import dev.waypost.legacy.frozen.state.World;
import dev.waypost.legacy.frozen.storage.Spill;
import dev.waypost.legacy.frozen.tick.Allowance;
import dev.waypost.legacy.frozen.tick.Counter;
import dev.waypost.legacy.frozen.tick.Rules;
import dev.waypost.legacy.frozen.tick.Tick;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Reclassification;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Turns positions into alerts for one shard, or for one file.
///
/// It is a deterministic state machine: the same ticks, rows and calls of [#reclassify] and
/// [#retire] give the same bytes, on any machine and across [#capture] and [#restore]. It reads no
/// clock and does no I/O of its own. All calls but [#count] are for one thread at a time.
/// [Pipeline] is the way into the code.
public final class Engine {
  public final Pipeline pipeline;
  private final World world;
  private final Schedule schedule;
  private final Arrivals arrivals;
  private final CatchUp catchUp;
  private final Queries queries;
  private final Device audited;
  private final PositionBatch decoded = new PositionBatch();

  public Engine(ZoneCatalog catalog) {
    this(catalog, Spill.HEAP);
  }

  public Engine(ZoneCatalog catalog, Spill spill) {
    pipeline = new Pipeline(catalog, spill);
    world = pipeline.world;
    schedule = new Schedule(pipeline);
    arrivals = new Arrivals(pipeline);
    catchUp = new CatchUp(pipeline, arrivals);
    queries = new Queries(pipeline);
    audited = new Device(world);
  }

  /// Reads what [Snapshot#writeTo] wrote, keeping the devices in a range of slots. The catalog must
  /// hold the version that was then in force.
  public static Engine restore(ZoneCatalog catalog, Spill spill, InputStream in, SlotRange keep)
      throws IOException {
    Engine engine = new Engine(catalog, spill);
    Snapshot.read(in, keep, engine.pipeline);
    return engine;
  }

  /// Lets the tick's time pass, then takes rows of positions in order, and appends the alerts of
  /// both to `out`. The rows must be valid. There may be none.
  public void apply(Tick tick, byte[] rows, int offset, int length, AlertWriter out) {
    apply(tick, decoded.decode(rows, offset, length), out);
  }

  /// The same, for rows that are decoded already.
  public void apply(Tick tick, PositionBatch batch, AlertWriter out) {
    int size = out.size();
    applyUndigested(tick, batch, out);
    pipeline.digest.addAlerts(out.array(), size, out.size() - size);
    pipeline.digest.addRows(pipeline.table, audited, world.rules);
  }

  /// The same for an engine with no replicas to be compared with.
  public void applyUndigested(Tick tick, PositionBatch batch, AlertWriter out) {
    int alerts = out.alerts();
    world.alerts = out;
    if (tick.rules() != world.rules) {
      Upgrade.follow(tick.rules(), pipeline);
    }
    schedule.advance(tick);
    arrivals.take(batch, batch.end() - tick.backlog().rowBytes());
    catchUp.run();
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  /// See [World#hasTrueClock].
  public void setTrueClock(boolean trueClock) {
    world.hasTrueClock = trueClock;
  }

  /// Ends every wait for positions, as at the end of a file. No time passes.
  public void finish(AlertWriter out) {
    int alerts = out.alerts();
    world.alerts = out;
    world.releasable = Long.MAX_VALUE;
    world.meter.begin(Allowance.UNMETERED, 0);
    catchUp.run();
    schedule.finish();
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  /// Stops waiting for the silent devices that the edits up to a version have yet to reach, of one
  /// operator or of all. Their alerts come in the ticks of the next second or two.
  public void reclassify(@Nullable String operator, long editVersion) {
    for (Operator each : world.operators.select(operator)) {
      pipeline.sweep.force(each, Math.min(editVersion, world.version));
    }
  }

  /// Does to a device, at once, what [#reclassify] did to it in another engine.
  public void repeat(Reclassification event, AlertWriter out) {
    var device = new Device(world);
    if (pipeline.table.find(event.key(), device)) {
      int alerts = out.alerts();
      world.alerts = out;
      long version = world.catalog.versionAt(event.editMillis(), world.version);
      pipeline.sweep.repeat(device, version, event.untilMillis());
      world.count(Counter.ALERTS, out.alerts() - alerts);
    }
  }

  /// Retires a device in the next ticks, once all that it has sent so far has been judged.
  public void retire(String operator, String device) {
    Operator known = world.operators.find(operator);
    if (known != null) {
      known.arrears.add(new Arrears.Retire(DeviceKey.of(operator, device)));
      world.meter.queue(known);
    }
  }

  /// How long after the last tick the next is needed even if no position comes. `Long.MAX_VALUE` if
  /// none is. It leaves out the ticks that a [#debt] needs.
  public long millisUntilDue() {
    return schedule.millisUntilDue();
  }

  /// How much [Allowance#work] ticks must bring before any operator that is behind can go on. 0 if
  /// none is behind, or one can go on now.
  public long debt() {
    return world.meter.debt();
  }

  /// The amendments of visits since the last call.
  public List<Amendment> takeAmendments() {
    return take(world.amendments);
  }

  /// The devices that [#reclassify] has reached since the last call.
  public List<Reclassification> takeReclassifications() {
    return take(world.reclassifications);
  }

  /// Why judging devices failed since the last call. Each is a bug, to be logged loudly.
  public List<RuntimeException> takeFaults() {
    return take(pipeline.faults);
  }

  private static <T> List<T> take(List<T> list) {
    List<T> taken = List.copyOf(list);
    list.clear();
    return taken;
  }

  public Snapshot capture() {
    return new Snapshot(pipeline);
  }

  /// Takes the state of every device into the [#digest].
  public void audit() {
    pipeline.digest.addRows(pipeline.table.size(), pipeline.table, audited, world.rules);
  }

  /// A hash of every alert so far and of the devices' state, which is taken in a few rows at each
  /// tick. Replicas that have applied the same entries agree on it.
  public long digest() {
    return pipeline.digest.value;
  }

  /// Those of the last tick. No later tick may name older ones.
  public Rules rules() {
    return world.rules;
  }

  /// May be called from any thread, and is then a little out of date.
  public long count(Counter counter) {
    return world.counts[counter.ordinal()];
  }

  /// Whether the device whose key is at `offset` has been heard. For any thread, and seldom wrong:
  /// see `DeviceTable.mayHold`.
  public boolean knows(byte[] key, int offset) {
    return pipeline.table.mayHold(DeviceKey.tableHash(key, offset));
  }

  /// Whether an operator has work left over from earlier ticks. For any thread.
  public boolean isBehind(String operator) {
    return world.meter.isBehind(operator);
  }

  public Queries queries() {
    return queries;
  }
}
