package dev.waypost.cluster.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// The shards that have left one kind of question unanswered. Readers do not wait for them again,
/// page after page, but one question at a time goes on until one is answered. Thread-safe.
final class Laggards {
  /// A question that fails sooner has kept nobody waiting, and may have been at fault itself.
  private static final Duration LONG_WAIT = Duration.ofMillis(400);

  private final LongSupplier clock;

  /// By a slot of each: whether a question is under way.
  private final Map<Integer, AtomicBoolean> asking = new ConcurrentHashMap<>();

  /// `clock` gives nanoseconds.
  Laggards(LongSupplier clock) {
    this.clock = clock;
  }

  /// Puts the question, or fails at once.
  <T> CompletableFuture<T> ask(int slot, Supplier<CompletableFuture<T>> question) {
    AtomicBoolean underWay = asking.get(slot);
    if (underWay == null) {
      long askedNanos = clock.getAsLong();
      return question
          .get()
          .whenComplete(
              (_, failure) -> {
                if (failure != null && clock.getAsLong() - askedNanos > LONG_WAIT.toNanos()) {
                  asking.putIfAbsent(slot, new AtomicBoolean());
                }
              });
    }
    if (underWay.compareAndSet(false, true)) {
      var _ =
          CompletableFuture.completedFuture(question)
              .thenCompose(Supplier::get)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      asking.remove(slot, underWay);
                    }
                    underWay.set(false);
                  });
    }
    return CompletableFuture.failedFuture(new IOException("it does not answer"));
  }
}
