package dev.waypost.engine.mend;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.LoneDevice;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.Mending.Stay;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.List;

/// A copy of a device that takes some steps from the outset of its [Retrace]. It has no clock.
final class Twin {
  /// A silence by our clock may be this much longer than by the device's.
  private static final long JITTER_MILLIS = Limits.SECOND / 2;

  private static final int MOST_ALERTS = 8_192;

  final Device device;
  private final World world;
  private final World aside;
  private final Transitions transitions;
  private final Timeline timeline;
  private final Edits edits;
  private final ZoneView view = new ZoneView();

  /// Its alerts, unless it has raised more since.
  private List<Alert> decoded = List.of();

  Twin(World world) {
    this.world = world;
    aside = world.aside();
    device = new Device(aside).moveTo(0);
    transitions = new Transitions(aside);
    edits = new Edits(aside, transitions);
    timeline =
        new Timeline(aside, new Tracker(aside, new Judge(aside, transitions)), (_, _, _) -> {});
  }

  /// @param outset see [Retrace#outset]
  void start(Device original, byte[] outset) {
    decoded = List.of();
    aside.rows.clear(0);
    aside.alerts.clear();
    device.create(original.key(), 0, original.operator());
    LoneDevice.readWithoutExtras(device, StateReader.of(outset));
    device.set(Device.JOBS, original.has(Device.JOBS));
  }

  /// Returns whether it can take another.
  boolean take(Device original, Retrace.Step step) {
    int alerts = aside.alerts.alerts();
    aside.version = step.version();
    timeline.retake(device, step.fix().copy());
    world.meter.chargeHeld(original);
    world.meter.chargeWork(original, (long) aside.alerts.alerts() - alerts);
    return Retraces.isPlain(device) && aside.alerts.alerts() <= MOST_ALERTS;
  }

  /// Whether our clock might have decided something in a silence that lasted until a time and a
  /// catalog version.
  boolean mayPresumeBy(long millis, long version) {
    if (world.has(Provision.MENDING_MEETS_ITS_OWN_JOB_ZONES)) {
      aside.version = version;
    }
    long silence = millis - device.timeMillis() + JITTER_MILLIS;
    view.set(version, version, Math.max(millis, device.viewTimeMillis()));
    return (device.has(Device.SUSPECTS | Device.TENTATIVE)
            && silence >= Limits.QUIET_INTERVALS * Tracker.usualMillis(device))
        || (device.has(Device.SILENT_LINGER) && device.nextLingerMillis() <= millis)
        || (silence >= Limits.SWEEP_GRACE_MILLIS
            && !edits.planInPlace(device, view).changes().isEmpty());
  }

  /// Whether it has had an enter at a mark, or before, besides the `known` alerts.
  boolean hasEnteredBy(Mark mark, List<Alert> known) {
    for (Alert alert : alerts()) {
      if (alert.type() == Alert.Type.ENTER
          && Mark.compare(alert.epoch(), alert.seq(), mark.epoch(), mark.seq()) <= 0
          && !known.contains(alert)) {
        return true;
      }
    }
    return false;
  }

  List<Alert> alerts() {
    if (decoded.size() != aside.alerts.alerts()) {
      decoded = aside.alerts.cursor().drain();
    }
    return decoded;
  }

  /// One of its open episodes.
  Stay stay(Episodes open, int pair) {
    int totalDs = device.believedUnobservedDs();
    return new Stay(
        world.revisions.id(open.revision(pair)),
        world.revisions.number(open.revision(pair)),
        transitions.episode(device, open, pair),
        open.enteredAtMillis(pair),
        Position.ABSENT,
        device.believedTimeMillis(),
        Unobserved.since(open, pair, totalDs, Unobserved.restOf(device, totalDs)),
        0);
  }
}
