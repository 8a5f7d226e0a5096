package dev.waypost.engine.pipeline;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.mend.Mender;
import dev.waypost.engine.order.Inquiries;
import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.order.Ledgers;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.silence.JobSweep;
import dev.waypost.engine.silence.RollCall;
import dev.waypost.engine.silence.Silence;
import dev.waypost.engine.silence.Sweep;
import dev.waypost.engine.silence.Vigil;
import dev.waypost.engine.silence.Waits;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.Guess;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/// The state of one engine and its stages, wired together. A position goes from [Arrivals] through
/// [Sequencer], [Timeline], [Tracker] and [Judge] to [Transitions]. Time goes from [Schedule] to
/// [Waits] and the [Sweep].
public final class Pipeline {
  /// What a fault counts for the `Meter`: its stack is written to a log.
  private static final int FAULT_WORK = 10_000;

  public final World world;
  public final DeviceTable table;
  public final Timers timers;
  public final Digest digest = new Digest();

  /// Only a `Rerun` sets this, for a recording, whose device seems to keep that run's time. Its
  /// positions meet even the undated edits that were made after their times, and that clock vouches
  /// for none that is unusable.
  public boolean playsRecording;

  final Transitions transitions;
  final LateVisits lateVisits;
  final Judge judge;
  public final Tracker tracker;
  public final Sequencer sequencer;
  final Inquiries inquiries;
  final Mender mender;
  public final Silence silence;
  final Vigil vigil;
  public final RollCall rollCall;
  public final Waits waits;
  public final Sweep sweep;
  public final JobSweep jobSweep;
  public final List<RuntimeException> faults = new ArrayList<>();

  public Pipeline(ZoneCatalog catalog, Spill spill) {
    world = new World(catalog, spill);
    table = new DeviceTable(world);
    timers = new Timers(world);
    transitions = new Transitions(world);
    lateVisits = new LateVisits(world, transitions, timers);
    judge = new Judge(world, transitions);
    tracker = new Tracker(world, judge, lateVisits::logWhatASuspectLeft);
    Timeline timeline = new Timeline(world, tracker, lateVisits);
    sequencer = new Sequencer(world, timeline, lateVisits);
    inquiries = new Inquiries(world);

    mender = new Mender(world, lateVisits.smallGaps);
    silence = new Silence(world, transitions, tracker);
    vigil = new Vigil(world, timers);
    rollCall = new RollCall(world, table, timers);
    waits = new Waits(world, timers, sequencer, timeline, lateVisits, silence, vigil);
    sweep = new Sweep(world, silence, waits);
    jobSweep = new JobSweep(world, table, sweep);
    table.onAdded(jobSweep::admit);
  }

  /// Deals with a device whose judging broke an invariant. Every replica would fail on it in the
  /// same way, and again at each restart, so one device must not stop the shard.
  ///
  /// It keeps its place in its sequence and its open episodes, and forgets its track. Its next
  /// believed position is located afresh, which closes and opens what it must. Its held positions
  /// stay too. If it keeps failing with none of them taken, they cannot be read. All that it may
  /// have skipped is named and reviewed.
  ///
  /// A failure of this node's files is thrown on, since another replica would judge the position.
  void onFault(Device device, RuntimeException cause) {
    onFault(device, cause, Position.ABSENT);
  }

  /// The same while a position was being taken, which was sent with this time or with none.
  void onFault(Device device, RuntimeException cause, long sentMillis) {
    if (cause instanceof UncheckedIOException) {
      throw cause;
    }
    transitions.end();
    nameSkipped(device, sentMillis);
    world.count(Counter.FAULTS);

    sequencer.recover(device);
    world.rows.notes.drop(device);
    device.unplace();
    device.drop(Device.EXTRAS & ~(Device.LEDGER | Device.FORMER_TIMES));
    device.set(Device.WATCHED, false);
    device.dropSuspects();
    Sequencer.tidy(device);
    waits.countWaiting(device);
    if (device.has(Device.GAPS)) {
      world.meter.putOff(device);
    }
    world.meter.charge(device, FAULT_WORK);
    faults.add(
        new IllegalStateException(
            "judging device %s of operator %s failed, so it starts afresh at its next position"
                .formatted(device.name(), device.operator().name),
            cause));
  }

  /// The stretch runs from the last position that was believed to the last that has come.
  private void nameSkipped(Device device, long sentMillis) {
    var times = new LongSummaryStatistics();
    if (device.has(Device.PLACED)) {
      times.accept(device.believedTimeMillis());
    }
    if (device.has(Device.STARTED)) {
      times.accept(device.timeMillis());
    }
    if (device.has(Device.BUSY | Device.GAPS)) {
      Ledgers.open(device).heldTimes().forEach(times);
    }
    if (sentMillis != Position.ABSENT || times.getCount() == 0) {
      times.accept(sentMillis == Position.ABSENT ? world.wallMillis : sentMillis);
    }
    world.guesses.name(device, times.getMin(), times.getMax(), Guess.Cause.FAILED);
    world.late.addSkipped(device, times.getMin(), times.getMax());
  }

  /// Takes up a device whose state has been filled in from elsewhere: its timer, and its part in
  /// all that is counted.
  public void adopt(Device device) {
    takeUp(device);
    waits.countWaiting(device);
  }

  /// The same for one from a snapshot. Its flag may be older than the rest of its state, and stays
  /// so, as on the replicas that did not load it.
  public void adoptSaved(Device device) {
    if (!world.has(Provision.THE_LOG_ALONE_DECIDES)) {
      adopt(device);
      return;
    }
    boolean waiting = device.has(Device.WAITING);
    takeUp(device);
    waits.setWaiting(device, waiting);
  }

  private void takeUp(Device device) {
    if (device.wakeAt() == Meter.OVERDUE) {
      device.operator().arrears.overdue.set(device.index());
    } else if (device.wakeAt() != Limits.NEVER) {
      timers.add(device.wakeAt(), device.index());
    }
    device.operator().tally.countDevice(device, 1);
    device.operator().tally.openPairs += device.episodeCount();
    world.meter.charge(device, 0);
    world.rows.episodes.settle(device.index());
    if (device.has(Device.EXTRAS)) {
      device.notePast();
    }
    inquiries.adopt(device);
    world.zonesLeft.list(device);
    device.set(Device.WAITING, false);
    world.count(Counter.DEVICES);
    world.count(Counter.HELD, device.waitingPositions());
  }
}
