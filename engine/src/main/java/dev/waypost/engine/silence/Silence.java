package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.LONG_SILENCE_MILLIS;
import static dev.waypost.engine.tick.Limits.NEVER;
import static dev.waypost.engine.tick.Limits.SWEEP_GRACE_MILLIS;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.edit.EarlyEdits;
import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.judge.UnseenSilence;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.Provision;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What is presumed of a device that has nothing left to be judged and says no more: that edits
/// reach it where it stands, and that its lingers fall due.
public final class Silence {
  /// The next position of a device that reports this often is worth waiting for.
  private static final long BRISK_MILLIS = 6 * Limits.SECOND;

  private final World world;
  private final Transitions transitions;
  private final Tracker tracker;
  private final Edits edits;
  private final EarlyEdits earlyEdits;
  private final ZoneView view = new ZoneView();

  /// Most of a review's engines never need it.
  private @Nullable Rehearsal rehearsal;

  public Silence(World world, Transitions transitions, Tracker tracker) {
    this.tracker = tracker;
    this.world = world;
    this.transitions = transitions;
    this.edits = new Edits(world, transitions);
    earlyEdits = new EarlyEdits(world, edits, transitions);
  }

  private Rehearsal rehearsal() {
    if (rehearsal == null) {
      rehearsal = new Rehearsal(world);
    }
    return rehearsal;
  }

  /// Believes the suspects and tentatives of a device that has gone quiet, if that raises an alert.
  /// Returns when to try again, if it is too soon for that alert.
  long presumeSuspects(Device device, long now) {
    rehearsal().presumed(device);
    if (!rehearsal().raisedAlert()) {
      device.set(Device.QUIET, true);
    } else if (tracker.deadlineForAlert(device) > now) {
      return tracker.deadlineForAlert(device);
    } else {
      tracker.presume(device);
    }
    return NEVER;
  }

  /// Whether [#presumeSuspects] would raise an alert.
  boolean wouldPresume(Device device, long now) {
    rehearsal().presumed(device);
    return rehearsal().raisedAlert() && tracker.deadlineForAlert(device) <= now;
  }

  /// The device as its silence leaves it, for reading only, and good until the next call.
  public Device asLeft(Device device) {
    return device.has(Device.QUIET) ? rehearsal().presumed(device) : device;
  }

  /// Does what is due, and returns when more will be, by the operator's clock.
  long attend(Device device) {
    long sureAt = device.operator().clock.backlogRefusedAt + SWEEP_GRACE_MILLIS;
    if (sureAt > device.now()) {
      // The silence may be a backlog that we refuse, unless the device was live a moment ago.
      boolean behind = device.isBehindEdits();
      long soonAt = behind && !device.has(Device.BEHIND_BACKLOG) ? sweepSoon(device) : NEVER;
      return Math.min(soonAt, behind || device.has(Device.SILENT_LINGER) ? sureAt : NEVER);
    }
    long next = NEVER;
    if (device.isBehindEdits()) {
      next = awaitEdits(device);
    } else {
      device.set(Device.SWEEP_SOON, false); // Or the next edit would get no grace.
    }
    return device.has(Device.SILENT_LINGER) ? Math.min(next, linger(device)) : next;
  }

  private long awaitEdits(Device device) {
    long silence = device.now() - device.heardAt();
    if (silence >= LONG_SILENCE_MILLIS) {
      UnseenSilence.beforeSweep(world, device, edits);
      long lagMillis = lagMillis(device);
      reclassify(device, world.version, world.wallMillis - lagMillis);
      return lagMillis > 0 && device.isBehindEdits()
          ? device.now() + Math.min(lagMillis, LONG_SILENCE_MILLIS)
          : NEVER;
    }
    return Math.min(sweepSoon(device), device.heardAt() + LONG_SILENCE_MILLIS);
  }

  /// How far the clock of a live device is behind ours. It will go on timing positions before a
  /// date for so long after that has passed.
  private long lagMillis(Device device) {
    long millis = world.wallMillis - clockAt(device, world.wallMillis);
    return millis <= Limits.LATE_BACKLOG_MILLIS
            && Pace.isLive(device.pace())
            && world.has(Provision.DATES_ARE_SWEPT_BY_A_SLOW_CLOCK)
        ? millis
        : 0;
  }

