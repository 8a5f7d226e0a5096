package dev.waypost.server.source;

import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The shards that no node can save to, as far as one reader knows. Their rows stay in the topic,
/// since another reader would do no better with them. For one thread.
final class KafkaStrandings {
  /// What is known of the other nodes.
  interface Cluster {
    SlotRange shardAt(int slot);

    /// Has several nodes try to save a row, which is its device's oldest unsaved one. Gives true
    /// only if it is the shard that fails, and not this node. Never fails.
    CompletableFuture<Boolean> isStranded(PositionWriter row);
  }

  private record Trial(PositionWriter row, CompletableFuture<Boolean> stranded) {}

  private final Cluster cluster;
  private final Map<SlotRange, Trial> shards = new HashMap<>();

  KafkaStrandings(Cluster cluster) {
    this.cluster = cluster;
  }

  Optional<SlotRange> at(int slot) {
    return shards.isEmpty()
        ? Optional.empty()
        : shards.keySet().stream().filter(slots -> slots.contains(slot)).findAny();
  }

  /// Begins to try the shard of a row that this node has failed to save, unless that has begun. The
  /// shard counts as stranded until a [#review] finds otherwise.
  CompletableFuture<Boolean> suspect(int slot, PositionWriter row) {
    SlotRange slots = at(slot).orElseGet(() -> cluster.shardAt(slot));
    return shards.computeIfAbsent(slots, _ -> trial(row)).stranded();
  }

  /// See [Cluster#isStranded]. The answer changes nothing here.
  CompletableFuture<Boolean> tryElsewhere(PositionWriter row) {
    return cluster.isStranded(row);
  }

  SlotRange shardAt(int slot) {
    return cluster.shardAt(slot);
  }

  /// Forgets the shards that some node has saved to, and tries the others again. Does not wait.
  void review() {
    shards.values().removeIf(trial -> !trial.stranded().getNow(true));
    shards.replaceAll((_, trial) -> trial.stranded().isDone() ? trial(trial.row()) : trial);
  }

  void clear() {
    shards.clear();
  }

  private Trial trial(PositionWriter row) {
    return new Trial(row, cluster.isStranded(row));
  }
}
