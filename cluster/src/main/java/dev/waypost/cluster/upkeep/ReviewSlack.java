package dev.waypost.cluster.upkeep;

/// Tells when a [Corrector]'s thread is so busy that reviews which seem harmless should wait.
final class ReviewSlack {
  /// While reviews take no more than this share of the thread, after a burst, none is made to wait.
  /// The rest is kept for those that cannot.
  private static final double THOROUGH_SHARE = 0.5;

  private static final double MOST_MILLIS = 5_000;

  private double leftMillis = MOST_MILLIS;

  void pass(long millis) {
    leftMillis = Math.min(MOST_MILLIS, leftMillis + THOROUGH_SHARE * millis);
  }

  void spend(long millis) {
    leftMillis = Math.max(-MOST_MILLIS, leftMillis - millis);
  }

  boolean isSpent() {
    return leftMillis <= 0;
  }
}
