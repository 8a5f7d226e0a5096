package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.stream.Stream;

/// Where one Raft group lives, and what is under way for it. The planner sets `target` or
/// `splitAt`; the group's owner does the work and clears them.
///
/// @param slots a shard's slots; all of them for the control and catalog groups
/// @param replicas its voters as last confirmed, in the order in which they should own it
/// @param target the voters it is moving to, or empty
/// @param splitAt the slot at which it is being split, or 0
public record GroupPlacement(
    String group, SlotRange slots, List<NodeId> replicas, List<NodeId> target, int splitAt) {
  public static final Table<GroupPlacement> TABLE = new Table<>("placements", GroupPlacement.class);
  public static final int SHARD_REPLICAS = 3;
  public static final String CONTROL = "control";
  public static final String CATALOG = "catalog";

  private static final String SHARD_PREFIX = "shard-";

  public GroupPlacement {
    replicas = List.copyOf(replicas);
    target = List.copyOf(target);
  }

  /// Voters of the control and catalog groups. All nodes depend on them, so large clusters have 5.
  public static int coordinatingReplicas(int nodes) {
    return nodes >= 10 ? 5 : 3;
  }

  public static GroupPlacement of(String group, SlotRange slots, List<NodeId> replicas) {
    return new GroupPlacement(group, slots, replicas, List.of(), 0);
  }

  public static GroupPlacement ofShard(SlotRange slots, List<NodeId> replicas) {
    return of(shardGroup(slots.from()), slots, replicas);
  }

  /// A shard is named after its first slot, which a split never changes.
  public static String shardGroup(int firstSlot) {
    return SHARD_PREFIX + firstSlot;
  }

  public static boolean isShard(String group) {
    return group.startsWith(SHARD_PREFIX);
  }

  public boolean isShard() {
    return isShard(group);
  }

  /// Every node that may hold a replica now, the likeliest owner first. Look for the owner here.
  public List<NodeId> holders() {
    return target.isEmpty()
        ? replicas
        : Stream.concat(replicas.stream(), target.stream()).distinct().toList();
  }

  /// The voters once any move has ended.
  public List<NodeId> wanted() {
    return target.isEmpty() ? replicas : target;
  }

  public boolean isSettled() {
    return target.isEmpty() && splitAt == 0;
  }

  public GroupPlacement settledOn(List<NodeId> voters) {
    return of(group, slots, voters);
  }

  public GroupPlacement movingTo(List<NodeId> voters) {
    return new GroupPlacement(group, slots, replicas, voters, 0);
  }

  public GroupPlacement splittingAt(int slot) {
    return new GroupPlacement(group, slots, replicas, List.of(), slot);
  }
}
