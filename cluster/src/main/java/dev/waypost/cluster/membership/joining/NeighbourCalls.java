package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Once a second, raises this node's generation and tells the nodes that it shares a group with.
/// There are a dozen or so of those at any cluster size. Their answers say who is alive, and
/// whether any of them remembers this node's disk further on than it is.
public final class NeighbourCalls implements AutoCloseable {
  /// Nodes whose groups went on without them by override. Their data must never be used again.
  public static final Table<Boolean> BARRED = new Table<>("barred", Boolean.class);

  private static final Logger LOG = LoggerFactory.getLogger(NeighbourCalls.class);
  private static final Method<Beat, Echo> BEAT = new Method<>("node.beat", Beat.class, Echo.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final String IS_STRANGER = " is in another cluster";

  private record Beat(String clusterId, Peer from, Identity.Generation generation) {}

  /// @param objection why the sender's data cannot be trusted, or empty
  private record Echo(Peer from, String objection) {}

  private final Peers peers;
  private final Identity identity;
  private final Mirror mirror;
  private final AddressBook directory;
  private final List<Address> joinAddresses;
  private final CompletableFuture<String> distrusted = new CompletableFuture<>();
  private final Chore raiser;
  private final Chore beater;

  private final Witnesses witnesses;
  private final AtomicReference<@Nullable Address> stranger = new AtomicReference<>();

  private final Set<NodeId> greetedBack = ConcurrentHashMap.newKeySet();
  private volatile Set<NodeId> greeted = Set.of();

  public NeighbourCalls(
      Peers peers, Identity identity, Mirror mirror, AddressBook directory, List<Address> join) {
    this.peers = peers;
    this.identity = identity;
    this.mirror = mirror;
    this.directory = directory;
    joinAddresses = join;
    witnesses = new Witnesses(identity, mirror.view().neighbours(identity.id()));
    raiser = new Chore("raise the generation", INTERVAL, identity::raise);
    beater =
        new Chore(
            "send heartbeats",
            INTERVAL,
            () -> {
              var _ = beat();
            });
    peers.register(BEAT, this::answer);
    mirror.watch(
        view -> {
          if (!greeted.containsAll(view.neighbours(identity.id()))) {
            beater.wake();
          }
        });
  }

  static boolean isBarred(ControlView view, NodeId node) {
    return view.get(BARRED, node.text()).isPresent();
  }

  /// Asks every neighbour that answers in a few seconds, so that [#distrusted] is up to date.
  public void consultNeighbours() {
    beat().join();
  }

  Witnesses witnesses() {
    return witnesses;
  }

  /// A node of another cluster that has called since this was last asked.
  Optional<Address> takeStranger() {
    return Optional.ofNullable(stranger.getAndSet(null));
  }

  /// Completes, with the reason, when a peer shows that this node's data cannot be trusted.
  public CompletableFuture<String> distrusted() {
    return distrusted;
  }

  /// Saves and tells one more generation, so that no earlier state of the disk passes for the last,
  /// and what this node remembers of its peers is on disk too.
  @Override
  public void close() {
    beater.close();
    raiser.close();
    if (distrusted.isDone()) {
      return;
    }
    try {
      identity.raise();
      beat().completeOnTimeout(null, INTERVAL.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (IOException e) {
      LOG.debug("The last generation was not saved", e);
    }
  }

  private CompletableFuture<Void> beat() {
    ControlView view = mirror.view();
    if (view.version() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    NodeId self = identity.id();
    identity.forgetPeersUnless(peer -> view.member(peer).isPresent());
    Set<NodeId> neighbours = view.neighbours(self);
    greeted = neighbours;
    witnesses.retain(neighbours);
    Set<Address> addresses = new HashSet<>();
    neighbours.forEach(node -> directory.addressOf(node).ifPresent(addresses::add));
    idleMembersOf(view, self).forEach(node -> directory.addressOf(node).ifPresent(addresses::add));
    if (!neighbours.stream().allMatch(directory::isAlive)
        || view.placement(GroupPlacement.CONTROL).replicas().contains(self)) {
      // They may have new addresses, which the control group cannot record without a quorum. And an
      // empty node where others join must not found a second cluster.
      addresses.addAll(joinAddresses);
    }
    addresses.remove(peers.self().address());
    Beat beat = new Beat(Founding.of(view).clusterId(), peers.self(), identity.generation());
    return CompletableFuture.allOf(
        addresses.stream().map(address -> call(address, beat)).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> call(Address address, Beat beat) {
    return peers
        .callAt(address, BEAT, beat, TIMEOUT)
        .thenAccept(echo -> hear(beat, echo))
        .exceptionally(
            failure -> {
              // A member that has lost its disk may have founded a cluster of its own.
              if (Peers.messageOf(failure).endsWith(IS_STRANGER)) {
                witnesses.awaited().stream()
                    .filter(node -> directory.addressOf(node).equals(Optional.of(address)))
                    .forEach(witnesses::onGone);
              }
              return null;
            });
  }

  /// A member that holds nothing has no neighbours, so it is left to the nodes of some shard. If it
  /// comes back with an empty disk, they tell it that there is a cluster.
  private static Stream<NodeId> idleMembersOf(ControlView view, NodeId self) {
    Set<NodeId> holders =
        view.placements().stream().flatMap(p -> p.holders().stream()).collect(Collectors.toSet());
    List<GroupPlacement> shards = view.shardMap().all();
    return view.members().stream()
        .map(Member::id)
        .filter(node -> !holders.contains(node))
        .filter(
            node ->
                shards
                    .get(Math.floorMod(node.text().hashCode(), shards.size()))
                    .replicas()
                    .contains(self));
  }

  private void hear(Beat beat, Echo echo) {
    directory.heardFrom(echo.from());
    if (echo.objection().isEmpty()) {
      witnesses.onConsent(echo.from().id(), beat.generation().now());
      replacedBy(echo.from()).forEach(witnesses::onGone);
    } else {
      distrusted.complete(echo.from() + " " + echo.objection());
    }
  }

  /// The members at whose address a new node answers.
  private Stream<NodeId> replacedBy(Peer peer) {
    ControlView view = mirror.view();
    return view.member(peer.id()).filter(own -> !own.address().equals(peer.address())).isPresent()
        ? Stream.empty()
        : view.members().stream()
            .filter(member -> member.address().equals(peer.address()))
            .map(Member::id)
            .filter(node -> !node.equals(peer.id()));
  }

  private Echo answer(Beat beat) {
    ControlView view = mirror.view();
    NodeId sender = beat.from().id();
    if (view.version() > 0 && !Founding.of(view).clusterId().equals(beat.clusterId())) {
      stranger.set(beat.from().address());
      throw new IllegalArgumentException(peers.self() + IS_STRANGER);
    }
    if (isBarred(view, sender)) {
      return echo("says that the cluster went on without it, by override");
    }
    if (!identity.accept(sender, beat.generation())) {
      return echo("remembers a later generation of it");
    }
    directory.heardFrom(beat.from());
    if (witnesses.isUnconsulted(sender) && greetedBack.add(sender)) {
      beater.wake();
    }
    return echo("");
  }

  private Echo echo(String objection) {
    return new Echo(peers.self(), objection);
  }
}
