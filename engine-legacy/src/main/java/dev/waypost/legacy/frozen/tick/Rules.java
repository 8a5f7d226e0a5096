package dev.waypost.legacy.frozen.tick;

import dev.waypost.model.MalformedException;

/// A version of the rules. Each log entry names the one that judges it, so that replaying a log
/// gives the alerts that it gave before.
///
/// All that is kept for [#V1] alone is behind a call of `isV1()`, here or on `World` or
/// `StateReader`, or in `Upgrade`. It can go once no supported upgrade starts from release 0.1.0.
/// What is kept for both it and [#V2] is behind `isBeforeV3()` in the same way.
public enum Rules {
  /// Release 0.1.0.
  V1,
  /// Release 0.2.0.
  V2,
  V3;

  /// The newest rules that this release has.
  public static final Rules CURRENT = V3;

  /// Refuses rules that this release does not have, rather than judge by others.
  public static Rules of(long number) {
    if (number < 1 || number > CURRENT.number()) {
      throw new MalformedException(
          "the shard's data needs the rules and format of version %d, and this release has 1 to %d"
              .formatted(number, CURRENT.number()));
    }
    return values()[(int) number - 1];
  }

  public int number() {
    return ordinal() + 1;
  }

  public boolean isV1() {
    return this == V1;
  }

  public boolean isBeforeV3() {
    return compareTo(V3) < 0;
  }

  public Rules atLeast(Rules other) {
    return compareTo(other) < 0 ? other : this;
  }
}
