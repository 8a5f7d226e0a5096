package dev.waypost.server.ingest;

import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.owner.Cadence;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// What the ways in need from the cluster's shards. No method blocks.
public interface ShardAccess {
  /// Returns the shards' ranges in slot order. The same list is returned until they change.
  List<SlotRange> ranges();

  /// With the nodes of this rack, unless it is empty.
  Message.Layout layout(String rack);

  /// The time of day: by this node's clock, unless the others overrule it.
  long nowMillis();

  /// Whether unanswered batches for these slots are only waiting their turn at an owner that lives.
  boolean isOwnerHeard(SlotRange slots);

  /// Whether this node has long been unable to reach these slots.
  boolean isCutOffFrom(SlotRange slots);

  /// That of this node's owners.
  Cadence cadence();

  /// Saves validated rows on their shard, wherever its owner is. A refusal fails the future with a
  /// [dev.waypost.client.WaypostException].
  CompletableFuture<Message.Saved> append(Message.Append batch);
}
