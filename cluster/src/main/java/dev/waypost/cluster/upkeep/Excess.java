package dev.waypost.cluster.upkeep;

import static dev.waypost.store.SegmentId.Kind.ALERTS;
import static dev.waypost.store.SegmentId.Kind.POSITIONS;

import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The history that does not fit in a limit on size: that of each kind through a stamp, or 0 for
/// none. Visits are billed from the alerts, so positions get only the room that those leave.
public record Excess(long alertsThroughStamp, long positionsThroughStamp) {
  static final Excess NONE = new Excess(0, 0);

  /// Of all of a node's replicas together. Spools have a limit of their own.
  static Excess of(List<ShardHistory> histories, long limitBytes) {
    NavigableMap<Long, Long> alerts = bytesByStamp(histories, ALERTS);
    long alertBytes = alerts.values().stream().mapToLong(Long::longValue).sum();
    return new Excess(
        newestBeyond(alerts, limitBytes),
        newestBeyond(bytesByStamp(histories, POSITIONS), limitBytes - alertBytes));
  }

  Excess max(Excess other) {
    return new Excess(
        Math.max(alertsThroughStamp, other.alertsThroughStamp),
        Math.max(positionsThroughStamp, other.positionsThroughStamp));
  }

  Excess endingBy(long stamp) {
    return new Excess(Math.min(alertsThroughStamp, stamp), Math.min(positionsThroughStamp, stamp));
  }

  private static NavigableMap<Long, Long> bytesByStamp(
      List<ShardHistory> histories, SegmentId.Kind kind) {
    NavigableMap<Long, Long> bytesByStamp = new TreeMap<>();
    for (ShardHistory history : histories) {
      for (SegmentId segment : history.segments()) {
        if (segment.kind() == kind && segment.spooled().isEmpty()) {
          // The halves of a split share the files from before it.
          long bytes = history.sizeBytes(segment) * history.slots().size() / segment.slots().size();
          bytesByStamp.merge(segment.lastStamp(), bytes, Long::sum);
        }
      }
    }
    return bytesByStamp;
  }

  /// The last stamp of the newest segment that does not fit in the room with those after it, or 0.
  private static long newestBeyond(NavigableMap<Long, Long> bytesByStamp, long roomBytes) {
    long total = 0;
    for (Map.Entry<Long, Long> newest : bytesByStamp.descendingMap().entrySet()) {
      total += newest.getValue();
      if (total > roomBytes) {
        return newest.getKey();
      }
    }
    return 0;
  }
}
