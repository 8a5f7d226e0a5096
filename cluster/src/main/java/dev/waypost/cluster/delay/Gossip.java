package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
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
  private static final String METHOD = "shard.holdups";
  private static final Holdup.Kind[] KINDS = Holdup.Kind.values();

  /// Word loses this much at each node, so that it ends.
  private static final Duration HOP = Duration.ofMillis(30);

  private final Peers peers;
  private final Control control;
  private final Holdups holdups = new Holdups();

  public Gossip(Peers peers, Control control) {
    this.peers = peers;
    this.control = control;
    peers.register(METHOD, this::hear);
  }

  /// The holdups of the whole cluster.
  public List<Holdup> at(long nowNanos) {
    return holdups.at(nowNanos);
  }

  /// Tells of what this node sees. Other nodes learn of a renewal only now and then, so each is
  /// made to last that much longer.
  public void report(List<Holdup> seen, long nowNanos) {
    long spareNanos = Holdups.NEWS.toNanos();
    spread(
        seen.stream()
            .map(
                h ->
                    new Holdup(h.kind(), h.operator(), h.delayNanos(), h.untilNanos() + spareNanos))
            .toList(),
        nowNanos);
  }

  private CompletableFuture<byte[]> hear(byte[] word) {
    long nowNanos = System.nanoTime();
    List<Holdup> heard = new ArrayList<>();
    for (ByteReader in = new ByteReader(word); in.hasMore(); ) {
      heard.add(new Holdup(KINDS[in.u8()], in.text(), in.varint(), nowNanos + in.varint()));
    }
    spread(heard, nowNanos);
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private void spread(List<Holdup> seen, long nowNanos) {
    ByteWriter word = new ByteWriter();
    for (Holdup news : holdups.add(seen)) {
      long leftNanos = news.untilNanos() - nowNanos - HOP.toNanos();
      if (leftNanos > 0) {
        word.u8(news.kind().ordinal()).text(news.operator());
        word.varint(news.delayNanos()).varint(leftNanos);
      }
    }
    if (word.size() > 0) {
      byte[] bytes = word.toByteArray();
      for (NodeId neighbour : neighbours()) {
        var _ = peers.call(neighbour, METHOD, bytes, Holdup.GRACE);
      }
    }
  }

  /// A node that holds no replica yet takes requests all the same.
  private Collection<NodeId> neighbours() {
    ControlView view = control.view();
    Set<NodeId> neighbours = view.neighbours(peers.self().id());
    return !neighbours.isEmpty() || view.shardMap().all().isEmpty()
        ? neighbours
        : view.shardMap().at(0).holders().stream()
            .filter(n -> !n.equals(peers.self().id()))
            .toList();
  }
}