  /// Reclassifies a device with [Device#SWEEP_SOON] after a short silence, or returns when it will.
  private long sweepSoon(Device device) {
    if (!device.has(Device.SWEEP_SOON)) {
      return NEVER;
    }
    if (device.now() - device.heardAt() < SWEEP_GRACE_MILLIS) {
      return device.heardAt() + SWEEP_GRACE_MILLIS;
    }
    device.set(Device.SWEEP_SOON, false);
    if (!asLeft(device).has(Device.MOVING)) {
      reclassifyIfDue(device, device.operator().gracedVersion, device.operator().gracedMillis);
    } else if (Tracker.hasOnlyJumped(device)) {
      sweepPastJump(device);
    }
    return NEVER;
  }

  /// The same for a device that is held up, if that is only by a jump which would raise an alert.
  long attendHeld(Device device) {
    if (!device.has(Device.SWEEP_SOON) || !Tracker.hasOnlyJumped(device)) {
      return NEVER;
    }
    long dueAt =
        Math.max(Tracker.deadline(device), device.waitStart(device.heardAt()) + SWEEP_GRACE_MILLIS);
    if (dueAt > device.now()) {
      return dueAt;
    }
    sweepPastJump(device);
    return NEVER;
  }

  /// Does what the edits would do whether or not the jump is true, and leaves that undecided.
  private void sweepPastJump(Device device) {
    if (isDue(device, device.operator().gracedVersion, device.operator().gracedMillis)) {
      long nowMillis = clockAt(device, world.wallMillis);
      earlyEdits.sweep(device, ahead(device, world.version, nowMillis), nowMillis);
    }
  }

  /// Only edits whose grace is over, which are those up to a version and a moment of ours, give
  /// cause to reclassify a device. But it is then judged by the newest revisions, as a position
  /// would be, so an edit that was undone meanwhile does nothing.
  void reclassifyIfDue(Device device, long version, long wallMillis) {
    if (isDue(device, version, wallMillis)) {
      reclassify(device, world.version, clockAt(device, world.wallMillis));
    }
  }

  private boolean isDue(Device device, long version, long wallMillis) {
    Operator operator = device.operator();
    boolean editedSince =
        Math.max(operator.lastUndatedVersion(), operator.lastDatedVersion()) > version
            || operator.latestEffectiveMillis > wallMillis
            || device.has(Device.JOBS);
    return !editedSince || wouldAct(device, version, clockAt(device, wallMillis));
  }

  /// What the device's clock showed at a moment of ours that is not in the future.
  private long clockAt(Device device, long wallMillis) {
    return device.has(Device.KEEPS_TIME) ? wallMillis : Math.min(wallMillis, runOn(device));
  }

  /// The time of the device's last position, and the silence since.
  private static long runOn(Device device) {
    long lastMillis =
        device.has(Device.QUIET) && device.has(Device.SUSPECTS)
            ? device.suspect(device.suspectCount() - 1, new Fix()).timeMillis
            : device.believedTimeMillis();
    return lastMillis + Math.max(0, device.now() - device.heardAt());
  }

  /// Applies the revisions up to a version and a time, where the device stands.
  void reclassify(Device device, long version, long timeMillis) {
    if (device.has(Device.QUIET)) {
      if (!wouldAct(device, version, timeMillis) && !rehearsal().raisedAlert()) {
        return;
      }
      tracker.presume(device);
    }
    edits.sweep(device, ahead(device, version, timeMillis), clockAt(device, world.wallMillis));
  }

  /// Applies the revisions up to a horizon where the device stands, as nothing older will be left
  /// to judge it by. Whatever it holds that they bear on is believed first.
  public void reclassifyAt(Device device, Survivors survivors) {
    if (device.has(Device.SUSPECTS | Device.TENTATIVE) && needsHistory(device, survivors)) {
      tracker.presume(device);
    }
    edits.sweepTo(device, survivors.horizon().view(), clockAt(device, world.wallMillis));
  }

  private boolean needsHistory(Device device, Survivors survivors) {
    Horizon horizon = survivors.horizon();
    if (!device.rows.tentatives.survive(device.index(), survivors)) {
      return true;
    }
    if (!horizon.isAfter(device.view(view))) {
      return false;
    }
    // Believed later, a suspect would meet zones that were drawn after it was taken.
    boolean waitsWithOldSuspect =
        device.has(Device.QUIET)
            && device.has(Device.SUSPECTS)
            && device.suspect(0, new Fix()).timeMillis < horizon.timeMillis();
    return waitsWithOldSuspect || !edits.planInPlace(device, horizon.view()).changes().isEmpty();
  }

  /// Whether [#reclassify] would change any pair.
  private boolean wouldAct(Device device, long version, long timeMillis) {
    return changes(device, version, timeMillis).anyMatch(edits::sweepActsOn);
  }

