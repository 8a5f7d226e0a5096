package dev.waypost.cluster.membership;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The shard's side of a split.
public interface Splitter {
  /// The slots of this node's replica, as far as it has applied. Empty if it is no running shard.
  Optional<SlotRange> slotsOf(String group);

  /// On the shard's owner: gives the slots from `slot` on to a new shard with the same voters.
  /// Completes once that is applied, at once if it already was. It may take effect although it
  /// fails.
  CompletableFuture<Void> split(String group, int slot);

  /// The same, but makes no new shard, for slots that have one already.
  CompletableFuture<Void> shed(String group, int slot);

  /// Starts the shard with `part` of the slots of this node's replica of `source`, from all that
  /// the replica holds, with this node as its only voter.
  void salvage(String source, SlotRange part) throws IOException, InterruptedException;
}
