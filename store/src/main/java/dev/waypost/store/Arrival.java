package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;

/// When an entry's rows came, in one `long`. From the top: one more than the millisecond, one more
/// than the milliseconds from there to their logged time, and the second. Entries of release 0.3.0
/// have no millisecond, and those of 0.2.0 no logged time either.
final class Arrival {
  private static final int SECOND_BITS = 38;
  private static final int AHEAD_BITS = 16;
  private static final int MILLI_SHIFT = SECOND_BITS + AHEAD_BITS;

  /// An edit that is dated later than this after an entry which knows of it had a wrong clock.
  private static final long MOST_AHEAD_MILLIS = 60_000;

  private Arrival() {}

  static long of(long stamp) {
    return stamp / 1_000_000;
  }

  /// The logged time is the time of arrival, but not before the last zone edit that the entry knows
  /// of. So it orders rows among edits, and seldom takes any room.
  static long of(long stamp, long editMillis, boolean exact) {
    long arrival = of(stamp) | (exact ? (stamp / 1000 % 1000 + 1) << MILLI_SHIFT : 0);
    long millis = receivedMillis(arrival);
    long ahead = Math.max(millis, editMillis) - millis;
    return (ahead > MOST_AHEAD_MILLIS ? 1 : ahead + 1) << SECOND_BITS | arrival;
  }

  static boolean isExact(long arrival) {
    return arrival >>> MILLI_SHIFT != 0;
  }

  static long receivedMillis(long arrival) {
    return (arrival & ((1L << SECOND_BITS) - 1)) * 1000
        + Math.max(0, (arrival >>> MILLI_SHIFT) - 1);
  }

  static long loggedMillis(long arrival) {
    long ahead = arrival >>> SECOND_BITS & ((1 << AHEAD_BITS) - 1);
    return ahead == 0 ? ABSENT : receivedMillis(arrival) + ahead - 1;
  }
}
