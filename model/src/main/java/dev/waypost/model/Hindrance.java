package dev.waypost.model;

/// How a shard had held up an operator's positions when it logged one of them. It is saved with the
/// position, so that `replay` waits as long as the shard did.
///
/// @param stoodMillis how long that operator's waits had stood still, in all. It starts again at 0
///   after a calm spell that no wait outlasts
/// @param leadMillis how much later a wait that the position began was to start
/// @param refusing whether that operator's backlog was being refused
/// @param movedMillis how far an export has dated it back, to before an edit that it did not meet
public record Hindrance(long stoodMillis, long leadMillis, boolean refusing, long movedMillis) {
  public static final Hindrance NONE = new Hindrance(0, 0, false);

  /// A shard's two clocks may drift so far apart, either way, before its waits count as standing.
  public static final long PRECISION_MILLIS = 25;

  /// Stands for every operator, where hindrances are listed by name.
  public static final String EVERYONE = "";

  private static final int MOVED_SHIFT = 40;

  public Hindrance(long stoodMillis, long leadMillis, boolean refusing) {
    this(stoodMillis, leadMillis, refusing, 0);
  }

  /// What an operator has of this one, which everyone had, and of its own.
  public Hindrance and(Hindrance own) {
    return new Hindrance(
        stoodMillis + own.stoodMillis,
        Math.max(leadMillis, own.leadMillis),
        refusing || own.refusing);
  }

  /// All but the time that waits stood, as one number.
  public long terms() {
    return movedMillis << MOVED_SHIFT | leadMillis << 1 | (refusing ? 1 : 0);
  }

  public static Hindrance of(long stoodMillis, long terms) {
    return stoodMillis == 0 && terms == 0
        ? NONE
        : new Hindrance(
            stoodMillis,
            (terms & ((1L << MOVED_SHIFT) - 1)) >>> 1,
            (terms & 1) != 0,
            terms >>> MOVED_SHIFT);
  }
}
