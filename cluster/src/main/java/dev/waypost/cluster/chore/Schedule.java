package dev.waypost.cluster.chore;

import java.time.Duration;

/// Runs a [Chore]'s rounds, one at a time and with a pause after each. Any thread may call.
interface Schedule {
  /// Cuts the present pause short, or else the next one.
  void wake();

  /// Has the present round be the last.
  void stop();

  /// Follows [#stop].
  void awaitEnd(Duration patience) throws InterruptedException;
}
