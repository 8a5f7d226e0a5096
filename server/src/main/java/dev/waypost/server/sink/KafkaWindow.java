package dev.waypost.server.sink;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the batches that one sink's producer has open. A single record opens one for its
/// partition, which takes far more heap than the record. Safe for any thread.
///
/// A sink may always send to one partition, so it never waits for another sink. For each further
/// partition it borrows from the node, but no more than it leaves free, and only once its broker
/// has answered.
final class KafkaWindow {
  static final int BATCH_BYTES = 64 << 10;

  /// A batch on its way and one that is being filled, with the two blocks of its compressor.
  private static final int PARTITION_BYTES = 2 * BATCH_BYTES + (128 << 10);

  private final Semaphore spare;
  private final Map<Integer, Integer> unsettledByPartition = new HashMap<>();
  private int borrowed;
  private boolean mayBorrow;
  private long acknowledgements;

  KafkaWindow(Semaphore spare) {
    this.spare = spare;
  }

  /// What all of a node's sinks borrow from.
  static Semaphore spareOf(long bytes) {
    return new Semaphore((int) (bytes / PARTITION_BYTES));
  }

  /// Makes room for one more record to a partition. False if nothing was acknowledged for as long
  /// as `patience`.
  synchronized boolean enter(int partition, Duration patience) throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (!unsettledByPartition.containsKey(partition) && !tryOpenAnother()) {
      long leftNanos = endNanos - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      long before = acknowledgements;
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      if (acknowledgements > before) {
        endNanos = System.nanoTime() + patience.toNanos();
      }
    }
    unsettledByPartition.merge(partition, 1, Integer::sum);
    return true;
  }

  private boolean tryOpenAnother() {
    if (unsettledByPartition.isEmpty()) {
      return true;
    }
    boolean lent = mayBorrow && borrowed < spare.availablePermits() && spare.tryAcquire();
    borrowed += lent ? 1 : 0;
    return lent;
  }

  /// A record was acknowledged, or else given up.
  synchronized void leave(int partition, boolean acknowledged) {
    mayBorrow = acknowledged;
    acknowledgements += acknowledged ? 1 : 0;
    if (unsettledByPartition.merge(partition, -1, Integer::sum) == 0) {
      unsettledByPartition.remove(partition);
      if (borrowed > 0) {
        borrowed--;
        spare.release();
      }
    }
    notifyAll();
  }

  /// Whether it has borrowed more than is left for the others.
  synchronized boolean crowdsOthers() {
    return borrowed > spare.availablePermits();
  }
}
