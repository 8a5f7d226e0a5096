package dev.waypost.engine;

import dev.waypost.engine.pipeline.Arrivals;
import dev.waypost.engine.pipeline.CatalogChange;
import dev.waypost.engine.pipeline.CatchUp;
import dev.waypost.engine.pipeline.Erasing;
import dev.waypost.engine.pipeline.ExitRecalls;
import dev.waypost.engine.pipeline.Forgetting;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.pipeline.Recalls;
import dev.waypost.engine.pipeline.Schedule;
import dev.waypost.engine.pipeline.UndecidedPositions;
import dev.waypost.engine.query.Queries;
import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The engine of the rules from version 4 on, for a file, a shard or a slice of one. [Pipeline] is
/// the way into the code.
public final class Engine implements CurrentEngine {
  private final Pipeline pipeline;
  private final World world;
  private final Schedule schedule;
  private final Schedule.Calendar calendar;
  private final Arrivals arrivals;
  private final CatchUp catchUp;
  private final Queries queries;
  private final Recalls recalls;
  private final ExitRecalls exitRecalls;
  private final Device audited;
  private final PositionBatch decoded = new PositionBatch();

  public Engine(ZoneCatalog catalog) {
    this(catalog, Spill.HEAP);
  }

  public Engine(ZoneCatalog catalog, Spill spill) {
    this(new Pipeline(catalog, spill));
  }

  /// An empty one that later rules can follow.
  public Engine(ZoneCatalog catalog, Spill spill, Rules rules) {
    this(catalog, spill);
    world.rules = rules;
  }

