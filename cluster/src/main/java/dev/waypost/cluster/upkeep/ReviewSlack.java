package dev.waypost.cluster.upkeep;

/// Tells when a [Corrector]'s thread is so busy that reviews which seem harmless should wait, and
/// when all should, for a storm.
final class ReviewSlack {
  /// While reviews take no more than this share of the thread, after a burst, none is made to wait.
  /// The rest is kept for those that cannot.
  private static final double THOROUGH_SHARE = 0.5;

  private static final double MOST_MILLIS = 5_000;

  /// A storm that lasts longer is the node's steady load.
  private static final long LONGEST_STORM_MILLIS = 90_000;

  private double leftMillis = MOST_MILLIS;

  /// How long reviews have given way to storms. Calm time makes up for it, at half the rate.
  private long gaveWayMillis;

  private boolean givesWay;

  /// @param storm whether backlog has been waiting for the node's cores meanwhile
  void pass(long millis, boolean storm) {
    gaveWayMillis =
        Math.clamp(gaveWayMillis + (storm ? millis : -millis / 2), 0, LONGEST_STORM_MILLIS);
    givesWay = storm && gaveWayMillis < LONGEST_STORM_MILLIS;
    leftMillis = Math.min(MOST_MILLIS, leftMillis + THOROUGH_SHARE * millis);
  }

  void spend(long millis) {
    leftMillis = Math.max(-MOST_MILLIS, leftMillis - millis);
  }

  boolean givesWay() {
    return givesWay;
  }

  boolean isSpent() {
    return leftMillis <= 0;
  }
}
