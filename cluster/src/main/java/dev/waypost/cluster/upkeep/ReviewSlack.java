package dev.waypost.cluster.upkeep;

import dev.waypost.record.Reviewer.Thrift;

/// Tells when a [Corrector]'s thread is so busy that reviews which seem harmless should wait, and
/// when all should, for a storm.
final class ReviewSlack {
  /// While reviews take no more than this share of the thread, after a burst, none is made to wait.
  private static final double EAGER_SHARE = 0.01;

  /// Up to this share, a few wait briefly, and watches longer. The rest is kept for those that
  /// cannot.
  private static final double THOROUGH_SHARE = 0.5;

  private static final double MOST_MILLIS = 5_000;

  /// A storm that lasts longer is the node's steady load.
  private static final long LONGEST_STORM_MILLIS = 90_000;

  private double eagerMillis = MOST_MILLIS;
  private double thoroughMillis = MOST_MILLIS;

  /// How long reviews have given way to storms. Calm time makes up for it, at half the rate.
  private long gaveWayMillis;

  private boolean givesWay;

  /// @param storm whether backlog has been waiting for the node's cores meanwhile
  void pass(long millis, boolean storm) {
    gaveWayMillis =
        Math.clamp(gaveWayMillis + (storm ? millis : -millis / 2), 0, LONGEST_STORM_MILLIS);
    givesWay = storm && gaveWayMillis < LONGEST_STORM_MILLIS;
    eagerMillis = Math.min(MOST_MILLIS, eagerMillis + EAGER_SHARE * millis);
    thoroughMillis = Math.min(MOST_MILLIS, thoroughMillis + THOROUGH_SHARE * millis);
  }

  void spend(long millis) {
    eagerMillis = Math.max(-MOST_MILLIS, eagerMillis - millis);
    thoroughMillis = Math.max(-MOST_MILLIS, thoroughMillis - millis);
  }

  boolean givesWay() {
    return givesWay;
  }

  Thrift thrift() {
    return thoroughMillis <= 0 ? Thrift.MOST : eagerMillis <= 0 ? Thrift.SOME : Thrift.NONE;
  }
}