  /// Goes on from whatever state the pipeline holds.
  public Engine(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    schedule = new Schedule(pipeline);
    calendar = schedule.ownCalendar();
    arrivals = new Arrivals(pipeline);
    catchUp = new CatchUp(pipeline, arrivals);
    queries = new Queries(pipeline);
    recalls = new Recalls(pipeline);
    exitRecalls = new ExitRecalls(pipeline);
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

  @Override
  public Engine under(Rules rules) {
    if (rules.compareTo(world.rules) < 0) {
      throw new IllegalArgumentException("rules " + rules + " cannot follow " + world.rules);
    }
    if (rules.has(Provision.RETIREMENT_KEEPS_ITS_MOMENT)
        && !world.has(Provision.RETIREMENT_KEEPS_ITS_MOMENT)) {
      world.operators.select(null).forEach(each -> each.arrears.dateRetirements(world.moment()));
    }
    boolean takesOneForm =
        rules.has(Provision.STATE_HAS_ONE_FORM) && !world.has(Provision.STATE_HAS_ONE_FORM);
    world.rules = rules;
    if (takesOneForm) {
      world.rows.episodes.encodeAfresh(pipeline.table.size());
      world.pasts.encodeAfresh(pipeline.table.size());
    }
    return this;
  }

  @Override
  public List<Engine> slices() {
    return List.of(this);
  }

  @Override
  public Engine sliceOf(String operator, String device) {
    return this;
  }

  /// For the shard of which this is a slice.
  public Pipeline pipeline() {
    return pipeline;
  }

  @Override
  public void prepareMove(Survivors survivors, AlertWriter out) {
    if (world.version < survivors.horizon().version()) {
      apply(Tick.of(world.wallMillis, 0, survivors.horizon().version()), new byte[0], 0, 0, out);
    }
    int size = out.size();
    int alerts = out.alerts();
    world.alerts = out;
    new CatalogChange(pipeline, survivors).catchUp(size);
    world.count(Counter.ALERTS, out.alerts() - alerts);
    pipeline.digest.addAlerts(out.array(), size, out.size() - size);
  }

  /// See [CatalogChange#zonesOfSilentDevices].
  public int[] zonesOfSilentDevices() {
    return CatalogChange.zonesOfSilentDevices(pipeline).toIntArray();
  }

  /// See [UndecidedPositions#sinceMillis].
  public long undecidedSinceMillis() {
    return UndecidedPositions.sinceMillis(pipeline);
  }

  @Override
  public Engine moveTo(ZoneCatalog next, Survivors survivors) throws IOException {
    new CatalogChange(pipeline, survivors).renumber();
    var moved = new Engine(next, world.spill);
    Snapshot.move(pipeline, moved.pipeline);
    for (Counter counter : Counter.values()) {
      moved.world.count(counter, counter.isGauge() ? 0 : count(counter));
    }
    return moved;
  }

  /// The same as [#apply(Tick, PositionBatch, AlertWriter)], for rows that are yet to be decoded.
  public void apply(Tick tick, byte[] rows, int offset, int length, AlertWriter out) {
    apply(tick, decoded.decode(rows, offset, length), out);
  }

  @Override
  public void apply(Tick tick, PositionBatch batch, AlertWriter out) {
    int size = out.size();
    applyUndigested(tick, calendar, batch, out);
    world.endDelays();
    pipeline.digest.addAlerts(out.array(), size, out.size() - size);
    digestSomeRows();
  }

  /// Takes the next few devices into the digest.
  public void digestSomeRows() {
    pipeline.digest.addRows(pipeline.table, audited);
  }

  @Override
  public void replay(Tick tick, boolean hasTrueClock, PositionBatch batch, AlertWriter out) {
    setTrueClock(hasTrueClock);
    applyUndigested(tick, calendar, batch, out);
  }

  @Override
  public void noteRefusals(Set<String> operators, Tick next) {
    for (String name : operators) {
      for (Operator operator : world.operators.select(name.equals(Tick.EVERYONE) ? null : name)) {
        long stoodMillis =
            world.has(Provision.OUR_DELAYS_CHANGE_NO_ALERT)
                ? next.delays().getOrDefault(operator.name, Delay.NONE).stoodMillis()
                : 0;
        operator.clock.refusedAt =
            world.now(operator) + Math.max(0, next.elapsedMillis() - stoodMillis);
      }
    }
  }

  public Recalls recalls() {
    return recalls;
  }

  public ExitRecalls exitRecalls() {
    return exitRecalls;
  }

  /// See [World#hasTrueClock].
  void setTrueClock(boolean trueClock) {
    world.hasTrueClock = trueClock;
  }

  /// As [#apply], but it leaves the digest alone, and is told of edits.
  public void applyUndigested(
      Tick tick, Schedule.Calendar edits, PositionBatch batch, AlertWriter out) {
    int alerts = out.alerts();
    world.alerts = out;

    pipeline.table.beginTick();
    schedule.advance(tick, edits);
    arrivals.take(batch, batch.end() - tick.backlog().rowBytes());
    catchUp.run();
    recalls.settle(batch, catchUp);
    pipeline.table.endTick();
    world.pasts.packIdle();
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  /// Goes on with the last tick, for the operators that have been given more credit since.
  public void catchUp(AlertWriter out) {
    int alerts = out.alerts();
    catchUp.run();
    pipeline.table.endTick();
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  @Override
  public void finish(AlertWriter out) {
    int alerts = out.alerts();
    world.alerts = out;
    world.releasable = Long.MAX_VALUE;
    world.meter.begin(Allowance.UNMETERED, 0);
    catchUp.run();
    schedule.finish();
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  @Override
  public void reclassify(@Nullable String operator, long editVersion) {
    for (Operator each : world.operators.select(operator)) {
      pipeline.sweep.force(each, Math.min(editVersion, world.version));
    }
  }

  @Override
  public void repeat(Reclassification event, AlertWriter out) {
    var device = new Device(world);
    if (pipeline.table.find(event.key(), device)) {
      int alerts = out.alerts();
      world.alerts = out;
      long version = world.catalog.versionAt(event.editMillis(), world.version);
      pipeline.sweep.repeat(device, version, event);
      world.count(Counter.ALERTS, out.alerts() - alerts);
    }
  }

  /// Moves one device's waits on, ahead of its operator's clock.
  void hasten(byte[] key, long millis, AlertWriter out) {
    int alerts = out.alerts();
    world.alerts = out;
    schedule.hasten(key, millis);
    world.count(Counter.ALERTS, out.alerts() - alerts);
  }

  /// How far [#hasten] has moved them in all.
  long aheadMillis(long keyHash) {
    return world.ownClocks.aheadMillis(keyHash);
  }

  /// Sets an operator's clock ahead for a tick that takes no time, and whose rows are all of
  /// devices that are so far ahead.
  void setAhead(String operator, long millis) {
    world.operators.select(operator).forEach(each -> each.clock.setAhead(millis));
  }

  @Override
  public void retire(String operator, String device) {
    Operator known = world.operators.find(operator);
    if (known != null) {
      known.arrears.add(
          new Arrears.Retire(
              DeviceKey.of(operator, device),
              world.has(Provision.RETIREMENT_KEEPS_ITS_MOMENT) ? world.moment() : null));
      world.meter.queue(known);
    }
  }

  public Erasing erasing() {
    return new Erasing(pipeline);
  }

  /// See [Forgetting#run].
  public boolean forget(Erasure order, boolean afresh) {
    return new Forgetting(pipeline, order).run(afresh);
  }

  @Override
  public long millisUntilDue() {
    return schedule.millisUntilDue();
  }

  @Override
  public long debt() {
    return world.meter.debt();
  }

  @Override
  public boolean lacksRoom() {
    return world.lacksRoom;
  }

  @Override
  public Outcome takeOutcome() {
    Outcome outcome = outcome();
    world.amendments.clear();
    world.late.clear();
    world.guesses.clear();
    world.reclassifications.clear();
    pipeline.faults.clear();
    return outcome;
  }

  /// What [#takeOutcome] would take.
  public Outcome outcome() {
    return new Outcome(
        world.amendments,
        world.late.stretches(),
        world.late.mended(),
        world.late.closeCalls(),
        world.late.doubted(),
        world.guesses.named(),
        world.reclassifications,
        pipeline.faults);
  }

  @Override
  public Snapshot capture() {
    return Snapshot.of(pipeline);
  }

  @Override
  public Snapshot audit() {
    if (world.has(Provision.STATE_HAS_ONE_FORM)) {
      return new FlatSnapshot(pipeline, true);
    }
    pipeline.digest.addRows(pipeline.table.size(), pipeline.table, audited);
    return capture();
  }

  @Override
  public long digest() {
    return pipeline.digest.value;
  }

  @Override
  public Rules rules() {
    return world.rules;
  }

  @Override
  public long count(Counter counter) {
    return world.counts[counter.ordinal()];
  }

  @Override
  public boolean knows(byte[] key, int offset) {
    return pipeline.table.mayHold(DeviceKey.tableHash(key, offset));
  }

  @Override
  public boolean isBehind(String operator) {
    return world.meter.isBehind(operator);
  }

  @Override
  public Set<String> operatorsBehind() {
    return world.meter.behind();
  }

  @Override
  public Queries queries() {
    return queries;
  }
}
