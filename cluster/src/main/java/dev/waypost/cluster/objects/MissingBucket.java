package dev.waypost.cluster.objects;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Tells a bucket that was deleted from one that a starting store does not know yet. Thread-safe.
public final class MissingBucket {
  public static final Duration GONE = Duration.ofMinutes(1);

  private final LongSupplier steadyNanos;
  private @Nullable Long sinceNanos;

  public MissingBucket(LongSupplier steadyNanos) {
    this.steadyNanos = steadyNanos;
  }

  /// Notes a [NoSuchStoreException], and returns whether the bucket has long been missing.
  public synchronized boolean staysMissing() {
    long nowNanos = steadyNanos.getAsLong();
    sinceNanos = sinceNanos == null ? nowNanos : sinceNanos;
    return nowNanos - sinceNanos >= GONE.toNanos();
  }

  public synchronized void found() {
    sinceNanos = null;
  }
}
