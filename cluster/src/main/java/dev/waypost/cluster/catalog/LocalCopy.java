package dev.waypost.cluster.catalog;

import dev.waypost.catalog.Generations;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.geo.zone.Horizon;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/// This node's copy of the catalog. It holds committed records only, so it does not matter whether
/// a record comes from the group's log or from another node. Safe for any thread.
final class LocalCopy implements AutoCloseable {

  private final Generations generations;
  private final Object appending = new Object();
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Chore syncer;
  private final Chore tidier;
  private volatile long durableVersion;
  private volatile boolean closed;
  private CompletableFuture<Void> cleared = CompletableFuture.completedFuture(null);

  /// @param onlyHereThrough as in [Generations.Loaded#open]
  LocalCopy(CopyLoader loader, long onlyHereThrough) throws IOException {
    generations = loader.open(onlyHereThrough);
    ZoneStore store = store();
    store.sync();
    durableVersion = store.version();
    syncer = new Chore("sync the zone catalog", Duration.ofSeconds(1), this::sync);
    tidier =
        new Chore(
            "tidy the zone index",
            Duration.ofSeconds(1),
            () -> generations.tidy(System.currentTimeMillis()));
  }

  Generations generations() {
    return generations;
  }

  /// The current generation.
  ZoneStore store() {
    return generations.current();
  }

  long durableVersion() {
    return durableVersion;
  }

  /// Adds the record if it is the next one.
  void offer(long version, byte[] record) throws IOException {
    append(version, record);
    syncSoon();
  }

  /// The same for one of several, after the last of which comes [#syncSoon].
  void append(long version, byte[] record) throws IOException {
    synchronized (appending) {
      if (!closed && version == store().version() + 1) {
        generations.append(record);
      }
    }
  }

  void syncSoon() {
    syncer.wake();
  }

  /// See [ZoneStore#mark].
  OptionalLong mark(long version) {
    return generations
        .logging(version)
        .map(store -> store.mark(version))
        .orElse(OptionalLong.empty());
  }

  /// False if this copy is known to differ from one with that [ZoneStore#mark].
  boolean agrees(long version, long mark) {
    return mark(version).orElse(mark) == mark;
  }

  /// False if this copy is known to have another record there.
  boolean agrees(long version, byte[] record) {
    return mark(version).isEmpty()
        || generations.records(version, 0).stream().allMatch(own -> Arrays.equals(own, record));
  }

  /// Has [Forks] find out whether this copy is the wrong one.
  synchronized void doubt() {
    cleared = cleared.isDone() ? new CompletableFuture<>() : cleared;
  }

  /// Done unless it is in [#doubt].
  synchronized CompletableFuture<Void> cleared() {
    return cleared;
  }

  /// See [Generations#receive].
  void receive(Horizon horizon, long place, byte[] record) throws IOException {
    synchronized (appending) {
      generations.receive(horizon, place, record);
    }
    if (store().version() != durableVersion) {
      syncer.wake();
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

  private void sync() throws IOException {
    ZoneStore store = store();
    long version = store.version();
    if (version != durableVersion) {
      store.sync();
      publish(version);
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
    tidier.close();
    syncer.close();
    generations.close();
  }
}
