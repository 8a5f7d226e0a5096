package dev.waypost.cluster.catalog;

import dev.waypost.catalog.ZoneStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's copy of the catalog. It holds committed records only, so it does not matter whether
/// a record comes from the group's log or from another node. Safe for any thread.
final class LocalCopy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);

  private final ZoneStore store;
  private final Object appending = new Object();
  private final Semaphore unsynced = new Semaphore(0);
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Thread syncer;
  private final ScheduledExecutorService tidier =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("catalog-tidy").factory());
  private volatile long durableVersion;
  private volatile boolean closed;

  LocalCopy(ZoneStore store) throws IOException {
    this.store = store;
    store.sync();
    durableVersion = store.version();
    syncer = Thread.ofPlatform().daemon().name("catalog-sync").start(this::keepSynced);
    var _ = tidier.scheduleWithFixedDelay(this::tidy, 1, 1, TimeUnit.SECONDS);
  }

  ZoneStore store() {
    return store;
  }

  long durableVersion() {
    return durableVersion;
  }

  /// Adds the record if it is the next one.
  void offer(long version, byte[] record) throws IOException {
    synchronized (appending) {
      if (!closed && version == store.version() + 1) {
        store.append(record);
        unsynced.release();
      }
    }
  }

  /// Completes once `version` is on this node's disk. What is chained to it must not block.
  CompletableFuture<Void> await(long version) {
    synchronized (awaited) {
      return version <= durableVersion
          ? CompletableFuture.completedFuture(null)
          : awaited.computeIfAbsent(version, _ -> new CompletableFuture<>()).copy();
    }
  }

  void onVersion(Runnable listener) {
    listeners.add(listener);
  }

  private void keepSynced() {
    while (!closed) {
      unsynced.acquireUninterruptibly();
      unsynced.drainPermits();
      long version = store.version();
      try {
        store.sync();
      } catch (IOException e) {
        // A later sync may report success for pages that the failed one lost.
        LOG.error("Cannot sync the zone catalog; this node takes no more edits until restarted", e);
        return;
      }
      publish(version);
    }
  }

  private void tidy() {
    try {
      store.tidy(System.currentTimeMillis());
    } catch (RuntimeException e) {
      LOG.error("Cannot tidy the zone index", e);
    }
  }

  private void publish(long version) {
    List<CompletableFuture<Void>> reached;
    synchronized (awaited) {
      durableVersion = version;
      var due = awaited.headMap(version, true);
      reached = new ArrayList<>(due.values());
      due.clear();
    }
    reached.forEach(future -> future.complete(null));
    listeners.forEach(Runnable::run);
  }

  @Override
  public void close() throws IOException {
    synchronized (appending) {
      closed = true;
    }
    unsynced.release();
    tidier.close();
    try {
      syncer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    store.close();
  }
}
