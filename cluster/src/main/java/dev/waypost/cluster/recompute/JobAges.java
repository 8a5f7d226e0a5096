package dev.waypost.cluster.recompute;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/// Says when a finished job has been kept for long enough. The time of day may leap, so a steady
/// clock must bear it out. For one thread.
final class JobAges {
  private static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

  /// For a job that seems older when it is first seen, as it does after a boot with a wrong date.
  private static final long LEAST_WATCHED_MILLIS = Duration.ofDays(1).toMillis();

  private final LongSupplier steadyMillis;
  private final Map<String, Long> endsMillis = new HashMap<>();

  JobAges(LongSupplier steadyMillis) {
    this.steadyMillis = steadyMillis;
  }

  /// @param ageMillis by the time of day
  boolean isOver(String id, long ageMillis) {
    long nowMillis = steadyMillis.getAsLong();
    long leftMillis = Math.clamp(KEPT_MILLIS - ageMillis, LEAST_WATCHED_MILLIS, KEPT_MILLIS);
    return nowMillis >= endsMillis.computeIfAbsent(id, _ -> nowMillis + leftMillis)
        && ageMillis > KEPT_MILLIS;
  }

  void keepOnly(Set<String> ids) {
    endsMillis.keySet().retainAll(ids);
  }
}
