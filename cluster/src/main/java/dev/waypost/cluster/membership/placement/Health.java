package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.SlotRange;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/// What the planner knows of the nodes. One that is in neither set is silent, and is waited for.
///
/// @param up answered lately
/// @param dead silent or unable to write for so long that their replicas are rebuilt elsewhere
/// @param full have less than their reserve of disk free, or can run none of their replicas
/// @param cramped are full or were so lately, and may well be again once they take a replica
/// @param fewestShards those that their devices call for
/// @param quickSlots a shard with no more has so few devices that nobody notices its split
/// @param unsettled see [Aftermath]
public record Health(
    Set<NodeId> up,
    Set<NodeId> dead,
    Set<NodeId> full,
    Set<NodeId> cramped,
    int fewestShards,
    int quickSlots,
    Set<NodeId> unsettled) {
  /// One thread judges a shard, and a cold takeover loads all of its devices.
  private static final int MOST_DEVICES_A_SHARD = 1_000_000;

  /// Of nodes that all have room.
  public Health(Set<NodeId> up, Set<NodeId> dead) {
    this(up, dead, new HashSet<>(), new HashSet<>(), 1, SlotRange.SLOTS, Set.of());
  }

  /// It goes by the devices in a slot, so a shard that is reported twice or not at all, as in a
  /// split or a failover, makes no difference.
  public Health withDevicesOf(Collection<NodeReport> reports) {
    long devices = 0;
    long slots = 0;
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.owner() && replica.slots() != null) {
          devices += replica.devices();
          slots += replica.slots().size();
        }
      }
    }
    return withDevices(devices * SlotRange.SLOTS / Math.max(1, slots));
  }

  Health withDevices(long devices) {
    int shards = (int) Math.ceilDiv(devices, MOST_DEVICES_A_SHARD);
    long slots = Shard.LARGE_DEVICES * SlotRange.SLOTS / Math.max(Shard.LARGE_DEVICES, devices);
    // Rounded, since balancing waits while the health changes.
    int quick = Integer.highestOneBit((int) slots);
    return new Health(up, dead, full, cramped, Math.max(1, shards), quick, unsettled);
  }

  public Health withUnsettled(Set<NodeId> nodes) {
    return new Health(up, dead, full, cramped, fewestShards, quickSlots, nodes);
  }

  /// Counts as dead these nodes, which answer but can hold no replica.
  public Health without(Collection<NodeId> unfit) {
    Health rest =
        new Health(
            new HashSet<>(up),
            new HashSet<>(dead),
            full,
            cramped,
            fewestShards,
            quickSlots,
            unsettled);
    unfit.forEach(rest.up::remove);
    rest.dead.addAll(unfit);
    return rest;
  }
}
