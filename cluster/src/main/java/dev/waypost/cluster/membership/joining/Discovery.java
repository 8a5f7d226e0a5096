package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.ErasureList;
import dev.waypost.cluster.backup.RestoreRecord;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gets a node its first control view, from a cluster that exists or by founding one.
///
/// A node's circle is itself and its join addresses. A cluster is founded only when everyone in the
/// circle answers, has never been in a cluster, and names the same circle. So a wiped node cannot
/// start a rival while the nodes that know better are down. The lowest id founds, with every new
/// node that has called on it, once they all agree on the release and on the backup to start from.
public final class Discovery {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final Method<Greeting, Greeting> GREET =
      new Method<>("node.greet", Greeting.class, Greeting.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration QUIET_FOR = Duration.ofSeconds(3);

  private static final long MIN_PAUSE_MILLIS = 100;
  private static final long MAX_PAUSE_MILLIS = 2_000;

  /// Two heartbeats, in which an old cluster can claim a circle that was wiped as a whole.
  private static final Duration LISTEN_BEFORE_FOUNDING = Duration.ofMillis(2_500);

  /// @param isNew whether the node has never been in a cluster
  /// @param circle empty until all of it has answered
  /// @param level the highest [Level] that it knows; 0 from release 0.2.0
  /// @param backupId that of its `--restore`, which is empty if it cannot be read
  private record Greeting(
      Member from,
      boolean isNew,
      List<NodeId> circle,
      boolean inCluster,
      int level,
      @Nullable String backupId) {}

  private final Peers peers;
  private final Mirror mirror;
  private final FirstView firstView;
  private final AddressBook directory;
  private final NodeConfig config;
  private final Path dataFolder;
  private final Member self;
  private final boolean isNew;
  private final Map<Address, Greeting> newCallers = new ConcurrentHashMap<>();
  private volatile List<NodeId> circle = List.of();
  private volatile @Nullable String backupId;

  /// @param isNew whether this node's folder has never been part of a cluster
  public Discovery(
      Peers peers,
      Mirror mirror,
      AddressBook directory,
      NodeConfig config,
      Path dataFolder,
      boolean isNew) {
    this.dataFolder = dataFolder;
    this.peers = peers;
    this.mirror = mirror;
    firstView = new FirstView(peers, mirror);
    this.directory = directory;
    this.config = config;
    this.isNew = isNew;
    self = new Member(peers.self().id(), config.advertise(), config.rack(), Member.State.ACTIVE);
    backupId = config.restore() != null && isNew ? idOf(config.restore(), config) : null;
    peers.register(GREET, this::answer);
  }

  /// A node that joins a cluster has no use for its backup, so that may be gone.
  private static String idOf(ObjectStore backup, NodeConfig config) {
    try {
      return idOf(Backup.read(backup), ErasureList.read(config.erasures()), config);
    } catch (IOException _) {
      return "";
    }
  }

  /// Founders must agree on all of this, or their replicas would differ.
  private static String idOf(Backup backup, ErasureList erasures, NodeConfig config) {
    return backup.id() + erasures.fingerprint() + Objects.toString(config.restoreArchive(), "");
  }

  /// Returns once the mirror has a view, however long that takes.
  ///
  /// @param formerPeers where the cluster was when a state that is now set aside last saw it
  public void findCluster(List<Address> formerPeers) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    String logged = "";
    while (mirror.view().version() == 0) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      boolean mayFound =
          config.secret().isNew()
              || config.initialNodes() > 1
              || waited.compareTo(LISTEN_BEFORE_FOUNDING) > 0;
      String obstacle = tryOnce(formerPeers, mayFound);
      if (obstacle.isEmpty()) {
        return;
      }
      boolean early = waited.compareTo(QUIET_FOR) < 0;
      if (!early && !obstacle.equals(logged)) {
        LOG.warn("Waiting to join a cluster: {}", obstacle);
        logged = obstacle;
      }
      Thread.sleep(Math.clamp(waited.toMillis() / 10, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS));
    }
  }

  /// Throws if a member answers that runs too old a release. Its data opens here, but only once
  /// every node of that release has stopped.
  void refuseOldMembers() throws IOException {
    ControlView view = mirror.view();
    if (!Level.mayHaveTooOldMembers(view)) {
      return;
    }
    Greeting mine = greeting();
    Optional<Address> old =
        view.members().stream()
            .map(member -> peers.callAt(member.address(), GREET, mine, QUIET_FOR))
            .toList()
            .stream()
            .flatMap(call -> Stream.ofNullable(call.exceptionally(_ -> null).join()))
            .filter(reply -> reply.inCluster() && Level.isTooOld(reply.level(), view))
            .map(reply -> reply.from().address())
            .findFirst();
    if (old.isPresent()) {
      throw new IOException(
          ("the node at %s runs a release before 0.6.0, which cannot run beside this one. Stop"
                  + " every node and start them all with this release, or upgrade them to 0.6.0 first")
              .formatted(old.get()));
    }
  }

  /// Returns what is in the way, or nothing once there is a view.
  String tryOnce(List<Address> formerPeers, boolean mayFound) throws IOException {
    Greeting mine = greeting();
    CompletableFuture<Address> insider = new CompletableFuture<>();
    Queue<Greeting> replies = new ConcurrentLinkedQueue<>();
    Queue<Address> unasked = new ConcurrentLinkedQueue<>();
    Set<String> failures = new ConcurrentSkipListSet<>();
    CompletableFuture<?>[] calls =
        Stream.of(config.join(), formerPeers, directory.heardLately())
            .flatMap(List::stream)
            .distinct()
            .map(
                to ->
                    peers
                        .callAt(to, GREET, mine, TIMEOUT)
                        .handle(
                            (reply, failure) -> {
                              if (reply == null) {
                                return failures.add(Peers.messageOf(failure));
                              }
                              if (!reply.inCluster()) {
                                return replies.add(reply);
                              }
                              return (!isNew || config.join().contains(to))
                                  ? insider.complete(to)
                                  : unasked.add(to);
                            }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.anyOf(insider, CompletableFuture.allOf(calls)).join();
    try {
      if (insider.isDone()) {
        ControlView view = firstView.fetchFrom(insider.join());
        if (backupId != null && !backupId.isEmpty() && view.hasMemberAt(self.address())) {
          requireSameBackup(view, insider.join());
        }
        mirror.adopt(view);
        return "";
      }
      if (rejoin(unasked, mayFound)) {
        return "";
      }
    } catch (PeerException e) {
      return Peers.messageOf(e);
    }
    if (!isNew) {
      return "this folder's earlier data was set aside or damaged, and no node that answers knows"
          + " the cluster. If the data was moved here on purpose, see 'waypost cluster override"
          + " --help'. "
          + String.join("; ", failures);
    }
    return failures.isEmpty() ? tryToFound(replies, mayFound) : String.join("; ", failures);
  }

  /// A cluster also calls on join addresses that it no longer has a member at, so a new node goes
  /// unasked only to one that has a member at its address. With a backup, only the cluster's own
  /// shows that this is the member's usual command and no drill.
  ///
  /// @param callers nodes in a cluster that have called on this one, and are not in its `--join`
  /// @param mayFound until then, a view that lacks this address may just be a moment old
  private boolean rejoin(Collection<Address> callers, boolean mayFound) throws IOException {
    ObjectStore restore = config.restore();
    for (Address caller : callers) {
      ControlView view = firstView.fetchFrom(caller);
      if (view.hasMemberAt(self.address())) {
        requireSameBackup(view, caller);
        mirror.adopt(view);
        return true;
      }
    }
    if (mayFound && !callers.isEmpty() && restore == null && config.join().isEmpty()) {
      // Senders and new nodes that still go by this address would end up in the wrong cluster.
      throw new IOException(
          ("the running cluster at %1$s names this address in --join, but has no member here. To"
                  + " join it, start with --join %1$s. To found another cluster, use another"
                  + " secret, or --join %2$s")
              .formatted(callers.iterator().next(), self.address()));
    }
    return false;
  }

  FirstView firstView() {
    return firstView;
  }

  private void requireSameBackup(ControlView view, Address from) throws IOException {
    ObjectStore restore = config.restore();
    if (restore != null && !Backup.read(restore).id().equals(Founding.of(view).backupId())) {
      throw new IOException(
          "the running cluster at "
              + from
              + " has a member at this address, and did not begin from this backup. To rejoin"
              + " it, start without --restore. To restore, stop all its nodes first, or use other"
              + " addresses");
    }
  }

  private String tryToFound(Collection<Greeting> replies, boolean mayFound) throws IOException {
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
    ErasureList erasures = ErasureList.read(config.erasures());
    Backup backup = config.restore() == null ? null : erasures.addTo(Backup.read(config.restore()));
    backupId = backup == null ? null : idOf(backup, erasures, config);
    Map<Address, Greeting> founders = new HashMap<>(newCallers);
    replies.forEach(reply -> founders.put(reply.from().address(), reply));
    founders.put(self.address(), greeting());
    for (Greeting founder : founders.values()) {
      if (founder.level() < Level.KNOWN) {
        return founder.from().address() + " runs an older release than this node";
      }
      if (!Objects.equals(founder.backupId(), backupId)) {
        return founder.from().address()
            + " and this node differ in --restore; give every founder the same backup, --erasures and --restore-archive, or none";
      }
    }
    if (!circle.getFirst().equals(self.id())) {
      return "node " + circle.getFirst() + " is to found it";
    }
    if (founders.size() < config.initialNodes()) {
      return founders.size() + " of the " + config.initialNodes() + " initial nodes are here";
    }
    if (!mayFound) {
      return "an earlier cluster may yet call on this address";
    }
    Optional<String> obstacle = SecondCluster.obstacleToFounding(config, dataFolder);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    found(founders.values().stream().map(Greeting::from).toList(), backup);
    return "";
  }

  private void found(Collection<Member> founders, @Nullable Backup backup) throws IOException {
    Backup noted =
        backup == null
            ? null
            : RestoreRecord.addTo(backup, Objects.requireNonNull(config.restore()));
    ControlView first = Founding.firstView(founders, config.initialShards(), noted);
    mirror.adopt(first);
    LOG.info(
        "Founded a cluster of {} node(s) and {} shards",
        founders.size(),
        first.shardMap().all().size());
  }

  private Greeting answer(Greeting caller) {
    ControlView view = mirror.view();
    if (view.version() > 0) {
      if (Level.isTooOld(caller.level(), view)) {
        throw new IllegalStateException(
            "the release at " + caller.from().address() + " is too old for this cluster");
      }
      return new Greeting(self, false, List.of(), true, Level.KNOWN, null);
    }
    if (caller.isNew()) {
      newCallers.put(caller.from().address(), caller);
    }
    return greeting();
  }

  private Greeting greeting() {
    return new Greeting(self, isNew, circle, false, Level.KNOWN, backupId);
  }
}
