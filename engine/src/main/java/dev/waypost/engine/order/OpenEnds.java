package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.judge.Outskirts;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// The visits that a late backlog leaves open, in zones that the device itself has not entered.
/// Each is to be ended, unless the device is still within that zone's exit margin. It may yet go
/// back in, which would make one stay of both. So such a visit waits until the device has left too.
/// If it enters instead, its own episode stands for the stay.
final class OpenEnds {
  /// For so long after a gap, the noise of its backlog would still have widened the margin.
  private static final long NOISE_MILLIS = 5 * Limits.MINUTE;

  private final World world;
  private final Device twin;
  private final Transitions twinTransitions;
  private final Outskirts outskirts;

  /// @param twin the one that judges backlogs, with `twinTransitions`
  OpenEnds(World world, Device twin, Transitions twinTransitions) {
    this.world = world;
    this.twin = twin;
    this.twinTransitions = twinTransitions;
    outskirts = new Outskirts(world);
  }

  /// Takes those in some zones from the twin, which has judged an outage's backlog, and notes them.
  void setAside(Device device, Outage outage, IntPredicate zones) {
    boolean isAny = world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE);
    int[] revisions = isAny ? open(_ -> true) : inMargin();
    if (revisions.length == 0
        || outage.hasWaitedOut
        || !world.has(Provision.LATE_VISITS_END_WHEN_THE_DEVICE_HAS_LEFT)) {
      return;
    }
    Episodes open = twin.episodesToChange();
    for (int revision : revisions) {
      int zone = world.revisions.zone(revision);
      var end =
          new Outage.OpenEnd(
              zone, twinTransitions.isLeaving(twin, zone), isAny ? twin.marginMeters() : 0);
      if (zones.test(zone)
          && goesOn(device, outage, end)
          && !Harvest.hasVisitedSince(world, device, outage, zone)) {
        outage.openEnds.add(end);
        open.removeInMargin(revision);
        open.close(open.find(zone));
      }
    }
    twin.episodesChanged();
  }

  /// Whether the twin's last position is inside a zone that the device knows nothing of. Only one
  /// that followed can show that visit's end.
  boolean lacksAnEnd(Device device, Outage outage) {
    return world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)
        && Arrays.stream(open(revision -> !hasLeft(revision)))
            .anyMatch(revision -> isUnknown(device, outage, world.revisions.zone(revision)));
  }

  /// Ends the twin's visits whose shapes it has left, unless the device itself has entered since or
  /// may be entering. It knew nothing of them, so it will log no exit. A visit whose enter is only
  /// presumed is left alone, since no position would show either of its ends.
  void endTheRest(Device device, Outage outage, IntPredicate isShown) {
    int[] revisions =
        world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE) ? open(this::hasLeft) : inMargin();
    if (revisions.length == 0) {
      return;
    }
    if (Borderline.mayEnterBy(device, twin.believedMark())) {
      outage.defer(twin.believedMark());
      return;
    }
    Episodes open = twin.episodesToChange();
    for (int revision : revisions) {
      int zone = world.revisions.zone(revision);
      if (isShown.test(zone) && !isSetAside(outage, zone) && isUnknown(device, outage, zone)) {
        twinTransitions.atLastPlace(twin, twin.believedTimeMillis(), 0, twin.believedSeq(), 0);
        open.removeInMargin(revision);
        twinTransitions.exit(twin, open, open.find(zone), revision, 0);
      }
    }
    twinTransitions.end();
    twin.episodesChanged();
  }

  /// The twin may since have been presumed to enter that zone again, at the very same position.
  private boolean isSetAside(Outage outage, int zone) {
    return world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)
        && outage.openEnds.stream().anyMatch(end -> end.zone() == zone);
  }

  /// After a stop the twin's average lags behind its positions, and can still be inside.
  private boolean hasLeft(int revision) {
    return Borderline.isInMargin(requireNonNull(twin.episodes()), revision)
        || outskirts.isOutside(twin, revision);
  }

  private int[] inMargin() {
    Episodes open = twin.has(Device.IN_MARGIN) ? twin.episodes() : null;
    return open == null
        ? new int[0]
        : Arrays.stream(open.inMargin(), 0, open.inMarginCount()).sorted().toArray();
  }

  /// The revisions of some of the twin's open visits, in order.
  private int[] open(IntPredicate wanted) {
    Episodes open = twin.episodes();
    return open == null
        ? new int[0]
        : IntStream.iterate(open.next(Episodes.NONE), pair -> pair != Episodes.NONE, open::next)
            .map(open::revision)
            .filter(wanted)
            .sorted()
            .toArray();
  }

  private boolean isUnknown(Device device, Outage outage, int zone) {
    return !isIn(device, zone) && !Harvest.hasVisitedSince(world, device, outage, zone);
  }

  private static boolean isIn(Device device, int zone) {
    Episodes own = device.episodes();
    return own != null && own.find(zone) != Episodes.NONE;
  }

  /// Whether any of an outage's has no more to wait for.
  boolean isAnyOver(Device device, Outage outage) {
    for (Outage.OpenEnd end : outage.openEnds) {
      if (outage.hasWaitedOut || end.zone() < 0 || !goesOn(device, outage, end)) {
        return true;
      }
    }
    return false;
  }

  private boolean goesOn(Device device, Outage outage, Outage.OpenEnd end) {
    boolean isNoisy = device.believedTimeMillis() - outage.next.timeMillis < NOISE_MILLIS;
    return !isIn(device, end.zone())
        && (!device.has(Device.PLACED)
            || outage.next.compareTo(device.believedMark()) > 0
            || outskirts.keepStay(
                device, end.zone(), end.droveOut(), isNoisy ? end.marginMeters() : 0));
  }

  /// Ends an outage's wait for them for good, if the time for that has come.
  void endWaitBy(Outage outage, long now) {
    outage.hasWaitedOut |=
        now >= outage.openUntil() && world.has(Provision.LATE_VISITS_END_WHEN_THE_DEVICE_HAS_LEFT);
  }
}