  /// Whether reclassifying the device now would log an alert because of this edit.
  public boolean awaits(Device device, long version) {
    return changes(device, version, world.wallMillis)
        .anyMatch(change -> isOf(change.exit(), version) || isOf(change.enter(), version));
  }

  /// The same for any edit so far.
  public boolean awaitsAny(Device device) {
    return changes(device, world.version, world.wallMillis).anyMatch(Edits.Change::byEdit);
  }

  private Stream<Edits.Change> changes(Device device, long version, long timeMillis) {
    Device left = asLeft(device);
    return edits.planInPlace(left, ahead(left, version, timeMillis)).changes().stream();
  }

  private boolean isOf(int revision, long version) {
    return revision >= 0 && world.revisions.version(revision) == version;
  }

  private ZoneView ahead(Device device, long version, long timeMillis) {
    view.set(
        Math.max(version, device.viewVersion()),
        Math.max(world.undatedBy(version), device.viewUndatedVersion()),
        Math.max(timeMillis, device.viewTimeMillis()));
    return view;
  }

  private long linger(Device device) {
    long usual = device.usualIntervalMillis();
    long overdueAt =
        device.heardAt() + (usual > 0 && usual <= BRISK_MILLIS ? usual + Limits.SECOND : 0);
    if (overdueAt > device.now() && device.nextLingerMillis() <= runOn(device)) {
      return overdueAt; // Evidence is about to come.
    }
    long nowMillis = runOn(device);
    long next = device.nextLingerMillis();
    if (next <= nowMillis) {
      if (device.has(Device.QUIET)) {
        long first = firstSilentLinger(device);
        if (first > nowMillis) {
          return first == NEVER ? NEVER : device.now() + first - nowMillis;
        }
        tracker.presume(device);
      }
      next = fireLingers(device, nowMillis);
    }
    return next == NEVER ? NEVER : device.now() + next - nowMillis;
  }

  private long firstSilentLinger(Device device) {
    Episodes open = requireNonNull(device.episodes());
    long first = NEVER;
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      if (world.revisions.lingerWhenSilent(open.revision(pair))) {
        first = Math.min(first, transitions.lingerDueMillis(open, pair));
      }
    }
    return first;
  }

  /// Returns when the next falls due by the device's clock. A pair that an edit since would close
  /// waits to be reclassified.
  private long fireLingers(Device device, long nowMillis) {
    ZoneView present = ahead(device, world.version, clockAt(device, world.wallMillis));
    long next = takeUpRevisions(device, present, nowMillis);
    Episodes episodes = device.episodesToChange();
    boolean more = false;
    for (int zone : episodes.zones()) {
      int pair = episodes.find(zone);
      int revision = episodes.revision(pair);
      long due = transitions.lingerDueMillis(episodes, pair);
      if (due == NEVER || !world.revisions.lingerWhenSilent(revision)) {
        continue;
      }
      if (due <= nowMillis && world.revisions.governing(zone, present) <= revision) {
        long lastInside = device.believedTimeMillis();
        long millis = Math.max(Math.max(due, lastInside), PairTimes.lastMillis(device, zone));
        transitions.atLastPlace(device, millis, 0, device.believedSeq(), Alert.PRESUMED);
        transitions.linger(device, episodes, pair, lastInside);
        if (millis > lastInside) {
          PairTimes.noteLinger(device, zone, millis);
        }
      } else {
        more = true;
        next = due > nowMillis ? Math.min(next, due) : next;
      }
    }
    transitions.end();
    device.set(Device.SILENT_LINGER, more);
    device.episodesChanged();
    return next;
  }

  /// Pins the pairs that stay open under a newer revision whose silent linger is due, and returns
  /// when the next such falls due.
  private long takeUpRevisions(Device device, ZoneView present, long nowMillis) {
    Edits.Plan plan =
        edits
            .planInPlace(device, present)
            .only(change -> change.stays() && change.revised())
            .only(change -> world.revisions.lingerWhenSilent(change.revision()));
    ToLongFunction<Edits.Change> due =
        change -> {
          Episodes open = requireNonNull(device.episodes());
          return transitions.lingerDueMillis(open, open.find(change.zone()), change.revision());
        };
    edits.pin(device, plan, change -> due.applyAsLong(change) <= nowMillis);
    return plan.changes().stream().mapToLong(due).filter(at -> at > nowMillis).min().orElse(NEVER);
  }
}
