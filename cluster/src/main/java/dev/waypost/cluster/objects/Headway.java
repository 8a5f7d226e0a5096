package dev.waypost.cluster.objects;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkClientException;

/// Ends one request to a store once it has stood still for too long. The SDK's own deadlines cannot
/// end a write that blocks, nor an answer that has begun. Interrupting a virtual thread closes the
/// socket that it waits on, so the request runs on one.
final class Headway {
  private final Duration patience;
  private volatile long movedNanos = System.nanoTime();

  Headway(Duration patience) {
    this.patience = patience;
  }

  /// A body whose sending counts as headway, so that a slow link is not taken for a stalled one.
  InputStream sending(byte[] body) {
    return new ByteArrayInputStream(body) {
      @Override
      public synchronized int read(byte[] into, int offset, int length) {
        movedNanos = System.nanoTime();
        return super.read(into, offset, length);
      }
    };
  }

  <T> T await(Supplier<T> request) {
    var task = new FutureTask<>(request::get);
    Thread.startVirtualThread(task);
    try {
      while (true) {
        long sinceNanos = movedNanos;
        try {
          return task.get(
              sinceNanos + patience.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          if (movedNanos == sinceNanos) {
            throw SdkClientException.create(
                "the request stood still for " + patience.toSeconds() + " s");
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SdkClientException.create("the request was interrupted", e);
    } finally {
      task.cancel(true);
    }
  }
}
