package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.util.List;

/// Creates and deletes this node's replicas of one kind of group: shards, the catalog or control.
/// An implementation reopens by itself what is already on disk. Calls come one at a time, and may
/// block.
public interface ReplicaKind {
  /// Does nothing if the replica exists.
  ///
  /// @param founders the voters of a new cluster's group, or empty for a blank replica that waits
  ///   for the group's owner to add it
  void create(GroupPlacement placement, List<NodeId> founders) throws IOException;

  /// Closes a replica that its group no longer counts, and deletes its files.
  void delete(String group) throws IOException;
}
