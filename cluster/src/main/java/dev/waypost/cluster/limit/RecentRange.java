package dev.waypost.cluster.limit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;

/// The least and the most that a figure has lately been. For one thread at a time.
public final class RecentRange {
  private record Look(long nanos, long figure) {}

  private final Duration memory;
  private final Deque<Look> looks = new ArrayDeque<>();

  public RecentRange(Duration memory) {
    this.memory = memory;
  }

  /// Notes what it is now, and returns the range with that.
  public LongSummaryStatistics with(long figure, long nowNanos) {
    looks.removeIf(each -> nowNanos - each.nanos > memory.toNanos());
    looks.add(new Look(nowNanos, figure));
    return looks.stream().mapToLong(Look::figure).summaryStatistics();
  }
}
