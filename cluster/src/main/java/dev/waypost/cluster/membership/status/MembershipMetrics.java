package dev.waypost.cluster.membership.status;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.Supplier;

/// The cluster as this node sees it, without asking any other.
public record MembershipMetrics(Foothold foothold) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    gauge(registry, "cluster.members", "Nodes, up or not", () -> view().members().size());
    gauge(registry, "cluster.shards", "Shards", () -> view().shardMap().all().size());
    gauge(
        registry,
        "cluster.moves",
        "Groups being moved or split",
        () -> view().placements().stream().filter(group -> !group.isSettled()).count());
    gauge(
        registry,
        "cluster.groups.short",
        "Groups with fewer than three voters",
        () ->
            view().placements().stream()
                .map(GroupPlacement::replicas)
                .filter(replicas -> replicas.size() < GroupPlacement.SHARD_REPLICAS)
                .count());
    gauge(
        registry,
        "cluster.waits",
        "What this node holds back until an administrator confirms it",
        () -> foothold.doubts().open().size());
    gauge(
        registry,
        "control.version",
        "This node's copy of the control tables",
        () -> view().version());
    gauge(
        registry,
        "groups.ownerless",
        "Groups with a replica here that knows of no owner",
        () -> foothold.raft().groups().stream().filter(MembershipMetrics::isOwnerless).count());
    gauge(
        registry,
        "election.timeout.seconds",
        "The silence that this node bears of an owner, which is 1 unless it is short of CPU",
        () -> foothold.raft().patience().toMillis() / 1e3);
    gauge(
        registry,
        "neighbours.silent",
        "Nodes that share a group with this one and do not answer",
        () ->
            view().neighbours(self()).stream()
                .filter(node -> !foothold.directory().isAlive(node))
                .count());
  }

  private static boolean isOwnerless(RaftGroup group) {
    return group.leader() == null && !group.voters().isEmpty();
  }

  private static void gauge(
      MeterRegistry registry, String name, String help, Supplier<Number> value) {
    Gauge.builder("waypost." + name, value).description(help).register(registry);
  }

  private ControlView view() {
    return foothold.control().view();
  }

  private NodeId self() {
    return foothold.identity().id();
  }
}
