package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.doubt.FirstClusters;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.RestoredCatalog;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// The cluster that a member would found if it came back with an empty disk while all others were
/// down. Its folder is that of a first start, so only its command line can prevent that. Where that
/// does not, the second cluster gives way once the first calls. If it has grown by then, it asks an
/// administrator: see [FirstClusters].
final class SecondCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Peers peers;
  private final Mirror mirror;
  private final FirstView views;
  private final Path stateFolder;
  private final FirstClusters firstClusters;
  private final CompletableFuture<String> claimed = new CompletableFuture<>();

  SecondCluster(
      Peers peers, Mirror mirror, FirstView views, Path stateFolder, FirstClusters firstClusters) {
    this.firstClusters = firstClusters;
    this.stateFolder = stateFolder;
    this.peers = peers;
    this.mirror = mirror;
    this.views = views;
  }

  /// Returns what stands in the way of founding a cluster that nothing asked for, if anything does.
  /// It throws if other machines may have one with this node's secret. On the loopback, that
  /// cluster's folders would be on this machine.
  static Optional<String> obstacleToFounding(NodeConfig config, Path dataFolder)
      throws IOException {
    if (!config.join().isEmpty() || config.initialNodes() > 1 || config.secret().isNew()) {
      return Optional.empty();
    }
    String otherwise = "To found a new cluster alone, start with --join " + config.advertise();
    if (!isLoopback(config.advertise())) {
      throw new IOException(
          "this folder is empty, and its secret may be that of a cluster which is down. Name all or"
              + " three of that cluster's nodes in --join. "
              + otherwise);
    }
    File[] beside = dataFolder.toAbsolutePath().normalize().resolveSibling("").toFile().listFiles();
    return Stream.ofNullable(config.restore() == null ? beside : null)
        .flatMap(Stream::of)
        .filter(folder -> isFellow(folder.toPath(), config))
        .findFirst()
        .map(
            folder ->
                "the cluster of "
                    + folder
                    + " has a member at this address, so start its nodes. "
                    + otherwise);
  }

  /// Whether a folder is that of a node whose cluster has a member at this address, and others.
  private static boolean isFellow(Path folder, NodeConfig config) {
    try {
      ControlView view = Mirror.savedIn(DataFolder.stateIn(folder));
      return view.members().size() > 1
          && view.hasMemberAt(config.advertise())
          && DataFolder.secretIn(folder)
              .map(JoinSecret::text)
              .equals(Optional.of(config.secret().text()));
    } catch (IOException _) {
      return false; // It is somebody else's.
    }
  }

  private static boolean isLoopback(Address address) {
    InetAddress resolved = new InetSocketAddress(address.host(), 0).getAddress();
    return resolved != null && resolved.isLoopbackAddress();
  }

  /// Completes, with the reason, once this node's cluster is known to be such a one.
  CompletableFuture<String> claimed() {
    return claimed;
  }

  /// A node of another cluster with the same secret has called. It must be part of a working group,
  /// so that no forgotten folder ends a cluster by being started. This blocks.
  void onCallFrom(Address caller) throws IOException {
    if (!hasFoundedAlone() || !isWorking(caller)) {
      return;
    }
    ControlView theirs = views.fetchFrom(caller);
    if (!isFirstCluster(theirs)) {
      return;
    }
    if (isAloneAsFounded(mirror.view())) {
      claimed.complete(
          "it began anew while the cluster of "
              + caller
              + ", which has a member at this address, was out of reach");
    } else {
      firstClusters.onCall(Founding.of(theirs).clusterId(), caller, peers.self().address());
    }
  }

  private boolean isWorking(Address node) {
    return Peers.await(peers.callAt(node, NodeReport.ASK, true, TIMEOUT)).replicas().stream()
        .anyMatch(NodeReport.Replica::current);
  }

  private boolean hasFoundedAlone() {
    List<NodeId> self = List.of(peers.self().id());
    return Founding.of(mirror.view()).placements().stream()
        .allMatch(placement -> placement.replicas().equals(self));
  }

  private boolean isAloneAsFounded(ControlView view) {
    return view.members().size() == 1
        && view.versionOf(Member.TABLE.name(), peers.self().id().text()) == Founding.VERSION;
  }

  /// A restore of any other backup than that cluster's own was meant, and is not the usual command.
  private boolean isFirstCluster(ControlView theirs) throws IOException {
    String backupId = Founding.of(mirror.view()).backupId();
    return theirs.hasMemberAt(peers.self().address())
        && (backupId == null
            || (backupId.equals(Founding.of(theirs).backupId())
                && RestoredCatalog.in(stateFolder).isPresent()));
  }
}
