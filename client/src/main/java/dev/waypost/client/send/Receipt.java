package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// The outcome of one `send`, whose rows may lie in many batches.
///
/// Holds are added under the sender's lock and given back by its pump thread. The `send` itself has
/// finished adding by the time the pump, under the same lock, first sees one of its batches.
final class Receipt {
  final CompletableFuture<Void> saved = new CompletableFuture<>();

  /// Since when its rows have been waiting to be saved, by [System#nanoTime].
  final long sinceNanos;

  private int holds;
  private @Nullable WaypostException refusal;

  Receipt(long sinceNanos) {
    this.sinceNanos = sinceNanos;
  }

  void hold() {
    holds++;
  }

  void release() {
    if (--holds > 0) {
      return;
    }
    if (refusal == null) {
      saved.complete(null);
    } else {
      fail(refusal);
    }
  }

  /// Some of its rows will be released unsaved. It fails only once the rest are saved.
  void onGivenUp(WaypostException cause) {
    refusal = cause;
  }

  void fail(WaypostException failure) {
    saved.completeExceptionally(failure);
  }
}
