package dev.waypost.engine.mend;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.order.SmallGaps;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.sequence.Retrace.Step;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Handles;
import dev.waypost.engine.state.LoneDevice;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Standing;
import dev.waypost.engine.state.World;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.CloseCall;
import dev.waypost.model.Mending;
import dev.waypost.model.Mending.Stay;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Has a device go on as if a straggler had come in time. Otherwise its filter would remember the
/// gap for hundreds of positions, all of which a review would have to judge again.
///
/// Two twins take the steps of its [Retrace]. One goes without the straggler and must end as the
/// device is, which shows that nothing else has befallen it. The device then takes over the state
/// of the other, if that is in the same zones. No alert comes of it, and the visits that differ are
/// reported as a [Mending]. If the two differ, it is tried again after each position. Meanwhile,
/// and if that fails, the straggler is a late position like any other.
public final class Mender {
  private final World world;

  // Most of a review's engines never need them.
  private @Nullable Twin logged;
  private @Nullable Twin timely;

  /// Whether that one has a tentative enter at the straggler, or before.
  private boolean mayHaveEntered;

  private final SmallGaps smallGaps;

  public Mender(World world, SmallGaps smallGaps) {
    this.smallGaps = smallGaps;
    this.world = world;
  }

  private Twin logged() {
    if (logged == null) {
      logged = new Twin(world);
    }
    return logged;
  }

  private Twin timely() {
    if (timely == null) {
      timely = new Twin(world);
    }
    return timely;
  }

  /// Looks at a position that has just come, which goes on to the order stage in any case. Returns
  /// whether it has been mended, and can begin no late visit.
  public boolean offer(Device device, Fix fix) {
    if (fix.seq >= device.seq()
        || !device.has(Device.WATCHED | Device.OUTAGES)
        || fix.byTime
        || !fix.ownTime
        || !Sequencer.isOfEpoch(device, fix)
        || Tracker.isUnusable(device, fix)) {
      return false;
    }
    SmallGaps.Since since = smallGaps.onlyGapFor(device, fix);
    if (since != null && mendAtOnce(device, since, fix)) {
      return true;
    }
    smallGaps.openFor(device, fix);
    Retrace retrace = Retraces.of(device);
    if (retrace == null || retrace.isSpent()) {
      return false;
    }
    List<Step> steps = retrace.steps();
    int index = countBefore(fix, steps);
    if (index == steps.size() || !precedes(fix.mark(), steps.get(index).fix().mark())) {
      return false;
    }
    timely().start(device, retrace.outset);
    if (!precedes(
        index == 0 ? timely().device.lastMark() : steps.get(index - 1).fix().mark(), fix.mark())) {
      return false;
    }
    if (retrace.straggler == null) {
      boolean unrevised = isUnrevised(device);
      Fix straggler = inTime(fix, steps.get(index).fix());
      return mend(device, retrace, steps, straggler) && unrevised && beginsNoVisit(straggler);
    }
    if (retrace.straggler.seq != fix.seq) {
      retrace.spend();
    }
    return false;
  }

  /// Mends a straggler from its device's notes, if nothing is then left to do for it. Otherwise it
  /// changes nothing.
  private boolean mendAtOnce(Device device, SmallGaps.Since since, Fix fix) {
    Fix next = since.steps().getFirst().fix();
    timely().start(device, since.outset());
    Fix straggler = inTime(fix, next);
    boolean mends =
        fix.seq == timely().device.seq() + 1
            && fix.seq == next.seq - 1
            && precedes(timely().device.lastMark(), fix.mark())
            && precedes(fix.mark(), next.mark())
            && isUnrevised(device)
            && runBoth(device, since.outset(), since.steps(), straggler) != null
            && canTakeOver(device)
            && beginsNoVisit(straggler);
    if (mends) {
      world.late.addMended(takeOver(device, straggler, false));
    }
    return mends;
  }

  /// For a [#timely()] twin that has just been started.
  private boolean isUnrevised(Device device) {
    return !timely().device.isBehindEdits() && !device.has(Device.JOBS);
  }

  private boolean beginsNoVisit(Fix straggler) {
    List<Alert> known =
        world.has(Provision.ONLY_NEW_ENTERS_ARE_LATE_VISITS) ? logged().alerts() : List.of();
    return !mayHaveEntered
        && !timely().hasEnteredBy(straggler.mark(), known)
        && straggler.compareTo(timely().device.believedMark()) < 0;
  }

