package dev.waypost.cluster.raft;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/// The replies to entries that a leader has yet to give. Thread-safe.
final class OwedReplies {
  private final Map<Object, CompletableFuture<byte[]>> owed = new ConcurrentHashMap<>();

  CompletableFuture<byte[]> expect(Supplier<CompletableFuture<byte[]>> request) {
    var reply = new CompletableFuture<byte[]>();
    var ticket = new Object();
    owed.put(ticket, reply);
    var _ =
        request
            .get()
            .handle(
                (bytes, failure) -> {
                  owed.remove(ticket);
                  return failure == null
                      ? reply.complete(bytes)
                      : reply.completeExceptionally(failure);
                });
    return reply;
  }

  void failAll(NotLeaderException cause) {
    for (CompletableFuture<byte[]> reply : owed.values()) {
      reply.completeExceptionally(cause);
    }
    owed.values().removeIf(CompletableFuture::isDone);
  }
}
