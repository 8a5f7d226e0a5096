package dev.waypost.engine.tick;

import dev.waypost.model.MalformedException;

/// A version of the rules. Each log entry names the one that judges it, so that replaying a log
/// gives the alerts that it gave before.
///
/// All that is kept for [#V1] alone is behind a call of `isV1()`, here or on `World` or
/// `StateReader`, or in `Upgrade`. It can go once no supported upgrade starts from release 0.1.0.
public enum Rules {
  /// Release 0.1.0.
  V1,
  V2;

  /// The rules for new entries.
  public static final Rules CURRENT = V2;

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
}
