package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;

/// When an entry's rows came, in one `long`: the second, and above it one more than the
/// milliseconds from there to their logged time. Entries of release 0.2.0 have no logged time.
final class Arrival {
  private static final int SECOND_BITS = 40;

  /// An edit that is dated later than this after an entry which knows of it had a wrong clock.
  private static final long MOST_AHEAD_MILLIS = 60_000;

  private Arrival() {}

  static long of(long stamp) {
    return stamp / 1_000_000;
  }

  /// The logged time is the entry's second, but not before the last zone edit that it knows of. So
  /// it orders rows among edits, and seldom takes any room.
  static long of(long stamp, long editMillis) {
    long millis = of(stamp) * 1000;
    long ahead = Math.max(millis, editMillis) - millis;
    return (ahead > MOST_AHEAD_MILLIS ? 1 : ahead + 1) << SECOND_BITS | of(stamp);
  }

  static long receivedMillis(long arrival) {
    return (arrival & ((1L << SECOND_BITS) - 1)) * 1000;
  }

  static long loggedMillis(long arrival) {
    long ahead = arrival >>> SECOND_BITS;
    return ahead == 0 ? ABSENT : receivedMillis(arrival) + ahead - 1;
  }
}
