package dev.waypost.legacy.frozen.pipeline;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.legacy.frozen.clock.Counters;
import dev.waypost.legacy.frozen.clock.Timeline;
import dev.waypost.legacy.frozen.episode.Transitions;
import dev.waypost.legacy.frozen.judge.Judge;
import dev.waypost.legacy.frozen.judge.Tracker;
import dev.waypost.legacy.frozen.order.LateVisits;
import dev.waypost.legacy.frozen.order.Sequencer;
import dev.waypost.legacy.frozen.silence.Silence;
import dev.waypost.legacy.frozen.silence.Sweep;
import dev.waypost.legacy.frozen.silence.Waits;
import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.DeviceTable;
import dev.waypost.legacy.frozen.state.Digest;
import dev.waypost.legacy.frozen.state.Gaps;
import dev.waypost.legacy.frozen.state.Retired;
import dev.waypost.legacy.frozen.state.Timers;
import dev.waypost.legacy.frozen.state.World;
import dev.waypost.legacy.frozen.storage.Spill;
import dev.waypost.legacy.frozen.tick.Counter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/// The state of one engine and its stages, wired together. A position goes from [Arrivals] through
/// [Counters], [Sequencer], [Timeline], [Tracker] and [Judge] to [Transitions]. Time goes from
/// [Schedule] to [Waits] and the [Sweep].
public final class Pipeline {
  /// What a fault counts for the `Meter`: its stack is written to a log.
  private static final int FAULT_WORK = 10_000;

  public final World world;
  public final DeviceTable table;
  public final Timers timers;
  public final Digest digest = new Digest();
  final Transitions transitions;
  final LateVisits lateVisits;
  final Judge judge;
  public final Tracker tracker;
  final Counters counters;
  public final Silence silence;
  public final Waits waits;
  public final Sweep sweep;
  public final List<RuntimeException> faults = new ArrayList<>();

  public Pipeline(ZoneCatalog catalog, Spill spill) {
    world = new World(catalog, spill);
    table = new DeviceTable(world);
    timers = new Timers(world);
    transitions = new Transitions(world);
    lateVisits = new LateVisits(world, transitions);
    judge = new Judge(world, transitions);
    tracker = new Tracker(world, judge);
    Timeline timeline = new Timeline(world, tracker, lateVisits);
    Sequencer sequencer = new Sequencer(world, timeline, lateVisits);
    counters = new Counters(world, sequencer);
    silence = new Silence(world, transitions, tracker);
    waits = new Waits(world, timers, counters, sequencer, timeline, lateVisits, silence);
    sweep = new Sweep(world, silence, waits);
  }

  /// Deals with a device whose judging broke an invariant. Every replica would fail on it in the
  /// same way, and again at each restart, so one device must not stop the shard.
  ///
  /// It keeps its place in its sequence and its open episodes, and forgets its track. Its next
  /// believed position is located afresh, which closes and opens what it must. Its held positions
  /// stay too. If it fails twice with none of them taken, they wait no longer, and only if that
  /// fails as well can they not be read.
  void onFault(Device device, RuntimeException cause) {
    if (cause instanceof UncheckedIOException) {
      throw cause; // This node's files failed, and another replica would judge the position.
    }
    transitions.end();
    world.count(Counter.FAULTS);
    if (world.isV1()) {
      setAsideV1(device, cause);
      return;
    }
    if (device.has(Device.GAPS) && isStuck(device)) {
      world.count(Counter.HELD, -device.gaps().held.size());
      device.drop(Device.GAPS);
    }
    device.unplace();
    device.drop(Device.EXTRAS & ~(Device.GAPS | Retired.SEQUENCE_EXTRAS));
    device.dropSuspects();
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

  private boolean isStuck(Device device) {
    Gaps gaps = device.gaps();
    if (world.isBeforeV3()) {
      return gaps.failsAgainAt(device.seq());
    }
    long progress = Digest.mix(Digest.mix(device.seq(), gaps.held.size()), gaps.count());
    if (!gaps.failsAgainAt(progress)) {
      return false;
    }
    boolean waited = gaps.count() > 0;
    gaps.giveUpAll();
    return !waited;
  }

  private void setAsideV1(Device device, RuntimeException cause) {
    if (device.has(Device.GAPS)) {
      world.count(Counter.HELD, -device.gaps().held.size());
    }
    device.drop(Device.EXTRAS);
    device.dropSuspects();
    device.set(Device.SET_ASIDE, true);
    waits.countWaiting(device);
    world.count(Counter.DEVICES_SET_ASIDE);
    faults.add(
        new IllegalStateException(
            "device %s of operator %s is set aside: its positions are saved but not judged"
                .formatted(device.name(), device.operator().name),
            cause));
  }
}
