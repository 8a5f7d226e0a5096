package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/// Gives this node's [NodeReport], and asks for those of others.
final class Reports {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final String VERSION =
      Objects.requireNonNullElse(Reports.class.getPackage().getImplementationVersion(), "unknown");

  private final Peers peers;
  private final RaftHost raft;
  private final Address listen;
  private final Path folder;
  private final BooleanSupplier overloaded;
  private final long startNanos = System.nanoTime();
  private volatile boolean stopping;

  Reports(Peers peers, RaftHost raft, Address listen, Path folder, BooleanSupplier overloaded) {
    this.overloaded = overloaded;
    this.peers = peers;
    this.raft = raft;
    this.listen = listen;
    this.folder = folder;
    peers.register(NodeReport.ASK, _ -> own());
  }

  long uptimeMillis() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  void announceStop() {
    stopping = true;
  }

  boolean isStopping() {
    return stopping;
  }

  /// Empty if the node does not answer.
  CompletableFuture<Optional<NodeReport>> ask(NodeId node) {
    return peers
        .call(node, NodeReport.ASK, true, TIMEOUT)
        .handle((report, _) -> Optional.ofNullable(report));
  }

  /// The reports of those that answer.
  Map<NodeId, NodeReport> askAll(Collection<NodeId> nodes) {
    Map<NodeId, NodeReport> reports = new ConcurrentHashMap<>();
    nodes.stream()
        .map(node -> ask(node).thenAccept(found -> found.ifPresent(r -> reports.put(node, r))))
        .toList()
        .forEach(CompletableFuture::join);
    return reports;
  }

  NodeReport own() {
    return new NodeReport(
        listen,
        VERSION,
        Level.KNOWN,
        uptimeMillis(),
        stopping,
        overloaded.getAsBoolean(),
        folder.toFile().getUsableSpace(),
        CpuLoad.MACHINE.get(),
        raft.groups().stream()
            .filter(group -> Placement.isShard(group.name()))
            .mapToLong(RaftGroup::submittedBytes)
            .sum(),
        raft.groups().stream().map(Reports::describe).toList());
  }

  private static NodeReport.Replica describe(RaftGroup group) {
    return new NodeReport.Replica(
        group.name(),
        group.isLeader(),
        group.term(),
        group.appliedIndex(),
        group.isCaughtUp(),
        group.voters());
  }
}
