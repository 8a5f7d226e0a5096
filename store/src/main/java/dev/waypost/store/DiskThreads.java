package dev.waypost.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/// Keeps reads of segments off virtual threads. A read holds its carrier, so on a disk that hangs a
/// few would stop every virtual thread of the node.
final class DiskThreads {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("segments-", 0).factory());

  @FunctionalInterface
  interface Read<T> {
    T run() throws IOException;
  }

  private DiskThreads() {}

  /// An interrupt does not end the wait, since the read may be changing the caller's state.
  static <T> T run(Read<T> read) throws IOException {
    if (!Thread.currentThread().isVirtual()) {
      return read.run();
    }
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
