package dev.waypost.fleet.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.drive.Offline;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;

/// Measures the engine alone: default rules, one thread, input in memory. The first pass has its
/// alerts checked. The timed passes count the whole process's CPU.
public final class EngineBench {
  private static final int PASSES = 3;
  static final long START_MILLIS = 1_767_225_600_000L;

  private final BenchSubject subject;
  private final Duration warmUp;
  private final Consumer<String> progress;

  public EngineBench(BenchSubject subject, Duration warmUp, Consumer<String> progress) {
    this.subject = subject;
    this.warmUp = warmUp;
    this.progress = progress;
  }

  /// Prints the report, with the figures last, and returns whether the promises held.
  public boolean run(PrintStream out) throws IOException {
    progress.accept("Loading zones and positions");
    Offline offline = new Offline(subject.load(), START_MILLIS);
    try (Evidence evidence = new Evidence(_ -> true)) {
      long alerts =
          offline.judge(tick -> evidence.addAlerts(Evidence.Role.LOG, tick.toByteArray()));
      double[] rates = time(offline, alerts, warmUp, progress);
      Verdict verdict = Checker.check(evidence, subject.truth(START_MILLIS, Long.MAX_VALUE));
      out.println(verdict.report());
      out.println(
          new Figures(subject.name() + " engine")
              .whole("positions_per_cpu_s", rates[PASSES / 2])
              .whole("slowest", rates[0])
              .whole("fastest", rates[PASSES - 1])
              .whole("positions", offline.positions())
              .whole("alerts", alerts)
              .line(verdict));
      return Figures.counts(verdict);
    }
  }

  /// The positions per CPU-second of each timed pass, in ascending order. Untimed ones go first for
  /// `warmUp`, since after one pass over a short load the compiler is still at work.
  static double[] time(Offline offline, long alerts, Duration warmUp, Consumer<String> progress) {
    for (long start = System.nanoTime(); System.nanoTime() - start < warmUp.toNanos(); ) {
      timePass(offline, alerts);
    }
    double[] rates = new double[PASSES];
    for (int pass = 0; pass < PASSES; pass++) {
      rates[pass] = timePass(offline, alerts);
      progress.accept(
          String.format(
              Locale.ROOT, "Pass %d: %,.0f positions per CPU-second", pass + 1, rates[pass]));
    }
    Arrays.sort(rates);
    return rates;
  }

  private static double timePass(Offline offline, long expectedAlerts) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long beforeNanos = system.getProcessCpuTime();
    long alerts = offline.judge(_ -> {});
    long cpuNanos = Math.max(1, system.getProcessCpuTime() - beforeNanos);
    if (alerts != expectedAlerts) {
      throw new IllegalStateException(
          "the same input gave " + expectedAlerts + " alerts and then " + alerts);
    }
    return offline.positions() * 1e9 / cpuNanos;
  }
}
