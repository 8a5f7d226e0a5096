package dev.waypost.model;

/// How a shard had held up an operator's positions when it logged one of them. It is saved with the
/// position, so that `replay` waits as long as the shard did.
///
/// @param stoodMillis how long that operator's waits had stood still, in all. It starts again at 0
///   after a calm spell that no wait outlasts
/// @param leadMillis how much later a wait that the position began was to start
/// @param refusing whether that operator's backlog was being refused
public record Hindrance(long stoodMillis, long leadMillis, boolean refusing) {
  public static final Hindrance NONE = new Hindrance(0, 0, false);

  /// The sum of the time that waits stood is true to within this, either way.
  public static final long PRECISION_MILLIS = 25;

  /// Stands for every operator, where hindrances are listed by name.
  public static final String EVERYONE = "";

  /// What an operator has of this one, which everyone had, and of its own.
  public Hindrance and(Hindrance own) {
    return new Hindrance(
        stoodMillis + own.stoodMillis,
        Math.max(leadMillis, own.leadMillis),
        refusing || own.refusing);
  }

  /// The lead and the refusal as one number.
  public long terms() {
    return leadMillis << 1 | (refusing ? 1 : 0);
  }

  public static Hindrance of(long stoodMillis, long terms) {
    return stoodMillis == 0 && terms == 0
        ? NONE
        : new Hindrance(stoodMillis, terms >>> 1, (terms & 1) != 0);
  }
}
