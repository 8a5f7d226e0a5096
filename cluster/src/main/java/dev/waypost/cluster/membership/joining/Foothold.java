package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.ControlGroup;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.doubt.FirstClusters;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import dev.waypost.cluster.peer.PeerTls;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Shunned;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// A node that knows who it is and which cluster it is in: all that shards and the catalog stand
/// on.
///
/// @param distrusted completes, with the reason, if a peer later shows that the data was rolled
///   back
/// @param refused fails if a member turns up later whose release cannot run beside this one
/// @param claimed completes, with the reason, if this node must give up a [SecondCluster]
public record Foothold(
    NodeConfig config,
    Path stateFolder,
    Identity identity,
    Witnesses witnesses,
    Doubts doubts,
    Mirror mirror,
    AddressBook directory,
    Peers peers,
    RaftHost raft,
    ControlGroup control,
    PrometheusMeterRegistry registry,
    CompletableFuture<String> distrusted,
    CompletableFuture<Void> refused,
    CompletableFuture<String> claimed) {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

  private static final int MAX_FORMER_PEERS = 16;

  /// Checks the folder, with the peers that answer, before Raft opens anything in it. Then waits
  /// until there is a cluster to be part of.
  ///
  /// @param parts takes what is opened, also if this fails
  /// @param onReturn is run early if the folder is a member's. It stays where it is until the parts
  ///   have been closed
  public static Foothold gain(DataFolder folder, NodeConfig config, Parts parts, Runnable onReturn)
      throws IOException, InterruptedException {
    while (true) {
      Identity identity = folder.identify();
      if (identity.hasFounded()) {
        onReturn.run();
      }
      PeerTls tls = PeerTls.of(config.secret());
      Mirror mirror = parts.add(new Mirror(folder.state()));
      AddressBook directory = new AddressBook(mirror);
      var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      Peer self = new Peer(identity.id(), config.advertise());
      Peers peers =
          parts.add(Peers.listen(self, config.listen(), tls, directory::addressOf, registry));
      NeighbourCalls neighbours =
          parts.add(new NeighbourCalls(peers, identity, mirror, directory, config.join()));
      neighbours.consultNeighbours();
      if (neighbours.distrusted().isDone()) {
        parts.close();
        folder.setAside(neighbours.distrusted().join());
        continue;
      }
      Optional<Path> setAside = folder.lastSetAside();
      boolean isNew = !identity.hasFounded() && setAside.isEmpty();
      Discovery discovery = new Discovery(peers, mirror, directory, config, folder.root(), isNew);
      discovery.refuseOldMembers();
      Witnesses witnesses = neighbours.witnesses();
      Shunned shunned =
          new Shunned(
              witnesses::isUnconsulted,
              node -> NeighbourCalls.isBarred(mirror.view(), node),
              node -> witnesses.awaited().contains(node));
      RaftHost raft = parts.add(new RaftHost(raftFolder(folder), peers, shunned));
      ControlGroup control = new ControlGroup(peers, raft, mirror);
      discovery.findCluster(setAside.isEmpty() ? List.of() : membersIn(setAside.get()));
      discovery.refuseOldMembers();
      CompletableFuture<Void> refused = new CompletableFuture<>();
      parts.add(new Chore("look for old releases", LOOK_AGAIN, () -> watch(discovery, refused)));
      var doubts = new Doubts();
      doubts.add(Doubt.KEYS, new SuspendedKeys(control));
      doubts.add(Doubt.ERASURES, new DoubtedErasures(control));
      FirstClusters firsts = doubts.add(Doubt.APART, new FirstClusters(control));
      var second = new SecondCluster(peers, mirror, discovery.firstView(), folder.state(), firsts);
      parts.add(
          new Chore(
              "look for this node's first cluster",
              LOOK_AGAIN,
              () -> Chore.each(neighbours.takeStranger().stream().toList(), second::onCallFrom)));
      return new Foothold(
          config,
          folder.state(),
          identity,
          witnesses,
          doubts,
          mirror,
          directory,
          peers,
          raft,
          control,
          registry,
          neighbours.distrusted(),
          refused,
          second.claimed());
    }
  }

  private static void watch(Discovery discovery, CompletableFuture<Void> refused) {
    try {
      discovery.refuseOldMembers();
    } catch (IOException e) {
      refused.completeExceptionally(e);
    }
  }

  /// See [DataFolder#vouchFor]. Gives the id under which the node will start.
  public static NodeId vouchFor(DataFolder folder) throws IOException {
    ControlView view = Mirror.savedIn(folder.state());
    return folder
        .vouchFor(
            node ->
                !NeighbourCalls.isBarred(view, node)
                    && view.placements().stream().anyMatch(p -> p.holders().contains(node)))
        .id();
  }

  /// See [RaftHost#bringBack].
  public static void bringBack(DataFolder folder, String group) throws IOException {
    if (Mirror.savedIn(folder.state()).get(GroupPlacement.TABLE, group).isEmpty()) {
      throw new IOException(folder.root() + " knows no group '" + group + "'");
    }
    RaftHost.bringBack(raftFolder(folder), group);
  }

  private static Path raftFolder(DataFolder folder) {
    return folder.state().resolve("raft");
  }

  private static List<Address> membersIn(Path state) throws IOException {
    return Mirror.savedIn(state).members().stream()
        .map(Member::address)
        .limit(MAX_FORMER_PEERS)
        .toList();
  }
}
