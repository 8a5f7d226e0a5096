package dev.waypost.server.binary;

/// Says how far apart a node would like small senders' rounds to be.
///
/// A round costs a read, a write and a batch for each shard, however few rows it has. So the more
/// senders a node has, the longer it asks the small ones to gather. With few, nobody waits.
/// Thread-safe. Times are in milliseconds, by any steady clock.
public final class Spacing {
  private static final int ROUNDS_PER_MILLI = 3;

  /// Senders gather for about this long unasked.
  private static final int LEAST_MILLIS = 50;

  /// Much longer, and shards would take the senders for late.
  private static final int MOST_MILLIS = 300;

  /// From here on a batch's rows cost more than the batch.
  private static final int SMALL_BYTES = 1 << 10;

  private static final int BATCHES_REMEMBERED = 8;

  /// One connection's part, for one thread.
  final class Sender {
    private long countedSecond = Long.MIN_VALUE;
    private int usualBytes;

    /// Takes its next batch, and returns the spacing to ask of it, or 0 for none.
    int millisAfter(int batchBytes, long nowMillis) {
      long nowSecond = Math.floorDiv(nowMillis, 1_000);
      if (nowSecond != countedSecond) {
        countedSecond = nowSecond;
        count(nowSecond);
      }
      usualBytes += (batchBytes - usualBytes) / BATCHES_REMEMBERED;
      return usualBytes < SMALL_BYTES ? millis : 0;
    }
  }

  private long second = Long.MIN_VALUE;
  private int senders;
  private int sendersBefore;
  private volatile int millis;

  Sender newSender() {
    return new Sender();
  }

  /// A node that stalls hears from few, so earlier seconds' senders are forgotten only gradually.
  private synchronized void count(long nowSecond) {
    if (nowSecond > second) {
      double fade = Math.pow(0.9, (double) nowSecond - (double) second);
      sendersBefore = (int) (fade * Math.max(senders, sendersBefore));
      senders = 0;
      second = nowSecond;
    }
    int wanted = Math.max(++senders, sendersBefore) / ROUNDS_PER_MILLI;
    millis = wanted < LEAST_MILLIS ? 0 : Math.min(wanted, MOST_MILLIS);
  }
}
