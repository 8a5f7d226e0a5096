package dev.waypost.cluster.shard;

/// What a byte of log has cost a node to apply, over its last seconds of work. Devices are spread
/// evenly, so it can be compared between nodes. Safe for any thread.
final class Speed {
  /// Long enough that one pause of the collector hardly shows.
  private static final double MEMORY_NANOS = 5e9;

  /// The compiler is done with the hot code after about so much work.
  private static final double COLD_NANOS = 30e9;

  /// An entry of this many bytes is real work, and keeps the node busy for so long.
  private static final int WORK_BYTES = 16 << 10;

  private static final long BUSY_NANOS = 2_000_000_000;

  private volatile long workedNanos = System.nanoTime() - BUSY_NANOS;
  private double allNanos;
  private double nanos;
  private double bytes;
  private volatile double nanosPerByte = 1;

  synchronized void onApplied(long tookNanos, int length) {
    double kept = Math.exp(-tookNanos / MEMORY_NANOS);
    workedNanos = length >= WORK_BYTES ? System.nanoTime() : workedNanos;
    allNanos += tookNanos;
    nanos = nanos * kept + tookNanos;
    bytes = bytes * kept + length;
    nanosPerByte = nanos / bytes;
  }

  synchronized boolean isCold() {
    return allNanos < COLD_NANOS;
  }

  boolean isIdle() {
    return System.nanoTime() - workedNanos >= BUSY_NANOS;
  }

  double nanosPerByte() {
    return nanosPerByte;
  }
}
