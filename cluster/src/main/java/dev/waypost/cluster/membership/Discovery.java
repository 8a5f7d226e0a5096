package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gets a node its first control view, from a cluster that exists or by founding one.
///
/// A node's circle is itself and its join addresses. A cluster is founded only when everyone in the
/// circle answers, has never been in a cluster, and names the same circle. So a wiped node cannot
/// start a rival while the nodes that know better are down. The lowest id founds, with every new
/// node that has called on it.
public final class Discovery {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final Method<Greeting, Greeting> GREET =
      new Method<>("node.greet", Greeting.class, Greeting.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration QUIET_FOR = Duration.ofSeconds(3);

  /// Two heartbeats, in which an old cluster can claim a wiped node that was given no join address.
  private static final Duration LISTEN_BEFORE_FOUNDING_ALONE = Duration.ofMillis(2_500);

  /// @param isNew whether the node has never been in a cluster
  /// @param circle empty until all of it has answered
  /// @param view in the reply of a node that is in a cluster
  private record Greeting(
      Member from, boolean isNew, List<NodeId> circle, @Nullable ControlView view) {}

  private final Peers peers;
  private final Mirror mirror;
  private final Directory directory;
  private final NodeConfig config;
  private final Member self;
  private final boolean isNew;
  private final Map<Address, Member> newCallers = new ConcurrentHashMap<>();
  private volatile List<NodeId> circle = List.of();

  /// @param isNew whether this node's folder has never been part of a cluster
  public Discovery(
      Peers peers, Mirror mirror, Directory directory, NodeConfig config, boolean isNew) {
    this.peers = peers;
    this.mirror = mirror;
    this.directory = directory;
    this.config = config;
    this.isNew = isNew;
    self = new Member(peers.self().id(), config.advertise(), config.rack(), Member.State.ACTIVE);
    peers.register(GREET, this::answer);
  }

  /// Returns once the mirror has a view, however long that takes.
  ///
  /// @param formerPeers where the cluster was when a state that is now set aside last saw it
  public void findCluster(List<Address> formerPeers) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    String logged = "";
    while (mirror.view().version() == 0) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      boolean mayFoundAlone =
          config.secret().isNew() || waited.compareTo(LISTEN_BEFORE_FOUNDING_ALONE) > 0;
      String obstacle = tryOnce(formerPeers, mayFoundAlone);
      if (obstacle.isEmpty()) {
        return;
      }
      boolean early = waited.compareTo(QUIET_FOR) < 0;
      if (!early && !obstacle.equals(logged)) {
        LOG.warn("Waiting to join a cluster: {}", obstacle);
        logged = obstacle;
      }
      Thread.sleep(early ? 100 : 500);
    }
  }

  /// Returns what is in the way, or nothing once there is a view.
  private String tryOnce(List<Address> formerPeers, boolean mayFoundAlone) throws IOException {
    Map<Address, CompletableFuture<Greeting>> calls = new LinkedHashMap<>();
    Greeting mine = new Greeting(self, isNew, circle, null);
    Stream.of(config.join(), formerPeers, directory.heardLately())
        .flatMap(List::stream)
        .forEach(to -> calls.computeIfAbsent(to, _ -> peers.callAt(to, GREET, mine, TIMEOUT)));
    List<Greeting> replies = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (CompletableFuture<Greeting> call : calls.values()) {
      try {
        Greeting reply = Peers.await(call);
        if (reply.view() != null) {
          mirror.adopt(reply.view());
          return "";
        }
        replies.add(reply);
      } catch (PeerException e) {
        failures.add(e.getMessage());
      }
    }
    if (!isNew) {
      return "this folder's earlier data was set aside or damaged, and no node that answers knows"
          + " the cluster. If the data was moved here on purpose, see 'waypost cluster override"
          + " --help'. "
          + String.join("; ", failures);
    }
    return failures.isEmpty() ? tryToFound(replies, mayFoundAlone) : String.join("; ", failures);
  }

  private String tryToFound(List<Greeting> replies, boolean mayFoundAlone) throws IOException {
    List<Member> members =
        Stream.concat(replies.stream().map(Greeting::from), Stream.of(self)).toList();
    circle = members.stream().map(Member::id).distinct().sorted().toList();
    for (Greeting reply : replies) {
      if (!reply.isNew()) {
        return reply.from().address() + " was in a cluster before, and cannot found a new one";
      }
      if (!reply.circle().equals(circle)) {
        return reply.from().address() + " has not reached the same nodes as this one's --join";
      }
    }
    if (!circle.getFirst().equals(self.id())) {
      return "node " + circle.getFirst() + " is to found it";
    }
    Map<Address, Member> founders = new HashMap<>(newCallers);
    members.forEach(member -> founders.put(member.address(), member));
    if (founders.size() < config.initialNodes()) {
      return founders.size() + " of the " + config.initialNodes() + " initial nodes are here";
    }
    if (circle.size() == 1 && !mayFoundAlone) {
      return "an earlier cluster may yet call on this address";
    }
    found(founders.values());
    return "";
  }

  private void found(Collection<Member> founders) throws IOException {
    ControlView first =
        Founding.firstView(
            founders,
            config.initialShards(),
            config.restore() == null ? null : Backup.read(config.restore()));
    mirror.adopt(first);
    LOG.info(
        "Founded a cluster of {} node(s) and {} shards",
        founders.size(),
        first.shardMap().all().size());
  }

  private Greeting answer(Greeting caller) {
    ControlView view = mirror.view();
    if (view.version() > 0) {
      return new Greeting(self, false, List.of(), view);
    }
    if (caller.isNew()) {
      newCallers.put(caller.from().address(), caller.from());
    }
    return new Greeting(self, isNew, circle, null);
  }
}
