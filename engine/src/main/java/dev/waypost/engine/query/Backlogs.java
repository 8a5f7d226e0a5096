package dev.waypost.engine.query;

import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// The gaps of a device from whose late positions the engine may yet log visits.
///
/// @param unread those whose backlog it has yet to look through
/// @param remembered those too, and all others that it will look through if more comes or the
///   device moves
/// @param openZones the zones whose late visit waits for the device to leave their margin
public record Backlogs(List<Gap> unread, List<Gap> remembered, Set<String> openZones) {
  public static final Backlogs NONE = new Backlogs(List.of(), List.of(), Set.of());

  /// By the device's clock, with both its ends.
  public record Gap(long fromMillis, long toMillis) {
    private static final Gap ANY = new Gap(Long.MIN_VALUE, Long.MAX_VALUE);

    static Gap of(Outage outage) {
      return new Gap(
          outage.serial == 0 ? Long.MIN_VALUE : outage.after.timeMillis(), outage.next.timeMillis);
    }

    boolean overlaps(long from, long to) {
      return fromMillis <= to && from <= toMillis;
    }
  }

  static Backlogs of(World world, Device device) {
    List<Gap> unread = new ArrayList<>();
    List<Gap> remembered = new ArrayList<>();
    Set<String> openZones = new HashSet<>();
    for (Outage outage : device.activeOutages()) {
      Gap gap = Gap.of(outage);
      remembered.add(gap);
      if (outage.hasUnread() || outage.isAsking()) {
        unread.add(gap);
      }
      outage.openEnds.stream()
          .filter(end -> end.zone() >= 0)
          .forEach(end -> openZones.add(world.revisions.id(end.zone())));
    }
    if (device.has(Device.OUTAGES)) {
      device.outages().idle().map(Gap::of).forEach(remembered::add);
    }
    if (device.has(Device.BUSY) && device.ledger().mayBeLate) {
      remembered.add(Gap.ANY); // Its held positions have no gap yet.
    }
    return new Backlogs(unread, remembered, openZones);
  }

  public boolean isUnreadAt(long millis) {
    return unread.stream().anyMatch(gap -> gap.overlaps(millis, millis));
  }

  public boolean remembersAnyOf(long fromMillis, long toMillis) {
    return remembered.stream().anyMatch(gap -> gap.overlaps(fromMillis, toMillis));
  }
}
