package dev.waypost.cluster.objects;

import dev.waypost.model.DurableFiles.Content;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.Buckets;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// A node's clients for the places of its archive. Once a read has failed, others fail at once
/// until one that is tried in the background succeeds. So a store that hangs does not hold the
/// threads that also serve live work.
public final class NodeBuckets implements Buckets {
  private static final int READS_AHEAD = 64;

  /// Less than a query waits for a shard, so that its error names the store.
  private static final Duration READ_PATIENCE = Duration.ofSeconds(4);

  private static final class Place {
    final ObjectStore store;
    final AtomicBoolean trying = new AtomicBoolean();
    final MissingBucket missing;
    volatile @Nullable IOException failure;

    Place(ObjectStore store, MissingBucket missing) {
      this.store = store;
      this.missing = missing;
    }

    byte[] read(String name, long offset, int length) throws IOException {
      try {
        byte[] bytes = store.read(name, offset, length);
        answered();
        return bytes;
      } catch (NoSuchFileException e) {
        answered();
        throw e;
      } catch (IOException e) {
        if (e instanceof NoSuchStoreException && missing.staysMissing()) {
          failure = null;
          throw new NoSuchFileException(e.getMessage());
        }
        failure = e;
        throw new StoreDownException(e);
      }
    }

    private void answered() {
      failure = null;
      missing.found();
    }

    void tryAgain(String name, long offset) {
      try {
        var _ = read(name, offset, 1);
      } catch (IOException _) {
        // The next reader gets it.
      } finally {
        trying.set(false);
      }
    }
  }

  private final Function<String, ObjectStore> stores;
  private final Executor background;
  private final LongSupplier steadyNanos;
  private final Map<String, Place> places = new ConcurrentHashMap<>();

  public NodeBuckets() {
    this(
        url -> new BucketStore(url, READ_PATIENCE, BucketStore.WRITE_PATIENCE),
        Thread::startVirtualThread,
        System::nanoTime);
  }

  NodeBuckets(Function<String, ObjectStore> stores, Executor background, LongSupplier steadyNanos) {
    this.steadyNanos = steadyNanos;
    this.stores = stores;
    this.background = background;
  }

  /// It has threads only while it reads.
  public ArchiveReads newReads() {
    var ahead =
        new ThreadPoolExecutor(
            READS_AHEAD,
            READS_AHEAD,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("archive-", 0).factory());
    ahead.allowCoreThreadTimeOut(true);
    // The JDK keeps only five idle connections to a host, unless this says otherwise.
    System.getProperties().putIfAbsent("http.maxConnections", String.valueOf(2 * READS_AHEAD));
    return new ArchiveReads(this, ahead);
  }

  public ObjectStore at(String url) {
    return placeOf(url).store;
  }

  @Override
  public byte[] read(String url, String name, long offset, int length) throws IOException {
    Place place = placeOf(url);
    IOException failure = place.failure;
    if (failure == null) {
      return place.read(name, offset, length);
    }
    if (place.trying.compareAndSet(false, true)) {
      background.execute(() -> place.tryAgain(name, offset));
    }
    throw new StoreDownException(failure);
  }

  @Override
  public void write(String url, String name, Content content) throws IOException {
    at(url).write(name, content);
  }

  private Place placeOf(String url) {
    return places.computeIfAbsent(
        url, _ -> new Place(stores.apply(url), new MissingBucket(steadyNanos)));
  }
}
