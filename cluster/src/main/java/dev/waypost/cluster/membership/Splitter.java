package dev.waypost.cluster.membership;

import java.util.concurrent.CompletableFuture;

/// The shard's side of a split.
@FunctionalInterface
public interface Splitter {
  /// On the shard's owner: gives the slots from `slot` on to a new shard with the same voters.
  /// Completes once that is committed, at once if it already was.
  CompletableFuture<Void> split(String group, int slot);
}
