package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Causes;
import dev.waypost.model.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Brings each node's holdups to every shard.
///
/// A sender's requests mix devices of all shards, so positions for a healthy shard can be stuck
/// behind others. Word spreads between nodes that share a group, over the connections that they
/// have anyway, so its cost does not grow with the cluster. Thread-safe, and never blocks.
public final class Gossip {
  private static final String METHOD = "shard.holdups.senders";

  /// Release 0.2.0's, which has no senders and no [Holdup.Kind#BEHIND].
  private static final String PLAIN_METHOD = "shard.holdups";

  private static final Holdup.Kind[] KINDS = Holdup.Kind.values();

  /// Word loses this much at each node, so that it ends.
  private static final Duration HOP = Duration.ofMillis(30);

  private final Peers peers;
  private final Control control;
  private final Holdups holdups = new Holdups();

  public Gossip(Peers peers, Control control) {
    this.peers = peers;
    this.control = control;
    peers.register(METHOD, word -> hear(word, true));
    peers.register(PLAIN_METHOD, word -> hear(word, false));
  }

  /// The holdups of the whole cluster.
  public List<Holdup> at(long nowNanos) {
    return holdups.at(nowNanos);
  }

  /// Tells of what this node sees. Other nodes learn of a renewal only now and then, so each is
  /// made to last that much longer.
  public void report(List<Holdup> seen, long nowNanos) {
    long spareNanos = Holdups.NEWS.toNanos();
    spread(seen.stream().map(holdup -> holdup.lasting(spareNanos)).toList(), nowNanos);
  }

  /// Gives whether a node answers, if only to say that it is starting.
  public CompletableFuture<Boolean> ping(NodeId node) {
    return peers
        .call(Lane.CONTROL, node, PLAIN_METHOD, Body.of(new byte[0]), Holdup.GRACE)
        .handle(
            (_, failure) ->
                failure == null
                    || (Causes.unwrap(failure) instanceof PeerException refusal
                        && refusal.reason() == PeerException.Reason.FAILED));
  }

  /// Whether every node can tell senders that mix operators apart.
  public boolean namesSenders() {
    return !Level.isBeforeV3(control.view());
  }

  private CompletableFuture<byte[]> hear(byte[] word, boolean withSenders) {
    long nowNanos = System.nanoTime();
    List<Holdup> heard = new ArrayList<>();
    for (ByteReader in = new ByteReader(word); in.hasMore(); ) {
      heard.add(
          new Holdup(
              KINDS[in.u8()],
              in.text(),
              withSenders ? in.i64() : Origin.ANONYMOUS,
              in.varint(),
              nowNanos + in.varint()));
    }
    spread(heard, nowNanos);
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private void spread(List<Holdup> seen, long nowNanos) {
    boolean withSenders = namesSenders();
    ByteWriter word = new ByteWriter();
    for (Holdup news : holdups.add(withSenders ? seen : plain(seen))) {
      long leftNanos = news.untilNanos() - nowNanos - HOP.toNanos();
      if (leftNanos > 0) {
        word.u8(news.kind().ordinal()).text(news.operator());
        if (withSenders) {
          word.i64(news.sender());
        }
        word.varint(news.delayNanos()).varint(leftNanos);
      }
    }
    if (word.size() > 0) {
      byte[] bytes = word.toByteArray();
      for (NodeId neighbour : neighbours()) {
        var _ = peers.call(neighbour, withSenders ? METHOD : PLAIN_METHOD, bytes, Holdup.GRACE);
      }
    }
  }

  private static List<Holdup> plain(List<Holdup> holdups) {
    return holdups.stream()
        .filter(holdup -> holdup.kind() != Holdup.Kind.BEHIND)
        .map(Holdup::widened)
        .toList();
  }

  /// A node that holds no replica yet takes requests all the same.
  public Collection<NodeId> neighbours() {
    ControlView view = control.view();
    Set<NodeId> neighbours = view.neighbours(peers.self().id());
    return !neighbours.isEmpty() || view.shardMap().all().isEmpty()
        ? neighbours
        : view.shardMap().at(0).holders().stream()
            .filter(n -> !n.equals(peers.self().id()))
            .toList();
  }
}
