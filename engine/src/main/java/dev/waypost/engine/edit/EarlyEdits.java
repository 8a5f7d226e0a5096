package dev.waypost.engine.edit;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.engine.edit.Edits.Change;
import dev.waypost.engine.edit.Edits.Plan;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reclassifies a device when an edit comes among its suspects, without waiting up to four more
/// positions for the filter to rule on them. That is right for each pair that comes to the same
/// whichever suspects are believed. Its alerts are at the last suspect before the edit, as the
/// sweep's would be, and it is then settled: suspects up to that one no longer touch it.
public final class EarlyEdits {
  private final World world;
  private final Revisions revisions;
  private final Edits edits;
  private final Transitions transitions;
  private final ZoneView view = new ZoneView();

  public EarlyEdits(World world, Edits edits, Transitions transitions) {
    this.world = world;
    this.revisions = world.revisions;
    this.edits = edits;
    this.transitions = transitions;
  }

  /// Carries out what is certain of the plan for `next`, which follows the suspects in `earlier`.
  public void report(Device device, Plan plan, List<Fix> earlier, Fix next, long decidedSeq) {
    report(device, plan, earlier, next.timeMillis, next.unobservedDs, decidedSeq, 0);
  }

  /// The same for a silent device with one suspect, dating no alert after `latestMillis`.
  public void sweep(Device device, ZoneView present, long latestMillis) {
    Fix suspect = device.suspect(0, new Fix());
    Plan plan = edits.planInPlace(device, present);
    long millis = edits.clockAtEdits(device, plan, latestMillis);
    report(
        device, plan, List.of(suspect), millis, suspect.unobservedDs, suspect.seq, Alert.PRESUMED);
  }

  private void report(
      Device device,
      Plan plan,
      List<Fix> earlier,
      long latestMillis,
      int unobservedDs,
      long decidedSeq,
      int flags) {
    Plan certain =
        plan.only(
            change ->
                change.byEdit() && earlier.stream().allMatch(fix -> isIdle(device, change, fix)));
    if (!certain.changes().isEmpty() && leavePinnedAlone(device, earlier)) {
      Fix last = earlier.getLast();
      edits.reportAhead(device, certain, last, latestMillis, unobservedDs, decidedSeq, flags);
      edits.pin(device, certain, _ -> true);
      if (!isSettled(device, last)) {
        device.extras(Device.PINS).pinnedAt = last.copy();
      }
    }
  }

  /// Whether believing a suspect would do nothing to a pair, nor to what the edit does to it.
  private boolean isIdle(Device device, Change change, Fix suspect) {
    boolean sameAfterEdit =
        change.inside()
            ? edits.holds(device, change.revision(), suspect.latE7, suspect.lonE7)
            : !edits.keeps(
                device, change.revision(), suspect.latE7, suspect.lonE7, device.marginMeters());
    return sameAfterEdit && leavesAlone(device, change.zone(), suspect);
  }

  /// All pinned pairs are settled together, so those of earlier edits must lose nothing by it.
  private boolean leavePinnedAlone(Device device, List<Fix> suspects) {
    List<Integer> zones = device.has(Device.PINS) ? List.copyOf(device.pins().keySet()) : List.of();
    return suspects.stream()
        .filter(suspect -> !isSettled(device, suspect))
        .allMatch(suspect -> zones.stream().allMatch(zone -> leavesAlone(device, zone, suspect)));
  }

  private boolean leavesAlone(Device device, int zone, Fix suspect) {
    int old = edits.lastJudgedBy(device, zone);
    view.set(
        world.version,
        Math.max(device.viewUndatedVersion(), suspect.undatedVersion),
        Math.max(device.viewTimeMillis(), suspect.trusted ? suspect.timeMillis : 0));
    if (revisions.governing(zone, view) > old) {
      return false;
    }
    int latE7 = suspect.latE7;
    int lonE7 = suspect.lonE7;
    Episodes open = device.episodes();
    if (open == null || open.find(zone) == Episodes.NONE) {
      return old == NONE
          || !(edits.holds(device, old, latE7, lonE7)
              || (revisions.crossings(old) && !isForOthers(device, old)));
    }
    return edits.keeps(device, old, latE7, lonE7, device.marginMeters())
        && transitions.lingerDueMillis(open, open.find(zone)) > suspect.timeMillis;
  }

  private boolean isForOthers(Device device, int revision) {
    return revisions.namesDevices(revision) && !world.jobs.appliesTo(device, revision);
  }

  /// Whether some pair was reclassified at this suspect or a later one.
  static boolean isSettled(Device device, Fix fix) {
    Fix pinnedAt = device.pinnedAt();
    return pinnedAt != null && fix.compareTo(pinnedAt.mark()) <= 0;
  }

  /// The suspect at which a pair was settled, unless a later position has been believed since.
  static @Nullable Fix settledAt(Device device, int zone) {
    Fix pinnedAt = device.pinnedAt();
    boolean ahead = pinnedAt != null && pinnedAt.compareTo(device.believedMark()) > 0;
    return ahead && device.pins().containsKey(zone) ? pinnedAt : null;
  }

  /// The plan for a position, without the pairs that are settled beyond it.
  public static Plan withoutSettled(Device device, Fix fix, Plan plan) {
    return isSettled(device, fix) ? plan.only(c -> !device.pins().containsKey(c.zone())) : plan;
  }
}
