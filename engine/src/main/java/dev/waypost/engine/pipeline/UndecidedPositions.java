package dev.waypost.engine.pipeline;

import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.tick.Limits;

/// Finds the oldest positions that may yet raise alerts. Their zones must be kept, even if
/// retention has dropped the positions themselves.
public final class UndecidedPositions {
  /// A late visit waits no longer, and nothing else holds a compaction back for more.
  public static final long LONGEST_MILLIS = 2 * Limits.LATE_BACKLOG_MILLIS;

  private UndecidedPositions() {}

  /// How long ago the first of them came, or 0 if there is none.
  public static long ageMillis(Pipeline pipeline) {
    long[] most = {0};
    CatalogChange.forEachDevice(
        pipeline, device -> most[0] = Math.max(most[0], device.now() - since(device)));
    return Math.min(most[0], LONGEST_MILLIS);
  }

  private static long since(Device device) {
    long since = device.now();
    if (device.heldPositions() > 0) {
      for (Run run : device.ledger().held.all()) {
        since = Math.min(since, run.firstArrivedAt);
      }
    }
    if (device.has(Device.OUTAGES)) {
      for (Outage outage : device.outages().active) {
        if (outage.deferred != null) {
          since = Math.min(since, outage.next.arrivedAt);
        } else if (outage.hasUnread()) {
          since = Math.min(since, Math.max(outage.firstUnreadAt, outage.next.arrivedAt));
        }
      }
    }
    return since;
  }
}
