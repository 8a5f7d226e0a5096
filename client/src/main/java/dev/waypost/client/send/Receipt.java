package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import java.util.concurrent.CompletableFuture;

/// The outcome of one `send`, whose rows may lie in many batches.
///
/// Holds are added under the sender's lock and given back by its pump thread. The `send` itself has
/// finished adding by the time the pump, under the same lock, first sees one of its batches.
final class Receipt {
  final CompletableFuture<Void> saved = new CompletableFuture<>();

  /// Since when its rows have been waiting to be saved, by [System#nanoTime].
  final long sinceNanos;

  private int holds;

  Receipt(long sinceNanos) {
    this.sinceNanos = sinceNanos;
  }

  void hold() {
    holds++;
  }

  void release() {
    if (--holds == 0) {
      saved.complete(null);
    }
  }

  void fail(WaypostException failure) {
    saved.completeExceptionally(failure);
  }
}
