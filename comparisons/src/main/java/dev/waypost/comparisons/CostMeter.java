package dev.waypost.comparisons;

import java.lang.management.ManagementFactory;
import java.util.List;

/** CPU time and heap readings. */
final class CostMeter {
  private CostMeter() {}

  /** User and system time of this whole process, collector and compiler included. */
  static double cpuSeconds() {
    return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getProcessCpuTime()
        / 1e9;
  }

  static double cpuSeconds(List<Long> pids) {
    return pids.stream()
        .mapToDouble(
            pid ->
                ProcessHandle.of(pid)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toNanos()
                    / 1e9)
        .sum();
  }

  static double wallSeconds() {
    return System.nanoTime() / 1e9;
  }

  static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
