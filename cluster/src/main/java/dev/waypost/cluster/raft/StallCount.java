package dev.waypost.cluster.raft;

import java.util.concurrent.atomic.AtomicInteger;

/// How long a majority has answered and elected nobody. It counts looks and not time, so a pause of
/// this node is no stall. Safe for any thread.
final class StallCount {
  private final AtomicInteger looks = new AtomicInteger();

  /// Returns the count. A look with no majority takes back only one, or a voter that is restarted
  /// for the stall would keep the one that causes it from ever being restarted.
  int look(boolean hasMajority) {
    return looks.updateAndGet(count -> hasMajority ? count + 1 : Math.max(0, count - 1));
  }

  void end() {
    looks.set(0);
  }
}