  /// Tries again with a straggler whose twin had not come to agree with the device.
  public void afterPosition(Device device) {
    Retrace retrace = Retraces.withStraggler(device);
    if (retrace != null) {
      timely().start(device, retrace.outset);
      mend(device, retrace, retrace.steps(), requireNonNull(retrace.straggler));
    }
  }

  /// Gives a device's retrace the handles of the catalog's next generation. It is given up if that
  /// lacks what it was judged by.
  public void renumber(Device device, Survivors survivors) {
    Retrace retrace = Retraces.of(device);
    if (retrace == null) {
      return;
    }
    logged().start(device, retrace.outset);
    Device outset = logged().device;
    if (survivors.horizon().isAfter(outset.view(new ZoneView()))
        || !Handles.survive(outset, survivors)) {
      device.outages().retrace = null;
    } else {
      Handles.renumber(outset, survivors);
      retrace.outset = LoneDevice.withoutExtras(outset);
    }
  }

  private static int countBefore(Fix straggler, List<Step> steps) {
    int count = 0;
    while (count < steps.size() && steps.get(count).fix().seq < straggler.seq) {
      count++;
    }
    return count;
  }

  private static boolean precedes(Mark before, Mark after) {
    return before.seq() < after.seq() && before.timeMillis() < after.timeMillis();
  }

  /// A straggler as it would have been taken in sequence.
  private static Fix inTime(Fix straggler, Fix next) {
    Fix fix = next.copy();
    fix.seq = straggler.seq;
    fix.timeMillis = straggler.timeMillis;
    fix.latE7 = straggler.latE7;
    fix.lonE7 = straggler.lonE7;
    fix.accuracyDm = straggler.accuracyDm;
    fix.speedDmps = straggler.speedDmps;
    fix.undatedVersion = Math.min(straggler.undatedVersion, next.undatedVersion);
    return fix;
  }

  /// The [#timely()] twin must have been started. Returns whether the device took over its state.
  private boolean mend(Device device, Retrace retrace, List<Step> steps, Fix straggler) {
    List<Step> filled = runBoth(device, retrace.outset, steps, straggler);
    if (filled == null) {
      retrace.spend();
    } else if (!canTakeOver(device)) {
      retrace.straggler = straggler;
    } else {
      Mending mending = takeOver(device, straggler, retrace.straggler != null);
      world.late.addMended(mending);
      retrace.straggler = null;
      retrace.setSteps(filled);
      if (mending.changesVisits()) {
        retrace.spend(); // Its steps no longer give the alerts that were logged().
      }
      return true;
    }
    return false;
  }

  /// Has both twins take their steps. Returns those of the [#timely()] one, or null if either
  /// fails.
  private @Nullable List<Step> runBoth(
      Device device, byte[] outset, List<Step> steps, Fix straggler) {
    world.meter.chargeWork(device, device.episodeCount() / Retraces.EPISODES_PER_WORK);
    int index = countBefore(straggler, steps);
    long version = index == 0 ? timely().device.viewVersion() : steps.get(index - 1).version();
    List<Step> filled = new ArrayList<>(steps);
    filled.add(index, new Step(straggler, Math.max(version, straggler.undatedVersion)));
    return isRetraced(device, outset, steps) && runInTime(device, filled, straggler.mark())
        ? filled
        : null;
  }

  private boolean isRetraced(Device device, byte[] outset, List<Step> steps) {
    logged().start(device, outset);
    for (Step step : steps) {
      if (!logged().take(device, step)) {
        return false;
      }
    }
    return Retraces.isPlain(device) && Standing.isSame(device, logged().device);
  }

  private boolean runInTime(Device device, List<Step> steps, Mark straggler) {
    mayHaveEntered = Borderline.mayEnterBy(timely().device, straggler);
    for (Step step : steps) {
      if (timely().mayPresumeBy(step.fix().timeMillis, step.version())
          || !timely().take(device, step)) {
        return false;
      }
      mayHaveEntered &= !world.has(Provision.ONLY_NEW_ENTERS_ARE_LATE_VISITS);
      mayHaveEntered |= Borderline.mayEnterBy(timely().device, straggler);
    }
    long silence = Math.max(0, device.now() - device.heardAt());
    return !timely().mayPresumeBy(device.timeMillis() + silence, world.version);
  }

