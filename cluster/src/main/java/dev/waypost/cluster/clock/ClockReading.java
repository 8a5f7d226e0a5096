package dev.waypost.cluster.clock;

/// What a wall clock showed at some moment between `askedNanos` and `heardNanos`, which are by our
/// [System#nanoTime]. Nobody can tell at which, since either thread may have been starved.
public record ClockReading(long wallMicros, long askedNanos, long heardNanos) {
  /// Reads this node's own.
  public static ClockReading ofOwn() {
    long askedNanos = System.nanoTime();
    return new ClockReading(System.currentTimeMillis() * 1000, askedNanos, System.nanoTime());
  }

  /// Of the times that the clock may show at `nowNanos`, the nearest to `micros`.
  public long nearest(long micros, long nowNanos) {
    return Math.clamp(
        micros,
        wallMicros + (nowNanos - heardNanos) / 1000,
        wallMicros + (nowNanos - askedNanos) / 1000);
  }
}
