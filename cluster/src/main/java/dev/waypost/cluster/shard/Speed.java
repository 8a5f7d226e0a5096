package dev.waypost.cluster.shard;

/// What a byte of log has cost a replica to apply, over its last few seconds of work. One thread
/// adds to it, and any may read.
final class Speed {
  /// Long enough that one pause of the collector hardly shows.
  private static final double MEMORY_NANOS = 3e9;

  private double nanos;
  private double bytes;
  private volatile double nanosPerByte = 1;

  void onApplied(long tookNanos, int length) {
    double kept = Math.exp(-tookNanos / MEMORY_NANOS);
    nanos = nanos * kept + tookNanos;
    bytes = bytes * kept + length;
    nanosPerByte = nanos / bytes;
  }

  double nanosPerByte() {
    return nanosPerByte;
  }
}
