package dev.waypost.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/// Keeps reads of segments off virtual threads. A read holds its carrier, so on a disk that hangs a
/// few would stop every virtual thread of the node.
final class DiskThreads {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("segments-", 0).factory());

  /// Further readers wait, and take no thread of the system meanwhile.
  static final int MOST_THREADS = 128;

  /// These are apart, so that an archive which hangs holds up no read of the disk.
  private static final Semaphore ON_DISK = new Semaphore(MOST_THREADS, true);

  private static final Semaphore IN_ARCHIVE = new Semaphore(MOST_THREADS, true);

  @FunctionalInterface
  interface Read<T> {
    T run() throws IOException;
  }

  private DiskThreads() {}

  /// An interrupt does not end the wait, since the read may be changing the caller's state.
  static <T> T run(Read<T> read) throws IOException {
    return run(false, read);
  }

  static <T> T run(boolean isArchived, Read<T> read) throws IOException {
    if (!Thread.currentThread().isVirtual()) {
      return read.run();
    }
    Semaphore turns = isArchived ? IN_ARCHIVE : ON_DISK;
    turns.acquireUninterruptibly();
    try {
      return runApart(read);
    } finally {
      turns.release();
    }
  }

  private static <T> T runApart(Read<T> read) throws IOException {
    var result = new CompletableFuture<T>();
    THREADS.execute(
        () -> {
          try {
            result.complete(read.run());
          } catch (IOException | RuntimeException | Error e) {
            result.completeExceptionally(new CompletionException(e));
          }
        });
    try {
      return result.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw e;
      }
    }
  }
}
