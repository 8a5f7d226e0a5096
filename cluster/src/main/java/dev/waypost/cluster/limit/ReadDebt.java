package dev.waypost.cluster.limit;

import java.time.Duration;

/// The processor time that one operator's reading has used, and how much of that it has paid off.
/// It pays at the rate of each moment, so a debt from a busy moment is soon paid once that is over.
final class ReadDebt {
  /// An operator can save up this long's worth of its rate.
  private static final Duration BURST = Duration.ofMillis(150);

  private long usedNanos;
  private long paidNanos;
  private long paidAtNanos;

  ReadDebt(long nowNanos) {
    paidAtNanos = nowNanos - BURST.toNanos();
  }

  /// Returns a ticket, whose turn comes when all earlier work has been paid for.
  synchronized long book(long cpuNanos, long nowNanos, double cores) {
    payUpTo(nowNanos, cores);
    usedNanos += cpuNanos;
    return usedNanos - cpuNanos;
  }

  /// How long a ticket has yet to wait at this rate.
  synchronized long waitNanos(long ticket, long nowNanos, double cores) {
    payUpTo(nowNanos, cores);
    return (long) ((ticket - paidNanos) / cores);
  }

  private void payUpTo(long nowNanos, double cores) {
    if (nowNanos - paidAtNanos > 0) {
      paidNanos =
          Math.min(
              paidNanos + (long) ((nowNanos - paidAtNanos) * cores),
              usedNanos + (long) (BURST.toNanos() * cores));
      paidAtNanos = nowNanos;
    }
  }
}
