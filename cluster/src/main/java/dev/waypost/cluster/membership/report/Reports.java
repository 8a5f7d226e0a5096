package dev.waypost.cluster.membership.report;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.DiskSpace;
import dev.waypost.model.Causes;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Gives this node's [NodeReport], and asks for those of others.
public final class Reports {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final String HAS_TIME = "node.hasTime";
  private static final String VERSION =
      Objects.requireNonNullElse(Reports.class.getPackage().getImplementationVersion(), "unknown");

  private final Peers peers;
  private final RaftHost raft;
  private final Splitter splitter;
  private final Address listen;
  private final Path folder;
  private final Identity identity;
  private final BooleanSupplier overloaded;
  private final Supplier<@Nullable String> memoryRefusal;
  private final BooleanSupplier rescuing;
  private final Supplier<Set<NodeId>> awaited;
  private final Doubts doubts;
  private final long startNanos = System.nanoTime();
  private final Promptness promptness = new Promptness(startNanos);
  private final LateShare lateShare = new LateShare(startNanos);
  private volatile boolean stopping;

  public Reports(
      Peers peers,
      RaftHost raft,
      Splitter splitter,
      Address listen,
      Path folder,
      BooleanSupplier overloaded,
      Supplier<@Nullable String> memoryRefusal,
      BooleanSupplier rescuing,
      Supplier<Set<NodeId>> awaited,
      Doubts doubts,
      Identity identity) {
    this.doubts = doubts;
    this.identity = identity;
    this.awaited = awaited;
    this.overloaded = overloaded;
    this.memoryRefusal = memoryRefusal;
    this.rescuing = rescuing;
    this.peers = peers;
    this.raft = raft;
    this.splitter = splitter;
    this.listen = listen;
    this.folder = folder;
    peers.register(NodeReport.ASK, _ -> own());
    peers.register(
        HAS_TIME,
        _ ->
            CompletableFuture.completedFuture(
                Json.write(promptness.isPrompt() && !stopping && !overloaded.getAsBoolean())));
  }

  public long uptimeMillis() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  public Promptness promptness() {
    return promptness;
  }

  /// Keeps the [#promptness] up to date. To be called several times a second.
  public void watchLogs() {
    Map<String, Promptness.Ends> led = new HashMap<>();
    for (RaftGroup group : raft.groups()) {
      LogEnd end = group.isLeader() ? group.logEnd() : null;
      if (end != null && GroupPlacement.isShard(group.name())) {
        Map<NodeId, Long> followers = new HashMap<>();
        var voters = group.members();
        var voting =
            group.followers().stream().filter(each -> voters.contains(each.voter())).toList();
        voting.forEach(each -> followers.merge(each.voter().node(), each.matchIndex(), Math::max));
        boolean allAnswer =
            voting.stream().allMatch(each -> each.heardWithin(Follower.SLOWEST_ANSWER));
        led.put(
            group.name(),
            new Promptness.Ends(end.index(), group.syncedIndex(), followers, allAnswer));
      }
    }
    promptness.look(led, System.nanoTime());
    lateShare.look(overloaded.getAsBoolean(), System.nanoTime());
  }

  public void announceStop() {
    stopping = true;
  }

  public boolean isStopping() {
    return stopping;
  }

  /// Empty if the node does not answer.
  public CompletableFuture<Optional<NodeReport>> ask(NodeId node) {
    return peers
        .call(node, NodeReport.ASK, true, TIMEOUT)
        .handle((report, _) -> Optional.ofNullable(report));
  }

  /// Whether a node saves its own shards' entries on time, and could take more. A whole report
  /// would not get through a link that is full. Empty if the node does not answer.
  public CompletableFuture<Optional<Boolean>> hasTime(NodeId node) {
    return peers
        .call(Lane.WORD, node, HAS_TIME, Body.of(new byte[0]), TIMEOUT)
        .handle((answer, _) -> Optional.ofNullable(answer).map(a -> Json.read(a, Boolean.class)));
  }

  /// The reports of those that answer.
  public Map<NodeId, NodeReport> askAll(Collection<NodeId> nodes) {
    Map<NodeId, NodeReport> reports = new ConcurrentHashMap<>();
    nodes.stream()
        .map(node -> ask(node).thenAccept(found -> found.ifPresent(r -> reports.put(node, r))))
        .toList()
        .forEach(CompletableFuture::join);
    return reports;
  }

  /// Those of these nodes that answer, be it only that they have no report to give yet.
  public Set<NodeId> running(Collection<NodeId> nodes) {
    Set<NodeId> running = ConcurrentHashMap.newKeySet();
    nodes.stream()
        .map(
            node ->
                peers
                    .call(node, NodeReport.ASK, true, TIMEOUT)
                    .handle((_, failure) -> isAnswer(failure) && running.add(node)))
        .toList()
        .forEach(CompletableFuture::join);
    return running;
  }

  private static boolean isAnswer(@Nullable Throwable failure) {
    return failure == null
        || (Causes.unwrap(failure) instanceof PeerException refusal
            && refusal.reason() == PeerException.Reason.FAILED);
  }

  public NodeReport own() {
    List<NodeReport.Replica> replicas = raft.groups().stream().map(this::describe).toList();
    var disk = new DiskSpace(folder.toFile());
    return new NodeReport(
        listen,
        VERSION,
        Level.KNOWN,
        uptimeMillis(),
        stopping,
        overloaded.getAsBoolean(),
        lateShare.get(),
        disk.freeBytes(),
        disk.reserveBytes(),
        disk.isFull(),
        CpuLoad.MACHINE.get(),
        CpuLoad.MACHINE.stolenShare(),
        raft.groups().stream()
            .filter(group -> GroupPlacement.isShard(group.name()))
            .mapToLong(RaftGroup::submittedBytes)
            .sum(),
        replicas,
        storedBesides(replicas),
        missedHalves(),
        new NotRestored(folder).hasAny(),
        awaited.get(),
        identity.isUnwritable(),
        rescuing.getAsBoolean(),
        doubts.open(),
        memoryRefusal.get());
  }

  private List<SlotRange> missedHalves() {
    try {
      return splitter.missedHalves();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> storedBesides(List<NodeReport.Replica> replicas) {
    Set<String> running =
        replicas.stream()
            .filter(replica -> replica.log() != null)
            .map(NodeReport.Replica::group)
            .collect(Collectors.toSet());
    try {
      return raft.stored().stream().filter(name -> !running.contains(name)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeReport.Replica describe(RaftGroup group) {
    return new NodeReport.Replica(
        group.name(),
        group.isLeader(),
        group.term(),
        group.appliedIndex(),
        group.isCaughtUp(),
        group.voters(),
        group.logEnd(),
        splitter.slotsOf(group.name()).orElse(null),
        splitter.devicesOf(group.name()));
  }
}
