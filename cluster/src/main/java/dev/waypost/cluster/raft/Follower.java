package dev.waypost.cluster.raft;

import java.time.Duration;

/// What a leader last heard from another replica.
///
/// @param matchIndex the last entry known to be on its disk
/// @param report what its [Machine#report] gave
/// @param askedNanos when the call that this answers was made, by [System#nanoTime]
/// @param heardNanos when the answer was read
public record Follower(
    Voter voter,
    long matchIndex,
    long appliedIndex,
    byte[] report,
    long askedNanos,
    long heardNanos) {
  /// A live follower answers within this time, even behind a link that is full.
  public static final Duration SLOWEST_ANSWER = Duration.ofSeconds(5);

  public boolean heardWithin(Duration period) {
    return System.nanoTime() - heardNanos <= period.toNanos();
  }
}
