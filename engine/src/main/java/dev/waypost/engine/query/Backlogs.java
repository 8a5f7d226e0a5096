package dev.waypost.engine.query;

import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// The gaps of a device from whose late positions the engine may yet log visits.
///
/// @param unread those whose backlog it has yet to look through
/// @param unfinished those too, and the ones that it will look through again if more comes or the
///   device moves. Rules before version 7 give none, since no dossier could note them
/// @param openZones the zones whose late visit waits for the device to leave their margin
public record Backlogs(List<Gap> unread, List<Gap> unfinished, Set<String> openZones) {
  public static final Backlogs NONE = new Backlogs(List.of(), List.of(), Set.of());

  /// By the device's clock, with both its ends.
  public record Gap(long fromMillis, long toMillis) {
    private static final Gap ANY = new Gap(Long.MIN_VALUE, Long.MAX_VALUE);

    boolean holds(long millis) {
      return fromMillis <= millis && millis <= toMillis;
    }
  }

  static Backlogs of(World world, Device device) {
    List<Gap> unread = new ArrayList<>();
    List<Gap> unfinished = new ArrayList<>();
    Set<String> openZones = new HashSet<>();
    for (Outage outage : device.activeOutages()) {
      long fromMillis = outage.serial == 0 ? Long.MIN_VALUE : outage.after.timeMillis();
      var gap = new Gap(fromMillis, outage.next.timeMillis);
      unfinished.add(gap);
      if (outage.hasUnread() || outage.isAsking()) {
        unread.add(gap);
      }
      outage.openEnds.stream()
          .filter(end -> end.zone() >= 0)
          .forEach(end -> openZones.add(world.revisions.id(end.zone())));
    }
    if (device.has(Device.BUSY) && device.ledger().mayBeLate) {
      unfinished.add(Gap.ANY); // Its held positions have no gap yet.
    }
    boolean isNoted = world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE);
    return new Backlogs(unread, isNoted ? unfinished : List.of(), openZones);
  }

  public boolean isUnreadAt(long millis) {
    return unread.stream().anyMatch(gap -> gap.holds(millis));
  }

  public boolean isUnfinishedAt(long millis) {
    return unfinished.stream().anyMatch(gap -> gap.holds(millis));
  }
}
