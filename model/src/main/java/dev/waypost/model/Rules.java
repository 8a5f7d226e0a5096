package dev.waypost.model;

/// A version of the rules. Each log entry names the one that judges it, so that replaying a log
/// gives the alerts that it gave before.
///
/// The module `engine` has the rules from version 4 on, which differ by their [Provision]s, and
/// `engine-legacy` has all earlier ones.
public enum Rules {
  /// Release 0.1.0.
  V1,
  /// Release 0.2.0.
  V2,
  /// Release 0.3.0.
  V3,
  /// Release 0.4.0.
  V4,
  /// Release 0.5.0.
  V5,
  /// Release 0.6.0.
  V6,
  V7;

  /// The newest rules that this release has.
  public static final Rules CURRENT = V7;

  private static final Rules[] ALL = values();

  /// Refuses rules that this release does not have, rather than judge by others.
  public static Rules of(long number) {
    if (number < 1 || number > CURRENT.number()) {
      throw new MalformedException(
          "the shard's data needs the rules and format of version %d, and this release has 1 to %d"
              .formatted(number, CURRENT.number()));
    }
    return ALL[(int) number - 1];
  }

  public int number() {
    return ordinal() + 1;
  }

  public boolean has(Provision provision) {
    return ordinal() >= provision.since.ordinal();
  }

  public boolean isBeforeV3() {
    return compareTo(V3) < 0;
  }

  public boolean isBeforeV4() {
    return compareTo(V4) < 0;
  }

  public Rules atLeast(Rules other) {
    return compareTo(other) < 0 ? other : this;
  }
}
