package dev.waypost.cluster.route;

import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// Finds out when every shard has logged a catalog version. However many edits wait, one round of
/// questions is under way at a time.
final class CatalogSpread {
  private static final String QUESTION = "catalog-version";
  private static final Duration ROUND = Duration.ofSeconds(2);

  private final Questions questions;
  private final NavigableMap<Long, CompletableFuture<Void>> waiting = new TreeMap<>();
  private long everywhere;
  private boolean asking;

  CatalogSpread(Questions questions) {
    this.questions = questions;
    questions.serve(QUESTION, Shards.Freshness.COMMITTED, CatalogSpread::answer);
  }

  /// Fails with a `TimeoutException`. What is chained to it must not block.
  synchronized CompletableFuture<Void> await(long version, Duration timeout) {
    if (version <= everywhere) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> reached =
        new CompletableFuture<Void>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    CompletableFuture<Void> earlier = waiting.put(version, reached);
    if (earlier != null) {
      var _ = reached.thenRun(() -> earlier.complete(null));
    }
    if (!asking) {
      asking = true;
      Thread.startVirtualThread(this::askUntilDone);
    }
    return reached;
  }

  private void askUntilDone() {
    for (long wanted = next(0); wanted > 0; ) {
      byte[] request = new ByteWriter().varint(wanted).toByteArray();
      long deadline = System.nanoTime() + ROUND.toNanos();
      wanted =
          next(
              questions
                  .askAll(SlotRange.ALL, QUESTION, request, deadline)
                  .thenApply(
                      answers ->
                          answers.stream()
                              .mapToLong(answer -> new ByteReader(answer.bytes()).varint())
                              .min()
                              .orElseThrow())
                  .exceptionallyCompose(
                      _ ->
                          new CompletableFuture<Long>()
                              .completeOnTimeout(0L, 50, TimeUnit.MILLISECONDS))
                  .join());
    }
  }

  /// Takes in what a round found, and gives the version to ask for next, or 0 to stop.
  private long next(long reached) {
    List<CompletableFuture<Void>> due;
    long wanted;
    synchronized (this) {
      everywhere = Math.max(everywhere, reached);
      due = List.copyOf(waiting.headMap(everywhere, true).values());
      waiting.headMap(everywhere, true).clear();
      waiting.values().removeIf(CompletableFuture::isDone);
      asking = !waiting.isEmpty();
      wanted = asking ? waiting.firstKey() : 0;
    }
    due.forEach(waiter -> waiter.complete(null));
    return wanted;
  }

  private static byte[] answer(Shard shard, byte[] request) throws InterruptedException {
    long wanted = new ByteReader(request).varint();
    shard.awaitCatalogVersion(wanted, System.nanoTime() + ROUND.toNanos() / 2);
    if (shard.catalogVersion() < wanted && !shard.isOwner()) {
      throw new NotLeaderException("this node no longer owns " + shard.group());
    }
    return new ByteWriter().varint(shard.catalogVersion()).toByteArray();
  }
}
