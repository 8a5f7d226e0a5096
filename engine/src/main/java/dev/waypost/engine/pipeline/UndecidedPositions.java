package dev.waypost.engine.pipeline;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.LonePositions;
import dev.waypost.engine.tick.Limits;
import org.jspecify.annotations.Nullable;

/// Finds the oldest positions that may yet raise alerts. Their zones must be kept, even if
/// retention has dropped the positions themselves.
public final class UndecidedPositions {
  /// A late visit waits no longer, and nothing else holds a compaction back for more.
  public static final long LONGEST_MILLIS = 2 * Limits.LATE_BACKLOG_MILLIS;

  private UndecidedPositions() {}

  /// When the first of them came, by the wall clock, or the greatest long if there is none.
  public static long sinceMillis(Pipeline pipeline) {
    long[] first = {Long.MAX_VALUE};
    CatalogChange.forEachDevice(
        pipeline,
        device -> first[0] = Math.min(first[0], since(device, pipeline.world.wallMillis)));
    return first[0];
  }

  private static long since(Device device, long wallMillis) {
    long since = Long.MAX_VALUE;
    long leadNow = wallMillis - device.now();
    if (LonePositions.has(device)) {
      since = device.rows.lonePositions.peek(device).wallMillis;
    } else if (device.heldPositions() > 0) {
      for (Run run : device.ledger().held.all()) {
        Fix sample = run.rows == null ? null : run.rows.sample();
        since = Math.min(since, run.firstArrivedAt + leadAt(sample, leadNow));
      }
    }
    for (Outage outage : device.activeOutages()) {
      long lead = leadAt(outage.next, leadNow);
      if (outage.awaitsDevice()) {
        since = Math.min(since, outage.next.arrivedAt + lead);
      } else if (outage.hasUnread()) {
        since = Math.min(since, Math.max(outage.firstUnreadAt, outage.next.arrivedAt) + lead);
      }
    }
    return since;
  }

  /// How far the wall clock was ahead of the operator's, which stands still through our failures,
  /// when a position came.
  private static long leadAt(@Nullable Fix fix, long ifUnknown) {
    return fix == null || fix.wallMillis == 0 ? ifUnknown : fix.wallMillis - fix.arrivedAt;
  }
}
