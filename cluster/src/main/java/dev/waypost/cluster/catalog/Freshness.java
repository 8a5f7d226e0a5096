package dev.waypost.cluster.catalog;

import java.time.Duration;
import java.util.function.LongSupplier;

/// Whether this node's copy of the catalog is current, by the versions that other nodes are heard
/// to have. It needs no leader. Thread-safe.
///
/// After a start the copy must first reach what the others had then. Later it may trail for a
/// while, or a large import would make every node but one unready.
final class Freshness {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier ownVersion;
  private final LongSupplier nanoClock;
  private long atStart = Long.MAX_VALUE;
  private long owed;
  private long owedSinceNanos;

  Freshness(LongSupplier ownVersion, LongSupplier nanoClock) {
    this.ownVersion = ownVersion;
    this.nanoClock = nanoClock;
  }

  /// Whether it has yet to reach what the others had at its start.
  synchronized boolean isStarting() {
    return ownVersion.getAsLong() < atStart;
  }

  /// The newest version among several nodes. It can fall, if the only one that had it has gone.
  synchronized void surveyed(long newest) {
    atStart = Math.min(atStart, newest);
  }

  /// Another node is about to hand over the records up to this version.
  synchronized void heard(long version) {
    if (ownVersion.getAsLong() >= owed) {
      owed = version;
      owedSinceNanos = nanoClock.getAsLong();
    }
  }

  synchronized boolean isCurrent() {
    return !isStarting()
        && (ownVersion.getAsLong() >= owed
            || nanoClock.getAsLong() - owedSinceNanos < PATIENCE_NANOS);
  }
}
