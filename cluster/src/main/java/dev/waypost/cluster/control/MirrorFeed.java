package dev.waypost.cluster.control;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// Keeps the [Mirror] current by long polls, and answers those of other nodes.
///
/// A node polls one control replica, so the cost is one connection per node. When none answers, as
/// after a long absence during which they all moved, it asks any node that it knows.
public final class MirrorFeed implements AutoCloseable {
  private static final Method<Poll, News> POLL =
      new Method<>("control.poll", Poll.class, News.class);
  private static final Duration WAIT = Duration.ofSeconds(5);

  /// How often, in one wait, a source checks that it is still current.
  private static final int LOOKS = 5;

  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int ASKED_AT_ONCE = 8;

  private record Poll(String clusterId, long knownVersion) {}

  /// @param current whether the source is a control replica that hears its leader
  private record News(Delta delta, boolean current) {}

  private final Peers peers;
  private final Mirror mirror;
  private final String clusterId;
  private final List<Address> joinAddresses;
  private final BooleanSupplier hasCurrentReplica;
  private final Chore chore;
  private final Chore askingAround;

  /// The last poll found no current source.
  private volatile boolean isAdrift;

  private int turn = ThreadLocalRandom.current().nextInt(1 << 20);
  private int misses;

  public MirrorFeed(
      Peers peers,
      Mirror mirror,
      String clusterId,
      List<Address> joinAddresses,
      BooleanSupplier hasCurrentReplica) {
    this.peers = peers;
    this.mirror = mirror;
    this.clusterId = clusterId;
    this.joinAddresses = joinAddresses;
    this.hasCurrentReplica = hasCurrentReplica;
    peers.register(POLL, this::answer);
    chore = new Chore("follow the control group", PAUSE, this::poll);
    askingAround =
        new Chore("ask other nodes for the control tables", WAIT.dividedBy(LOOKS), this::askAround);
  }

  @Override
  public void close() {
    chore.close();
    askingAround.close();
  }

  private News answer(Poll poll) {
    if (!poll.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(peers.self() + " is in another cluster");
    }
    // Waiting at a source that is cut off from the leader would only delay the poller's news.
    boolean current = hasCurrentReplica.getAsBoolean();
    for (int i = 0; current && i < LOOKS; i++) {
      if (mirror.newerThan(poll.knownVersion(), WAIT.dividedBy(LOOKS)).join()) {
        break;
      }
      current = hasCurrentReplica.getAsBoolean();
    }
    return new News(Delta.toSend(mirror.view(), poll.knownVersion(), peers), current);
  }

  private void poll() throws InterruptedException {
    if (hasCurrentReplica.getAsBoolean()) {
      isAdrift = false;
      return;
    }
    ControlView known = mirror.view();
    List<NodeId> replicas = known.placement(GroupPlacement.CONTROL).replicas();
    boolean anyNode = misses >= replicas.size();
    List<Address> sources =
        anyNode
            ? Stream.concat(known.members().stream().map(Member::address), joinAddresses.stream())
                .toList()
            : replicas.stream()
                .flatMap(id -> known.member(id).stream())
                .map(Member::address)
                .toList();
    isAdrift =
        sources.isEmpty() || !pull(sources.get(anyNode ? anyOf(sources) : turn % sources.size()));
    if (!isAdrift) {
      misses = 0;
      // Changes come faster in a larger cluster. This holds all polls to about 1,000 a second.
      Thread.sleep(known.members().size());
    } else if (anyNode) {
      misses = 0;
      Thread.sleep(Duration.ofMillis(500));
    } else {
      misses++;
      turn++;
    }
  }

  /// Polls over dead links take long to fail, and meanwhile a node that can still reach some shards
  /// would serve revoked keys.
  private void askAround() {
    if (isAdrift) {
      List<Member> members = new ArrayList<>(mirror.view().members());
      Collections.shuffle(members);
      members.stream()
          .limit(ASKED_AT_ONCE)
          .forEach(member -> Thread.startVirtualThread(() -> pull(member.address())));
    }
  }

  /// Returns whether the source is worth asking again.
  private boolean pull(Address source) {
    Poll poll = new Poll(clusterId, mirror.view().version());
    try {
      News news = Peers.await(peers.callAt(source, POLL, poll, WAIT.plusSeconds(2)));
      mirror.advance(news.delta(), peers);
      return news.current();
    } catch (PeerException _) {
      return false;
    }
  }

  private static int anyOf(List<Address> sources) {
    return ThreadLocalRandom.current().nextInt(sources.size());
  }
}
