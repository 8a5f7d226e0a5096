package dev.waypost.store;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;

/// Recycles the heads that a series no longer shows, once all who may have seen them have done. Any
/// thread may call.
final class SpentHeads {
  /// If a reader takes so long that more wait, the oldest is left to the collector.
  private static final int MOST_WAITING = 1;

  interface Lease extends AutoCloseable {
    @Override
    void close();
  }

  /// Leases from the one with this number on cannot reach the head.
  private record Spent(Head head, long unseenFrom) {}

  /// In the order in which they were taken.
  private final LongLinkedOpenHashSet open = new LongLinkedOpenHashSet();

  private final Deque<Spent> waiting = new ArrayDeque<>();
  private long nextLease;

  synchronized Lease lease() {
    long number = nextLease++;
    open.add(number);
    return () -> end(number);
  }

  private synchronized void end(long lease) {
    open.remove(lease);
    recycle();
  }

  /// Nobody who takes a lease from now on can reach it.
  synchronized void add(Head head) {
    waiting.add(new Spent(head, nextLease));
    recycle();
    if (waiting.size() > MOST_WAITING) {
      waiting.remove();
    }
  }

  private void recycle() {
    long oldest = open.isEmpty() ? nextLease : open.firstLong();
    while (!waiting.isEmpty() && waiting.element().unseenFrom <= oldest) {
      waiting.remove().head.recycle();
    }
  }
}
