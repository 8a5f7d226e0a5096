package dev.waypost.server.sink;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the batches that one sink's producer has open. A single record opens one for its
/// partition, which takes far more heap than the record. Safe for any thread.
///
/// A sink may always have one, so it never waits for another sink. It borrows the others from the
/// node, and gives them back as records are acknowledged.
final class KafkaWindow {
  static final int BATCH_BYTES = 64 << 10;

  /// A batch on its way and one that is being filled, with the two blocks of its compressor.
  private static final int PARTITION_BYTES = 2 * BATCH_BYTES + (128 << 10);

  private static final int PART_OF_HEAP = 16;

  private final Semaphore spare;
  private int borrowed;
  private int unacknowledged;

  KafkaWindow(Semaphore spare) {
    this.spare = spare;
  }

  /// What all of a node's sinks borrow from.
  static Semaphore spareFor(long heapBytes) {
    return new Semaphore((int) (heapBytes / PART_OF_HEAP / PARTITION_BYTES));
  }

  /// Makes room for one more record to a topic of so many partitions. False if it waited in vain.
  synchronized boolean enter(int partitions, Duration patience) throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (Math.min(unacknowledged + 1, partitions) > borrowed + 1) {
      long leftNanos = endNanos - System.nanoTime();
      if (spare.tryAcquire()) {
        borrowed++;
      } else if (leftNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      } else {
        return false;
      }
    }
    unacknowledged++;
    return true;
  }

  /// A record was acknowledged or given up.
  synchronized void leave() {
    unacknowledged--;
    if (borrowed > 0 && borrowed >= unacknowledged) {
      borrowed--;
      spare.release();
    }
    notifyAll();
  }
}
