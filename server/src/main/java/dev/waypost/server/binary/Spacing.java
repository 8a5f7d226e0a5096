package dev.waypost.server.binary;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.model.Origin;
import java.time.Duration;
import java.util.List;

/// Says how far apart a node would like small senders' rounds to be.
///
/// A round costs a read, a write and a batch for each shard, however few rows it has. So the more
/// senders a node has, the longer it asks the small ones to gather. With few, nobody waits. It asks
/// only while a [Holdup] that it has reported lengthens waits to match.
///
/// Thread-safe. Times are by [System#nanoTime].
public final class Spacing {
  private static final int ROUNDS_PER_MILLI = 3;

  /// Senders gather for about this long unasked.
  private static final int LEAST_MILLIS = 50;

  private static final int MOST_MILLIS = (int) Origin.LONGEST_GATHERING.toMillis();

  /// A report lets the node ask for this long, and is renewed halfway.
  private static final Duration TERM = Duration.ofSeconds(4);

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
      return usualBytes < SMALL_BYTES && nowMillis < asksUntilMillis ? millis : 0;
    }
  }

  private long second = Long.MIN_VALUE;
  private int senders;
  private int sendersBefore;
  private volatile int millis;
  private volatile long asksUntilMillis = Long.MIN_VALUE;

  /// Returns what the node has to report to the shards now. Called several times a second.
  public synchronized List<Holdup> tick(long nowNanos) {
    long nowMillis = NANOSECONDS.toMillis(nowNanos);
    boolean wanted = millis > 0 && second >= Math.floorDiv(nowMillis, 1_000) - 1;
    if (!wanted || nowMillis + TERM.toMillis() / 2 < asksUntilMillis) {
      return List.of();
    }
    asksUntilMillis = nowMillis + TERM.toMillis();
    Duration lasts = TERM.plus(Message.Saved.SPACING_LASTS).plus(Holdup.GRACE);
    return List.of(Holdup.gathering(nowNanos + lasts.toNanos()));
  }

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
