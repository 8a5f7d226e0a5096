package dev.waypost.server.sink;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Has a node's webhooks give way while its live positions are late. Every sender goes at the pace
/// of the slowest node, whereas a webhook can catch up later and holds up nobody. For one thread.
final class GivingWay {
  /// What webhooks keep meanwhile, for each core. It takes about a twentieth of it.
  static final int REQUESTS_A_SECOND = 500;

  private static final long SECOND_NANOS = 1_000_000_000;

  private final BooleanSupplier isLiveLate;
  private final LongSupplier requests;
  private final long nanosEach;
  private long counted;

  /// @param requests how many have been made so far
  GivingWay(BooleanSupplier isLiveLate, LongSupplier requests, int cores) {
    this.isLiveLate = isLiveLate;
    this.requests = requests;
    nanosEach = SECOND_NANOS / ((long) REQUESTS_A_SECOND * cores);
  }

  /// How long to wait before any more lanes start, for the requests since the last call.
  long nanosToWait() {
    long made = requests.getAsLong() - counted;
    counted += made;
    return isLiveLate.getAsBoolean() ? Math.min(SECOND_NANOS, made * nanosEach) : 0;
  }
}
