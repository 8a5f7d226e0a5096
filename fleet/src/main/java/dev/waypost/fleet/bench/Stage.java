package dev.waypost.fleet.bench;

import dev.waypost.fleet.drive.Latencies;
import dev.waypost.fleet.drive.Latencies.Kind;
import java.util.Locale;

/// A stretch of a benchmark at one rate.
///
/// @param wantedRate what the timetable asked for, in positions a second
/// @param acknowledged rows acknowledged during it. An acknowledgement follows the judging.
record Stage(
    long fromMillis,
    long toMillis,
    double wantedRate,
    long acknowledged,
    long alerts,
    double cpuSeconds) {
  private static final long SUSTAINED_P99_MILLIS = 1_000;

  /// Links lose 0.5% and repeat 1%, so a cluster that keeps up is well above this.
  private static final double KEPT_UP_SHARE = 0.93;

  double seconds() {
    return (toMillis - fromMillis) / 1000.0;
  }

  double rate() {
    return acknowledged / seconds();
  }

  double cores() {
    return cpuSeconds / seconds();
  }

  /// 0 where CPU time was not measured.
  double positionsPerCpuSecond(int slices) {
    return cpuSeconds > 0 ? (double) acknowledged * slices / cpuSeconds : 0;
  }

  long p99(Latencies latencies, Kind kind) {
    return latencies.between(fromMillis, toMillis, kind).getValueAtPercentile(99);
  }

  /// Whether the cluster kept up, with p99 under 1 s wherever no gap was awaited.
  boolean sustained(Latencies latencies) {
    return rate() >= KEPT_UP_SHARE * wantedRate
        && p99(latencies, Kind.ACKNOWLEDGEMENT) < SUSTAINED_P99_MILLIS
        && p99(latencies, Kind.PROMPT_ALERT) < SUSTAINED_P99_MILLIS;
  }

  String describe(Latencies latencies, int slices) {
    return String.format(
        Locale.ROOT,
        "%3d-%3d s: %,10.0f positions/s %,10.0f alerts/s %5.2f cores %,9.0f per CPU-s, p99 offer %d, ack %d, alert %d ms",
        fromMillis / 1000,
        toMillis / 1000,
        rate(),
        alerts / seconds(),
        cores(),
        positionsPerCpuSecond(slices),
        p99(latencies, Kind.OFFER),
        p99(latencies, Kind.ACKNOWLEDGEMENT),
        p99(latencies, Kind.PROMPT_ALERT));
  }
}
