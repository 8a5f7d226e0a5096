package dev.waypost.geo.zone;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.concurrent.ConcurrentSkipListSet;

/// The seconds in which one operator's dated revisions take effect. All but the latest of those
/// that have passed are forgotten. One thread adds; any may read.
public final class EffectiveDates {
  private static final int SECOND = 1000;
  private static final int PAST_KEPT = 1024;

  /// Each stands for the 1,000 milliseconds up to it.
  private final ConcurrentSkipListSet<Long> seconds = new ConcurrentSkipListSet<>();

  private volatile long forgottenMillis = Long.MIN_VALUE;
  private volatile long lastMillis = Long.MIN_VALUE;
  private int size;

  public static long second(long millis) {
    return Math.ceilDiv(millis, SECOND);
  }

  /// No revision is dated later.
  public long lastMillis() {
    return lastMillis;
  }

  /// No revision is dated later than `timeMillis` and earlier than this.
  public long noneBefore(long timeMillis) {
    if (timeMillis >= lastMillis) {
      return Long.MAX_VALUE;
    }
    Long next = seconds.ceiling(second(timeMillis + 1));
    return next == null || timeMillis < forgottenMillis
        ? timeMillis + 1
        : Math.max(timeMillis + 1, (next - 1) * SECOND + 1);
  }

  public boolean has(long second) {
    return seconds.contains(second);
  }

  /// It takes time in proportion to the answer.
  public int countAfter(long timeMillis) {
    return seconds.tailSet(second(timeMillis), false).size();
  }

  void add(long effectiveMillis, long editMillis) {
    size += seconds.add(second(effectiveMillis)) ? 1 : 0;
    lastMillis = Math.max(lastMillis, effectiveMillis);
    for (; size > PAST_KEPT && seconds.first() < second(editMillis) - PAST_KEPT; size--) {
      forgottenMillis = Math.max(forgottenMillis, seconds.first() * SECOND);
      seconds.pollFirst();
    }
  }

  void save(ByteWriter out) {
    out.i64(forgottenMillis).i64(lastMillis).varint(size);
    seconds.forEach(out::signed);
  }

  void load(ByteReader in) {
    forgottenMillis = in.i64();
    lastMillis = in.i64();
    size = in.count();
    for (int i = 0; i < size; i++) {
      seconds.add(in.signed());
    }
  }
}
