package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// How far the log that Ratis holds in memory is also on disk, as told by the code that syncs it.
/// Whatever confirms, applies or stands for election asks here.
///
/// Ratis's own flush index will not do. It drops entries from memory at once and from the disk
/// later, and until then the index vouches for the entries that have taken their places.
public final class SyncedLog {
  private static final long NONE = Long.MAX_VALUE;

  private static final Duration WRITER_PATIENCE = Duration.ofMinutes(1);

  /// By folder, since Ratis gives its writer nothing else.
  private static final Map<Path, SyncedLog> OPEN = new ConcurrentHashMap<>();

  private final Path directory;
  private final FlushMark mark;
  private final FlushMark.Writer marker;
  private final Ballot ballot;
  private final Consumer<IOException> onFailure;
  private final NavigableMap<Long, CompletableFuture<Boolean>> waiting = new TreeMap<>();
  private volatile long index;
  private volatile long markedIndex;
  private volatile @Nullable Thread writer;
  private int queuedTruncations;
  private long firstTruncated = NONE;
  private boolean closed;

  /// Held while the note of a truncation is written or removed.
  private final Object noting = new Object();

  /// All up to `index` must be synced.
  SyncedLog(
      Path directory, FlushMark mark, Ballot ballot, long index, Consumer<IOException> onFailure)
      throws IOException {
    this.onFailure = onFailure;
    this.directory = directory.toRealPath();
    this.mark = mark;
    marker = mark.newWriter();
    this.ballot = ballot;
    this.index = index;
    OPEN.put(this.directory, this);
  }

  /// The record for the log that this file of Ratis's belongs to.
  public static SyncedLog of(Path file) throws IOException {
    SyncedLog log = OPEN.get(Objects.requireNonNull(file.getParent()).toRealPath());
    if (log == null) {
      throw new IOException("the replica of " + file + " has stopped");
    }
    return log;
  }

  /// Ratis syncs its files but not their names.
  public void onSegmentCreated() throws IOException {
    writer = Thread.currentThread();
    DurableFiles.sync(directory);
  }

  public void beforeWrite(long term) {
    writer = Thread.currentThread();
    ballot.syncTerm(term);
  }

  public Ballot ballot() {
    return ballot;
  }

  /// The writer has synced the entries up to this one, which may have been truncated meanwhile.
  public void onSynced(long written) {
    try {
      synchronized (this) {
        long kept = Math.min(written, firstTruncated - 1);
        if (closed || kept <= index) {
          return;
        }
        marker.raise(kept);
        markedIndex = kept;
      }
      marker.sync();
    } catch (IOException e) {
      throw failure(e);
    }

    List<CompletableFuture<Boolean>> reached;
    synchronized (this) {
      long kept = Math.min(written, firstTruncated - 1);
      if (closed || kept <= index) {
        return;
      }
      index = kept;
      reached = take(waiting.headMap(kept, true));
    }
    reached.forEach(waiter -> waiter.complete(true));
  }

  /// The last entry that would survive a power cut, in the log or the checkpoint.
  long index() {
    return index;
  }

  /// Changes with each of the two syncs that entries take, so it stands still only if the disk
  /// does.
  long progress() {
    return index + markedIndex;
  }

  /// Gives true once [#index] has reached `wanted`, or false if the replica stops first.
  synchronized CompletableFuture<Boolean> reaches(long wanted) {
    return index >= wanted || closed
        ? CompletableFuture.completedFuture(index >= wanted)
        : waiting.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
  }

  /// Waits for [#reaches].
  boolean await(long wanted) {
    return index >= wanted || reaches(wanted).join();
  }

  /// Ratis is dropping the entries from `first` on, and has not yet replaced any.
  ///
  /// Its writer calls `get` on the result right after it has cut the files, which is the only sign
  /// that it gives. Without that call, nothing from `first` on would ever be confirmed.
  CompletableFuture<Void> truncating(long first) {
    synchronized (noting) {
      long from;
      synchronized (this) {
        queuedTruncations++;
        from = firstTruncated = Math.min(firstTruncated, first);
        index = Math.min(index, first - 1);
      }
      try {
        LogInspector.noteTruncation(directory, from);
      } catch (IOException e) {
        throw failure(e);
      }
    }
    return new CompletableFuture<>() {
      @Override
      public Void get() throws ExecutionException, InterruptedException {
        writer = Thread.currentThread();
        try {
          onTruncated();
        } catch (IOException e) {
          throw failure(e);
        }
        complete(null);
        return super.get();
      }
    };
  }

  /// From now on [#index] does not rise.
  void close() {
    List<CompletableFuture<Boolean>> left;
    synchronized (this) {
      closed = true;
      left = take(waiting);
    }
    left.forEach(waiter -> waiter.complete(false));
  }

  /// Once Ratis has closed the log. It gives up on a writer whose disk hangs, and that one would go
  /// on to change the files under the next run.
  void awaitWriter() throws InterruptedException, IOException {
    OPEN.remove(directory, this);
    Thread last = writer;
    // Closing would wait for a sync that hangs. The collector closes what that thread lets go of.
    if (last == null || last.join(WRITER_PATIENCE)) {
      marker.close();
    }
  }

  private void onTruncated() throws IOException {
    synchronized (noting) {
      long first;
      synchronized (this) {
        if (--queuedTruncations > 0) {
          return;
        }
        first = firstTruncated;
      }
      LogInspector.finishTruncation(directory, first, mark);
      synchronized (this) {
        firstTruncated = NONE;
      }
    }
  }

  /// Unchecked, since Ratis passes over an `IOException` in a truncation.
  private UncheckedIOException failure(IOException cause) {
    onFailure.accept(cause);
    return new UncheckedIOException(cause);
  }

  private static List<CompletableFuture<Boolean>> take(Map<Long, CompletableFuture<Boolean>> part) {
    List<CompletableFuture<Boolean>> taken = new ArrayList<>(part.values());
    part.clear();
    return taken;
  }
}
