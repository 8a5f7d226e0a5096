package dev.waypost.cluster.membership;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/// How busy this machine's processors have been over the last few seconds, from 0 to 1.
///
/// Machines of one size differ in speed, and a cluster is as slow as its slowest owner. A follower
/// that falls behind holds nobody up, so a node with no processor to spare should only follow.
final class CpuLoad {
  private static final double SATURATED = 0.9;

  /// Ownership moves away at the first difference and comes back below the second. The gap between
  /// them is more than owning a shard costs, so it does not go to and fro.
  private static final double SHED_DIFFERENCE = 0.15;

  private static final double RETURN_BELOW = 0.75;
  private static final double SAME_LOAD = 0.05;
  private static final double NEW_SAMPLE_WEIGHT = 0.4;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private volatile double load;

  /// Call about once a second.
  void sample() {
    double now = system.getCpuLoad();
    load = now >= 0 ? load + NEW_SAMPLE_WEIGHT * (now - load) : load;
  }

  double get() {
    return load;
  }

  static boolean isSaturated(double load) {
    return load > SATURATED;
  }

  /// Whether a saturated owner would do better to let a node with `other` load own the shard.
  static boolean isRelief(double owner, double other) {
    return other < owner - SHED_DIFFERENCE;
  }

  /// Whether a shard may go back to its preferred node. Nodes on one machine have the same load.
  static boolean canTakeBack(double owner, double preferred) {
    return preferred < RETURN_BELOW || preferred < owner + SAME_LOAD;
  }
}
