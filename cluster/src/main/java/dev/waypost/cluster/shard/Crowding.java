package dev.waypost.cluster.shard;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/// How much longer a replica's entries take than they would with a core to themselves. For the
/// thread that applies them, but any may ask for the [#factor].
final class Crowding {
  /// Beyond this the node is starved, or it is the disk that entries wait for.
  static final double MOST = 3;

  /// An entry that takes this long weighs as much as all before it.
  private static final double MEMORY_NANOS = 200e6;

  private final LongSupplier cpuNanos;
  private long beganCpuNanos;
  private volatile double factor = 1;

  Crowding() {
    this(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  /// @param cpuNanos the calling thread's
  Crowding(LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
  }

  void onBegun() {
    beganCpuNanos = cpuNanos.getAsLong();
  }

  /// @param tookNanos by the clock
  void onApplied(long tookNanos) {
    long ownNanos = cpuNanos.getAsLong() - beganCpuNanos;
    if (ownNanos > 0) {
      double weight = tookNanos / (tookNanos + MEMORY_NANOS);
      double before = factor;
      factor = before + weight * (Math.clamp((double) tookNanos / ownNanos, 1, MOST) - before);
    }
  }

  /// From 1 to [#MOST].
  double factor() {
    return factor;
  }
}
