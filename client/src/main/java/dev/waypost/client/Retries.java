package dev.waypost.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/// Repeats a blocking request while its failures are transient and the client's patience lasts,
/// which counts from the first failure.
final class Retries {
  private static final int MAX_PAUSE_MILLIS = 250;

  interface Attempt<T> {
    T run() throws IOException, InterruptedException;
  }

  private Retries() {}

  static <T> T run(ClientOptions options, Attempt<T> attempt) {
    long firstFailureNanos = 0;
    try {
      for (int failures = 0; ; failures++) {
        WaypostException failure;
        try {
          return attempt.run();
        } catch (IOException e) {
          failure = Connection.failure("the cluster", e);
        } catch (WaypostException e) {
          failure = e;
        }
        long nowNanos = System.nanoTime();
        firstFailureNanos = failures == 0 ? nowNanos : firstFailureNanos;
        Duration pause = failure.retryAfter().plusMillis(backOffMillis(failures));
        if (!failure.isTransient()
            || pause.plusNanos(nowNanos - firstFailureNanos).compareTo(options.patience()) >= 0) {
          throw failure;
        }
        options.onRetry().accept(failure);
        Thread.sleep(pause);
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /// Waits for `future`, throwing what it failed with.
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw WaypostException.from(e);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /// Keeps the thread's interrupt and returns the failure that reports it.
  static WaypostException interrupted() {
    Thread.currentThread().interrupt();
    return new WaypostException(WaypostException.CANCELLED, "interrupted");
  }

  private static int backOffMillis(int failures) {
    return ThreadLocalRandom.current().nextInt(Math.min(MAX_PAUSE_MILLIS, 20 * failures) + 1);
  }
}
