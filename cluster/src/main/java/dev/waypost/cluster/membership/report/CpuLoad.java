package dev.waypost.cluster.membership.report;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/// How busy the processors that this node may use have been, from 0 to 1. That includes the
/// kernel's work and other programs', which slow a node as much as its own.
public final class CpuLoad {
  private static final Duration SAMPLE = Duration.ofMillis(500);
  private static final Duration MEMORY = Duration.ofSeconds(6);
  private static final String ALLOWED = "Cpus_allowed_list:";

  /// There is one, since the JVM measures from whoever asked it last.
  public static final CpuLoad MACHINE = new CpuLoad();

  /// The kernel's counts for some processors since it started.
  record Ticks(long idle, long stolen, long all) {
    /// @param status the lines of `/proc/self/status`
    /// @param stat those of `/proc/stat`
    static Ticks of(List<String> status, List<String> stat) {
      BitSet allowed = new BitSet();
      status.stream()
          .filter(line -> line.startsWith(ALLOWED))
          .flatMap(line -> Arrays.stream(line.substring(ALLOWED.length()).trim().split(",", -1)))
          .map(range -> Arrays.stream(range.split("-", -1)).mapToInt(Integer::parseInt).toArray())
          .forEach(ends -> allowed.set(ends[0], ends[ends.length - 1] + 1));
      long idle = 0;
      long stolen = 0;
      long all = 0;
      for (String line : stat) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          // The number, and then user, nice, system, idle, iowait, irq, softirq and steal.
          long[] counts =
              Arrays.stream(line.substring(3).split(" ", -1))
                  .limit(9)
                  .mapToLong(Long::parseLong)
                  .toArray();
          if (allowed.get((int) counts[0])) {
            idle += counts[4] + counts[5];
            stolen += counts[8];
            all += Arrays.stream(counts).skip(1).sum();
          }
        }
      }
      return new Ticks(idle, stolen, all);
    }

    /// Of the time for which the processors have had work since then.
    double stolenShareSince(Ticks before) {
      long wanted = all - idle - (before.all - before.idle);
      return wanted <= 0 ? 0 : Math.clamp((double) (stolen - before.stolen) / wanted, 0, 1);
    }
  }

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long sampledNanos = System.nanoTime();
  private long ownNanos = system.getProcessCpuTime();
  private final double quota = quotaIn(Path.of("/sys/fs/cgroup"));
  private Ticks ticks = readTicks();
  private double latest;
  private double load;
  private double stolenShare;

  private CpuLoad() {}

  /// Over the last few seconds.
  public synchronized double get() {
    sample();
    return load;
  }

  /// Over the last half second, if it is asked that often.
  public synchronized double latest() {
    sample();
    return latest;
  }

  /// How much of the time that those processors wanted a virtual machine's host has kept from them,
  /// over the last few seconds.
  public synchronized double stolenShare() {
    sample();
    return stolenShare;
  }

  private void sample() {
    long sinceNanos = System.nanoTime() - sampledNanos;
    if (sinceNanos < SAMPLE.toNanos()) {
      return;
    }
    sampledNanos += sinceNanos;
    Ticks before = ticks;
    ticks = readTicks();
    double ofProcessors =
        ticks.all() > before.all()
            ? 1 - (double) (ticks.idle() - before.idle()) / (ticks.all() - before.all())
            : system.getCpuLoad();
    // A container's quota may be used up while the processors idle.
    long usedNanos = system.getProcessCpuTime() - ownNanos;
    ownNanos += usedNanos;
    double ofQuota =
        (double) usedNanos / sinceNanos / Math.min(system.getAvailableProcessors(), quota);
    latest = Math.clamp(Math.max(ofProcessors, ofQuota), 0, 1);
    double kept = Math.exp(-(double) sinceNanos / MEMORY.toNanos());
    load = latest + (load - latest) * kept;
    stolenShare = stolenShare * kept + ticks.stolenShareSince(before) * (1 - kept);
  }

  /// The cores' worth of time that a container may use. Java rounds that up to whole processors.
  static double quotaIn(Path cgroup) {
    try {
      String limit =
          Files.exists(cgroup.resolve("cpu.max"))
              ? Files.readString(cgroup.resolve("cpu.max"))
              : Files.readString(cgroup.resolve("cpu/cpu.cfs_quota_us"))
                  + Files.readString(cgroup.resolve("cpu/cpu.cfs_period_us"));
      String[] micros = limit.split("\\s+", -1);
      double cores = Double.parseDouble(micros[0]) / Double.parseDouble(micros[1]);
      return cores > 0 ? cores : Double.POSITIVE_INFINITY;
    } catch (IOException | RuntimeException _) {
      return Double.POSITIVE_INFINITY; // There is none, or it reads "max".
    }
  }

  /// None except on Linux. The JVM's own figure is of all processors, also if the node is pinned.
  private static Ticks readTicks() {
    try {
      return Ticks.of(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException | RuntimeException _) {
      return new Ticks(0, 0, 0);
    }
  }
}
