package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lets a replica's log and checkpoint out of the [PageCache] again after they have been read. A
/// follower that returns is sent gigabytes of them, which would push out the mapped zones. For one
/// thread.
final class CacheSweep {
  private static final Logger LOG = LoggerFactory.getLogger(CacheSweep.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /// Followers are still copying a checkpoint that is newer.
  private static final Duration COPYING = Duration.ofSeconds(5);

  private final ReplicaFolder folder;
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
  private long sweptNanos = System.nanoTime();

  CacheSweep(ReplicaFolder folder) {
    this.folder = folder;
  }

  /// Does not wait, since the caller also watches for a disk that hangs.
  void sweepIfDue() {
    if (last.isDone() && System.nanoTime() - sweptNanos >= INTERVAL.toNanos()) {
      sweptNanos = System.nanoTime();
      last = CompletableFuture.runAsync(this::sweep, RaftHost.BACKGROUND);
    }
  }

  private void sweep() {
    try {
      DurableFiles.list(folder.log()).stream()
          .filter(file -> String.valueOf(file.getFileName()).matches("log_\\d+-\\d+"))
          .forEach(PageCache::forget);
      Path checkpoint = folder.checkpoint();
      if (Files.getLastModifiedTime(checkpoint).toInstant().plus(COPYING).isBefore(Instant.now())) {
        PageCache.forget(checkpoint);
      }
    } catch (IOException e) {
      LOG.trace("Nothing to let out of the page cache", e);
    }
  }
}
