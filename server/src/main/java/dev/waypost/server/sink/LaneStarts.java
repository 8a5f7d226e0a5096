package dev.waypost.server.sink;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gives a node's busy lanes their threads in turn, no faster than they get to read their pages.
/// Safe for any thread.
///
/// A new fleet wakes every lane at once. With a thread each, tens of thousands would be ahead of
/// every request that the node serves, and hold their stacks and pages meanwhile. A lane that waits
/// here holds nothing, and finds more to send when its turn comes.
final class LaneStarts implements AutoCloseable {
  static final int AT_ONCE = 32;

  /// A read that takes longer is waiting for a disk or an archive, which other lanes may not need.
  /// Nor may other work keep the carriers from sinks for longer.
  private static final Duration PATIENCE = Duration.ofMillis(20);

  /// With more virtual threads than this waiting for a carrier, no lane is added to them. A lock
  /// that such threads wait for passes on only once for each round of that queue, and event loops
  /// need some of those locks.
  static final int MOST_QUEUED = 2 * AT_ONCE;

  private static final Duration QUEUE_POLL = Duration.ofMillis(1);
  private static final Duration PAUSE_AFTER_FAULT = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(LaneStarts.class);

  /// A lane that wants a thread.
  @FunctionalInterface
  interface Lane {
    /// Does not block.
    ///
    /// @param onRead is to be run once, when the lane has read its page or will read none
    void start(Runnable onRead);
  }

  private final BlockingQueue<Lane> waiting = new LinkedBlockingQueue<>();
  private final LongSupplier nanosToWait;
  private final LongSupplier queuedThreads;
  private final Duration patience;

  /// Not a virtual one, whose children would go ahead of the lanes that have had their answers.
  private final Thread starter;

  /// @param nanosToWait is asked before each few lanes: see [GivingWay]
  LaneStarts(LongSupplier nanosToWait) {
    this(nanosToWait, Carriers::queued, PATIENCE);
  }

  LaneStarts(LongSupplier nanosToWait, LongSupplier queuedThreads, Duration patience) {
    this.queuedThreads = queuedThreads;
    this.nanosToWait = nanosToWait;
    this.patience = patience;
    starter = Thread.ofPlatform().daemon().name("start sinks").start(this::run);
  }

  void add(Lane lane) {
    waiting.add(lane);
  }

  private void run() {
    Queue<Lane> some = new ArrayDeque<>();
    try {
      while (true) {
        try {
          startSome(some);
        } catch (RuntimeException | Error e) {
          LOG.error("Cannot start sinks for now", e);
          // The one that failed goes last, so that it holds up no other.
          waiting.addAll(some.stream().toList().reversed());
          some.clear();
          Thread.sleep(PAUSE_AFTER_FAULT);
        }
      }
    } catch (InterruptedException _) {
      // It was closed.
    }
  }

  /// If it throws, `some` has the lanes that were taken and not started.
  private void startSome(Queue<Lane> some) throws InterruptedException {
    some.add(waiting.take());
    TimeUnit.NANOSECONDS.sleep(nanosToWait.getAsLong());
    awaitCarriers();
    waiting.drainTo(some, AT_ONCE - 1);
    var unread = new CountDownLatch(some.size());
    for (; !some.isEmpty(); some.remove()) {
      some.element().start(unread::countDown);
    }
    var _ = unread.await(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void awaitCarriers() throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (queuedThreads.getAsLong() > MOST_QUEUED && endNanos - System.nanoTime() > 0) {
      Thread.sleep(QUEUE_POLL);
    }
  }

  /// Loaded only once a sink has something to send.
  private static final class Carriers {
    private static final VirtualThreadSchedulerMXBean SCHEDULER =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    static long queued() {
      return SCHEDULER.getQueuedVirtualThreadCount();
    }
  }

  @Override
  public void close() {
    starter.interrupt();
  }
}
