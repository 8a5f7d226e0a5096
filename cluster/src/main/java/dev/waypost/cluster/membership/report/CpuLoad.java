package dev.waypost.cluster.membership.report;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/// How busy this machine's processors have been over the last few seconds, from 0 to 1. That
/// includes the kernel's work and other programs', which slow a node as much as its own.
public final class CpuLoad {
  /// There is one, since the JVM measures from whoever asked it last.
  public static final CpuLoad MACHINE = new CpuLoad();

  private static final Duration SAMPLE = Duration.ofSeconds(1);
  private static final Duration MEMORY = Duration.ofSeconds(6);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long sampledNanos = System.nanoTime();
  private double load;

  private CpuLoad() {}

  public synchronized double get() {
    long sinceNanos = System.nanoTime() - sampledNanos;
    if (sinceNanos >= SAMPLE.toNanos()) {
      sampledNanos += sinceNanos;
      double latest = system.getCpuLoad();
      if (latest >= 0) {
        load = latest + (load - latest) * Math.exp(-(double) sinceNanos / MEMORY.toNanos());
      }
    }
    return load;
  }
}
