package dev.waypost.cluster.membership.report;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The shard's side of a split or a hand-over.
public interface Splitter {
  /// The slots of this node's replica, as far as it has applied. Empty if it is no running shard.
  Optional<SlotRange> slotsOf(String group);

  /// The devices of a shard that this node owns, or else 0.
  long devicesOf(String group);

  /// On a group's owner: whether that follower has shown that it could take over at once.
  default boolean isWarm(RaftGroup group, NodeId follower) {
    return true;
  }

  /// On a group's owner: whether some follower holds its state in memory.
  default boolean hasStandby(RaftGroup group) {
    return true;
  }

  /// On the shard's owner: gives the slots from `slot` on to a new shard with the same voters.
  /// Completes once that is applied, at once if it already was. It may take effect although it
  /// fails.
  CompletableFuture<Void> split(String group, int slot);

  /// The same, but makes no new shard, for slots that have one already.
  CompletableFuture<Void> shed(String group, int slot);

  /// The slots of each copy that this node has kept of a half whose split it missed.
  List<SlotRange> missedHalves() throws IOException;

  void forgetMissedHalf(SlotRange half) throws IOException;

  /// Starts the shard with these slots, with this node as its only voter, from a replica that has
  /// yet to split them off, or else from one of the [#missedHalves].
  void salvage(SlotRange part) throws IOException, InterruptedException;

  /// The slots that a shard had at a checkpoint.
  SlotRange slotsAt(InputStream checkpoint) throws IOException;
}
