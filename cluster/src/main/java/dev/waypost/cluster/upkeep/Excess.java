package dev.waypost.cluster.upkeep;

import static dev.waypost.store.SegmentId.Kind.ALERTS;
import static dev.waypost.store.SegmentId.Kind.POSITIONS;
import static java.util.stream.Collectors.toMap;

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
    return of(histories.stream().collect(toMap(history -> history, _ -> NONE)), limitBytes);
  }

  /// The same, without a part of each history.
  static Excess of(Map<ShardHistory, Excess> histories, long limitBytes) {
    NavigableMap<Long, Long> alerts = bytesByStamp(histories, ALERTS);
    long alertBytes = alerts.values().stream().mapToLong(Long::longValue).sum();
    return new Excess(
        newestBeyond(alerts, limitBytes),
        newestBeyond(bytesByStamp(histories, POSITIONS), limitBytes - alertBytes));
  }

  /// What has expired or been archived.
  static Excess goneFromDisk(ShardHistory history) {
    return new Excess(goneFromDisk(history, ALERTS), goneFromDisk(history, POSITIONS));
  }

  private static long goneFromDisk(ShardHistory history, SegmentId.Kind kind) {
    return history.segments().stream()
        .filter(each -> each.kind() == kind && each.spooled().isEmpty() && !each.isArchived())
        .mapToLong(SegmentId::afterStamp)
        .reduce(Long.MAX_VALUE, Math::min);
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
      Map<ShardHistory, Excess> histories, SegmentId.Kind kind) {
    NavigableMap<Long, Long> bytesByStamp = new TreeMap<>();
    for (Map.Entry<ShardHistory, Excess> each : histories.entrySet()) {
      ShardHistory history = each.getKey();
      Excess gone = each.getValue();
      long goneStamp = kind == ALERTS ? gone.alertsThroughStamp : gone.positionsThroughStamp;
      for (SegmentId segment : history.segments()) {
        if (segment.kind() == kind
            && segment.spooled().isEmpty()
            && segment.lastStamp() > goneStamp) {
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
