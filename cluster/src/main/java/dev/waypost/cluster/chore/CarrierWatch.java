package dev.waypost.cluster.chore;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/// Adds carriers for virtual threads while those stand still, which ends a deadlock in Java itself.
///
/// A virtual thread keeps its carrier while it loads a class. If every carrier waits for the jar in
/// that way, and the jar's holder waits for a lock that has been handed to another virtual thread,
/// that one never runs. Soon the whole node waits for the jar.
///
/// So a look must load no class from the jar, and must not log.
public final class CarrierWatch implements Chore.Task {
  private static final Duration LOOK = Duration.ofMillis(250);
  private static final int MOST_ADDED = 256;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usual = scheduler.getParallelism();
  private volatile boolean probeRan = true;
  private int added;

  private CarrierWatch() {}

  /// One is enough for a process.
  public static Chore start() {
    var watch = new CarrierWatch();
    watch.run(); // Links all that a look needs.
    return Chore.punctual("watch virtual threads", LOOK, watch);
  }

  @Override
  public void run() {
    added = probeRan ? 0 : Math.min(added + 1, MOST_ADDED);
    scheduler.setParallelism(usual + added);
    probeRan = false;
    // Only a new task makes the scheduler start a carrier.
    Thread.startVirtualThread(() -> probeRan = true);
  }
}
