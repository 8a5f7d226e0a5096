package dev.waypost.server.ingest;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.server.problem.Problem;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Lets a save outlast its request. When the same rows are sent again they wait for the save that
/// is under way, or learn that it has ended well. Starting afresh would never finish a request that
/// takes longer than its sender waits, and would queue each copy behind the last. Thread-safe.
public final class SlowSaves {
  /// How often [#tick] is to be called.
  static final Duration TICK = Duration.ofMillis(500);

  /// From now on the sender may have given up.
  private static final Duration SLOW = Duration.ofSeconds(3);

  /// With the wait for credit, this is under the 30 s after which many clients and proxies give up.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

  private static final Duration REMEMBERED = Duration.ofMinutes(10);
  private static final int MOST_REMEMBERED = 50_000;

  private static final Hasher128 HASHER = Hashing.xxh3_128(new SecureRandom().nextLong());

  private record Key(String sender, HashValue128 rows) {}

  private record Request(
      Key key, long sinceNanos, CompletableFuture<Void> save, CompletableFuture<Void> answer) {}

  private final LongSupplier clock;
  private final Set<Request> unanswered = ConcurrentHashMap.newKeySet();
  private final Cache<Key, CompletableFuture<Void>> slow;

  /// `clock` gives nanoseconds.
  public SlowSaves(LongSupplier clock) {
    this.clock = clock;
    slow =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock::getAsLong)
            .expireAfterWrite(REMEMBERED)
            .maximumSize(MOST_REMEMBERED)
            .build();
  }

  /// Returns the answer to a request, and calls `start` unless a slow save has the same rows.
  ///
  /// @param listens whether the sender is still there to hear the answer
  public CompletableFuture<Void> answer(
      String sender,
      byte[] rows,
      int offset,
      int length,
      BooleanSupplier listens,
      Supplier<CompletableFuture<Void>> start) {
    Key key = new Key(sender, HASHER.hashBytesTo128Bits(rows, offset, length));
    CompletableFuture<Void> known = slow.getIfPresent(key);
    if (known != null && known.isDone()) {
      slow.invalidate(key);
    }
    CompletableFuture<Void> save =
        known == null || known.isCompletedExceptionally() ? start.get() : known;
    var request = new Request(key, clock.getAsLong(), save, save.copy());
    unanswered.add(request);
    return request
        .answer()
        .whenComplete(
            (_, failure) -> {
              unanswered.remove(request);
              if (failure == null && listens.getAsBoolean()) {
                slow.invalidate(key); // A further copy is a repeat, and is kept as one.
              }
            });
  }

  public void tick() {
    long nowNanos = clock.getAsLong();
    for (Request request : unanswered) {
      long waitedNanos = nowNanos - request.sinceNanos();
      if (waitedNanos > SLOW.toNanos()) {
        slow.put(request.key(), request.save());
      }
      if (waitedNanos > LONGEST_WAIT.toNanos()) {
        request
            .answer()
            .completeExceptionally(
                Problem.overloaded("these positions are still waiting their turn to be saved"));
      }
    }
  }
}
