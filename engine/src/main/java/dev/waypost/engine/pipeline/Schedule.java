package dev.waypost.engine.pipeline;

import static dev.waypost.engine.tick.Limits.NEVER;

import dev.waypost.engine.silence.JobSweep;
import dev.waypost.engine.silence.Sweep;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.zone.ZoneView;
import java.util.List;
import java.util.function.Consumer;

/// Moves the clocks through a tick, stopping at each timer and sweep in the order of their times.
/// So one long tick gives the same alerts as many short ones.
///
/// The work in a tick is bounded by counted steps, in proportion to its length. What does not fit
/// is done late, at the next.
public final class Schedule {
  /// Where a tick's edits come from. As a rule an engine reads them in the catalog, but a shard
  /// does so once for all its slices.
  public interface Calendar {
    /// Among how many engines the steps of a tick are shared.
    default int slices() {
      return 1;
    }

    /// For the dated revisions that come into force in a tick, which ends at `clock`.
    void noteDates(long wallMillis, long clock);

    /// For the edits after `oldVersion`, which come into force at the end of the tick.
    void noteEdits(long oldVersion);
  }

  /// A step is a device woken, or a held position judged beyond [World#freeRoom].
  private static final long TIMER_STEPS_PER_TICK = 10_000;

  private static final long TIMER_STEPS_PER_MILLI = 400;

  private static final long SWEEP_ROWS_PER_TICK = 2_048;
  private static final long SWEEP_PASS_MILLIS = 2_000;

  private final Pipeline pipeline;
  private final World world;
  private final DeviceTable table;
  private final Timers timers;
  private final Sweep sweep;
  private final JobSweep jobSweep;
  private final Device device;
  private final ZoneView newest = new ZoneView();
  private final ReadAhead readAhead;
  private final Consumer<Device> wake;
  private final Consumer<Device> visit;

  /// How many more timers have been read ahead.
  private int timersRead;

  public Schedule(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    table = pipeline.table;
    timers = pipeline.timers;
    sweep = pipeline.sweep;
    jobSweep = pipeline.jobSweep;
    device = new Device(world);
    readAhead = new ReadAhead(pipeline);
    wake = pipeline.waits::attend;
    visit = sweep::visit;
  }

  /// That of an engine which is no slice.
  public Calendar ownCalendar() {
    return new Calendar() {
      @Override
      public void noteDates(long wallMillis, long clock) {
        sweep.noteDates(wallMillis, clock);
        jobSweep.noteDates(wallMillis, clock);
      }

      @Override
      public void noteEdits(long oldVersion) {
        sweep.noteEdits(oldVersion, _ -> {});
        jobSweep.noteEdits(oldVersion);
      }
    };
  }

  public void advance(Tick tick, Calendar calendar) {
    long elapsed = Math.max(0, tick.elapsedMillis());
    long end = world.clock + elapsed;
    world.meter.begin(tick.allowance(), elapsed);
    world.setDelays(tick.delays());
    if (!world.isSlice()) {
      pause(tick, elapsed);
    }
    world.releasable = tick.backlog().heldPositions();
    world.isPaced = world.releasable < Long.MAX_VALUE;
    world.lacksRoom = false;
    timers.compact(table);
    calendar.noteDates(tick.wallMillis(), end);
    long bounded = Math.min(elapsed, Limits.DAY);
    long timerSteps = (TIMER_STEPS_PER_TICK + TIMER_STEPS_PER_MILLI * bounded) / calendar.slices();
    long sweepRows =
        SWEEP_ROWS_PER_TICK / calendar.slices() + table.size() * bounded / SWEEP_PASS_MILLIS;
    pipeline.rollCall.advance(sweepRows);
    timersRead = 0;
    while (true) {
      long timerAt = timerSteps > 0 ? nextTimer(end, true) : NEVER;
      long sweepAt = sweepRows > 0 ? sweep.dueAt() : NEVER;
      long jobAt = timerSteps > 0 ? jobSweep.dueAt() : NEVER;
      long at = Math.min(Math.min(timerAt, sweepAt), jobAt);
      if (at > end) {
        break;
      }
      world.clock = Math.max(world.clock, at);
      world.wallMillis = tick.wallMillis() - (end - world.clock);
      if (timerAt == at) {
        timerSteps -= wakeFirst();
      } else if (sweepAt == at) {
        sweepRows -= sweep(sweepRows, end);
      } else {
        guarded(each -> jobSweep.visitFirst(each, end));
        timerSteps--;
      }
    }
    world.clock = end;
    world.wallMillis = tick.wallMillis();
    if (tick.catalogVersion() > world.version) {
      long oldVersion = world.version;
      world.version = tick.catalogVersion();
      if (world.operators.configure(world.version)) {
        pipeline.rollCall.start();
      }
      calendar.noteEdits(oldVersion);
    }
  }

