package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.model.Provision;
import dev.waypost.model.Rules;

/// When an entry's rows came, in one `long`. From the top: one more than the millisecond, one more
/// than the milliseconds from there to their logged time, how many versions their rules are past 4,
/// and the second. Entries of release 0.3.0 have no millisecond, and those of 0.2.0 no logged time
/// either.
final class Arrival {
  private static final int SECOND_BITS = 35;
  private static final int RULES_BITS = 3;
  private static final int AHEAD_SHIFT = SECOND_BITS + RULES_BITS;
  private static final int AHEAD_BITS = 16;
  private static final int MILLI_SHIFT = AHEAD_SHIFT + AHEAD_BITS;

  /// An edit that is dated later than this after an entry which knows of it had a wrong clock.
  private static final long MOST_AHEAD_MILLIS = 60_000;

  private Arrival() {}

  static long of(long micros) {
    return micros / 1_000_000;
  }

  /// The logged time is the time of arrival, but not before the last zone edit that the entry knows
  /// of. So it orders rows among edits, and seldom takes any room.
  static long of(long micros, long editMillis, Rules rules) {
    long arrival =
        of(micros) | (rules.isBeforeV4() ? 0 : (micros / 1000 % 1000 + 1) << MILLI_SHIFT);
    if (rules.has(Provision.ROWS_NAME_THEIR_RULES)) {
      arrival |= (long) (rules.number() - Rules.V4.number()) << SECOND_BITS;
    }
    long millis = receivedMillis(arrival);
    long ahead = Math.max(millis, editMillis) - millis;
    return (ahead > MOST_AHEAD_MILLIS ? 1 : ahead + 1) << AHEAD_SHIFT | arrival;
  }

  /// Version 3 stands for all before 4.
  static Rules rules(long arrival) {
    return arrival >>> MILLI_SHIFT == 0
        ? Rules.V3
        : Rules.of(Rules.V4.number() + (arrival >>> SECOND_BITS & ((1 << RULES_BITS) - 1)));
  }

  static long receivedMillis(long arrival) {
    return (arrival & ((1L << SECOND_BITS) - 1)) * 1000
        + Math.max(0, (arrival >>> MILLI_SHIFT) - 1);
  }

  static long loggedMillis(long arrival) {
    long ahead = arrival >>> AHEAD_SHIFT & ((1 << AHEAD_BITS) - 1);
    return ahead == 0 ? ABSENT : receivedMillis(arrival) + ahead - 1;
  }
}
