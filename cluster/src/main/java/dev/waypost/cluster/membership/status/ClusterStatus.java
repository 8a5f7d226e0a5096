package dev.waypost.cluster.membership.status;

import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The cluster as its nodes report it now. This is the body of `GET /v1/cluster`.
///
/// @param restoredFrom the id of the backup that it began from, if any
/// @param serving every group has an owner
/// @param healthy besides, every replica is up, current and has room, so any one node may stop.
///   Never with two nodes, where neither may.
/// @param settled every replica is so, and nothing is left to move, split or hand over
/// @param problems one sentence for each thing that needs attention
/// @param waits what is held back for an administrator's word. Each is among the `problems` too
/// @param criticalRacks the racks whose loss would stop a shard, as things are now
public record ClusterStatus(
    String id,
    @Nullable String restoredFrom,
    boolean serving,
    boolean healthy,
    boolean settled,
    List<String> problems,
    List<Wait> waits,
    List<String> criticalRacks,
    List<Node> nodes,
    Group control,
    Group catalog,
    List<Group> shards) {

  /// Release 0.5.0 gives no `waits`.
  public ClusterStatus {
    waits = Objects.requireNonNullElse(waits, List.of());
  }

  /// @param name see [dev.waypost.cluster.doubt.Doubt#word]
  /// @param command the one that ends it
  public record Wait(String name, String reason, String command) {
    public String text() {
      return reason + " To confirm, run: " + command;
    }

    static Wait of(String name, String reason) {
      return new Wait(name, reason, Doubt.commandFor(name));
    }
  }

  /// A member. `listen`, `version` and the figures after them are absent while it is not `up`.
  ///
  /// @param state `active`, `draining`, `drained` or `leaving`
  /// @param replicas how many shards it holds
  /// @param owns how many of them it owns
  public record Node(
      NodeId id,
      Address address,
      String rack,
      String state,
      boolean up,
      int replicas,
      int owns,
      @Nullable Address listen,
      @Nullable String version,
      @Nullable Long uptimeS,
      @Nullable Long diskFreeBytes) {}

  /// A shard, or the control or catalog group.
  ///
  /// @param state `serving`, `moving`, `splitting`, `degraded`, `electing` or `no_quorum`
  /// @param waitingFor its replicas that are down, blank, behind or out of room
  public record Group(
      String name,
      int fromSlot,
      int toSlot,
      String state,
      @Nullable NodeId owner,
      long term,
      long appliedIndex,
      List<NodeId> replicas,
      List<NodeId> movingTo,
      List<NodeId> waitingFor) {}
}