  private void pause(Tick tick, long elapsed) {
    tick.delays()
        .forEach(
            (name, delay) -> {
              if (delay.stoodMillis() > 0) {
                for (Operator operator : select(name)) {
                  // The meter has stopped the clock of one whose rows are queued.
                  operator.clock.pause(
                      world.meter.stopsClockOf(operator) ? 0 : delay.stoodMillis());
                }
              }
            });
    for (String name : tick.backlogPausedOperators()) {
      for (Operator operator : select(name)) {
        operator.clock.backlogRefusedAt = world.now(operator) + elapsed;
      }
    }
  }

  private List<Operator> select(String name) {
    return world.operators.select(name.equals(Tick.EVERYONE) ? null : name);
  }

  /// The time of the first timer. If it is by `until`, it still counts.
  private long nextTimer(long until, boolean readsAhead) {
    while (timers.firstTime(until) <= until) {
      if (readsAhead && timersRead-- <= 0) {
        int count = readAhead.timers(timers, until);
        timersRead = count < ReadAhead.MOST_TIMERS ? count : count / 2;
      }
      if (device.moveTo(timers.firstDevice()).wakeAt() == timers.firstTime(until)) {
        break;
      }
      timers.removeFirst();
    }
    return timers.firstTime(until);
  }

  private long wakeFirst() {
    long held = world.counts[Counter.HELD.ordinal()];
    device.moveTo(timers.removeFirst()).setWakeAt(NEVER);
    if (world.meter.mustWait(device.operator())) {
      world.meter.putOff(device);
      return 0;
    }
    long room = world.freeRoom();
    wake();
    long judged = held - world.counts[Counter.HELD.ordinal()];
    return 1 + judged - Math.clamp(judged, 0, room);
  }

  private void wake() {
    long before = device.operator().clock.setAhead(world.ownClocks.aheadMillis(device));
    guarded(wake);
    device.operator().clock.setAhead(before);
    world.meter.chargePriced(device, Meter.WAKE_WORK);
  }

  /// Moves one device's own clock on, stopping at each of its timers.
  public void hasten(byte[] key, long millis) {
    long left = table.find(key, device) ? millis : 0;
    world.ownClocks.advance(key, millis - left);
    while (left > 0) {
      long wakeAt = device.wakeAt();
      long step = wakeAt == NEVER ? left : Math.clamp(wakeAt - world.clock, 1, left);
      world.ownClocks.advance(key, step);
      left -= step;
      if (wakeAt != NEVER && wakeAt - step > world.clock) {
        timers.wakeBy(device, wakeAt - step);
      } else if (wakeAt != NEVER) {
        device.setWakeAt(NEVER);
        wake();
      }
    }
  }

  private long sweep(long rows, long tickEnd) {
    if (!sweep.startPass(tickEnd)) {
      return 0;
    }
    int from = sweep.cursor;
    int to = (int) Math.min(table.size(), from + rows);
    sweep.newestView(newest);
    for (int index = from; index < to; index++) {
      // Devices that report have seen it all, and this reads one cache line to tell.
      if (device.moveTo(index).viewUndatedVersion() < newest.version()
          || device.viewTimeMillis() < newest.timeMillis()) {
        guarded(visit);
      }
    }
    sweep.cursor = to;
    if (to == table.size()) {
      sweep.endPass();
    }
    return (long) to - from;
  }

  /// Ends every wait, as if no more positions will come.
  public void finish() {
    for (int index = 0; index < table.size(); index++) {
      if (device.moveTo(index).has(Device.WAITING | Device.BUSY) || device.hasOpenEnds()) {
        guarded(pipeline.waits::endAll);
        world.meter.charge(device, 0);
      }
    }
  }

  private void guarded(Consumer<Device> action) {
    try {
      action.accept(device);
    } catch (RuntimeException e) {
      pipeline.onFault(device, e);
    }
  }

  public long millisUntilDue() {
    if (world.meter.canAnyGoOn() || pipeline.rollCall.isUnderWay()) {
      return 0;
    }
    long at = Math.min(nextTimer(NEVER - 1, false), Math.min(sweep.dueAt(), jobSweep.dueAt()));
    long date = Math.min(sweep.nextDateMillis(), jobSweep.nextDateMillis());
    long millis =
        Math.min(
            at == NEVER ? NEVER : at - world.clock,
            date == NEVER ? NEVER : date - world.wallMillis);
    return Math.max(0, millis);
  }
}
