package dev.waypost.cluster.shard;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The maker of a shard's entries, as its replica sees it. It lasts for as long as the replica
/// leads.
public interface Ownership {
  /// Makes one for a replica that has become the leader in that term.
  interface Factory {
    Ownership of(ShardMachine machine, Shard shard, Surroundings node, long term);
  }

  void start();

  /// Does not wait. What it still logs comes before any entry of a later owner.
  void stop();

  CompletableFuture<Void> log(Command command);

  /// See [Followers#prepareToSplit].
  CompletableFuture<Void> prepareToSplit();

  /// Why it would refuse these rows now, for a full disk or an operator's limit, if it would.
  Optional<String> objectionTo(byte[] rows);

  /// Whether backlog has lately had to wait long for its entries.
  boolean isInStorm();

  /// Called on the apply thread.
  void onApplied(ShardMachine.Progress progress);

  /// Refuses these operators' positions, each with its reason, until called again.
  void refuse(Map<String, String> reasonByOperator);
}