  /// Whether the alerts that are to come would follow on from those that were logged.
  private boolean canTakeOver(Device device) {
    Device twin = timely().device;
    if (!Standing.isAsFar(device, twin) || twin.episodeCount() != device.episodeCount()) {
      return false;
    }
    if (!Standing.hasNoOtherTentatives(twin, device)) {
      for (Alert alert : logged().alerts()) {
        if (Borderline.mayAlertBy(twin, new Mark(alert.epoch(), alert.seq(), alert.timeMillis()))) {
          return false;
        }
      }
    }
    Episodes own = device.episodes();
    return own == null || own.size() == 0 || goOnAlike(own, requireNonNull(twin.episodes()));
  }

  /// A stay keeps its logged start, which times its linger. What comes of that must show as a
  /// [CloseCall].
  private boolean goOnAlike(Episodes own, Episodes others) {
    for (int pair = own.next(Episodes.NONE); pair != Episodes.NONE; pair = own.next(pair)) {
      int other = others.find(own.zone(pair));
      if (other == Episodes.NONE
          || others.revision(other) != own.revision(pair)
          || others.lingered(other) != own.lingered(pair)) {
        return false;
      }
      long shift = Math.abs(others.enteredAtMillis(other) - own.enteredAtMillis(pair));
      if (shift > 0
          && !own.lingered(pair)
          && world.revisions.lingerMillis(own.revision(pair)) >= 0
          && (shift > CloseCall.REACH_MILLIS
              || world.revisions.lingerWhenSilent(own.revision(pair)))) {
        return false;
      }
    }
    return true;
  }

  private Mending takeOver(Device device, Fix straggler, boolean wasReported) {
    List<Stay> theirs = ended(logged());
    List<Stay> ours = ended(timely());
    if (device.episodeCount() > 0) {
      keepLoggedStarts(device, wasReported, theirs, ours);
    }
    Standing.takeOver(device, timely().device);
    if (!theirs.isEmpty() || !ours.isEmpty()) {
      keepZonesThatDiffer(theirs, ours);
    }
    return new Mending(
        device.key(), straggler.timeMillis, device.timeMillis(), wasReported, theirs, ours);
  }

  private static void keepZonesThatDiffer(List<Stay> theirs, List<Stay> ours) {
    Set<String> zones = new HashSet<>();
    addZonesOfOthers(theirs, ours, zones);
    addZonesOfOthers(ours, theirs, zones);
    theirs.removeIf(stay -> !zones.contains(stay.zone()));
    ours.removeIf(stay -> !zones.contains(stay.zone()));
  }

  private static void addZonesOfOthers(List<Stay> stays, List<Stay> known, Set<String> zones) {
    Set<Stay> same = new HashSet<>(known);
    for (Stay stay : stays) {
      if (!same.contains(stay)) {
        zones.add(stay.zone());
      }
    }
  }

  private static List<Stay> ended(Twin twin) {
    List<Stay> stays = new ArrayList<>();
    for (Alert alert : twin.alerts()) {
      if (alert.type() == Alert.Type.EXIT) {
        stays.add(Stay.endedBy(alert));
      }
    }
    return stays;
  }

  /// Gives the twin's episodes the starts that their enters were logged with, which their exits
  /// must have too. Those that had others are added to both lists. If a review may have counted the
  /// straggler already, they all keep their unobserved time as well.
  private void keepLoggedStarts(
      Device device, boolean wasReported, List<Stay> theirs, List<Stay> ours) {
    Episodes own = requireNonNull(device.episodes());
    Episodes others = timely().device.episodesToChange();
    int seenDs = device.unobservedDs() - timely().device.unobservedDs();
    for (int pair = own.next(Episodes.NONE); pair != Episodes.NONE; pair = own.next(pair)) {
      int other = others.find(own.zone(pair));
      if (wasReported
          || others.openingSeq(other) != own.openingSeq(pair)
          || others.openingNumber(other) != own.openingNumber(pair)
          || others.enteredAtMillis(other) != own.enteredAtMillis(pair)) {
        ours.add(timely().stay(others, other));
        theirs.add(timely().stay(others, others.reopenAs(other, own, pair, -seenDs)));
      }
    }
  }
}
