package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Causes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// Brings each node's holdups to every shard.
///
/// A sender's requests mix devices of all shards, so positions for a healthy shard can be stuck
/// behind others. Word spreads between nodes that share a group, over the connections that they
/// have anyway, so its cost does not grow with the cluster. A node whose calls do not get out gives
/// its word in answer to a [#ping]. Thread-safe, and never blocks.
public final class Gossip {
  private static final String METHOD = "shard.holdups.senders";

  private static final Holdup.Kind[] KINDS = Holdup.Kind.values();

  /// Word loses this much at each node, so that it ends.
  private static final Duration HOP = Duration.ofMillis(30);

  /// Word that was fetched lasts until the next ping.
  private static final Duration UNTIL_ASKED_AGAIN = Reach.INTERVAL.plus(Holdups.NEWS);

  private final Peers peers;
  private final Control control;
  private final Holdups holdups = new Holdups();
  private final Holdups own = new Holdups();

  /// When word was sent that no answer of any neighbour has followed.
  private final AtomicReference<@Nullable Long> unansweredSinceNanos = new AtomicReference<>();

  public Gossip(Peers peers, Control control) {
    this.peers = peers;
    this.control = control;
    peers.register(METHOD, this::answer);
  }

  /// The holdups of the whole cluster.
  public List<Holdup> at(long nowNanos) {
    return holdups.at(nowNanos);
  }

  /// Tells of what this node sees. Other nodes learn of a renewal only now and then, so each is
  /// made to last that much longer.
  public void report(List<Holdup> seen, long nowNanos) {
    long spareNanos = Holdups.NEWS.toNanos();
    List<Holdup> lasting = seen.stream().map(holdup -> holdup.lasting(spareNanos)).toList();
    var _ = own.at(nowNanos); // Forgets what has ended.
    var _ = own.add(lasting);
    spread(lasting, nowNanos);
  }

  /// Gives whether a node answers, if only to say that it is starting.
  public CompletableFuture<Boolean> ping(NodeId node) {
    return peers
        .call(Lane.CONTROL, node, METHOD, Body.of(new byte[0]), Holdup.GRACE)
        .handle(
            (word, failure) -> {
              if (failure != null) {
                return Causes.unwrap(failure) instanceof PeerException refusal
                    && refusal.reason() == PeerException.Reason.FAILED;
              }
              unansweredSinceNanos.set(null);
              hear(word);
              return true;
            });
  }

  /// An empty word is a ping.
  private CompletableFuture<byte[]> answer(byte[] word) {
    hear(word);
    long nowNanos = System.nanoTime();
    Long sinceNanos = unansweredSinceNanos.get();
    boolean mute = sinceNanos != null && nowNanos - sinceNanos > Holdup.PROMPT.toNanos();
    List<Holdup> untold =
        word.length == 0 && mute
            ? own.at(nowNanos).stream()
                .map(holdup -> holdup.lasting(UNTIL_ASKED_AGAIN.toNanos()))
                .toList()
            : List.of();
    return CompletableFuture.completedFuture(word(untold, nowNanos));
  }

  private void hear(byte[] word) {
    long nowNanos = System.nanoTime();
    List<Holdup> heard = new ArrayList<>();
    for (ByteReader in = new ByteReader(word); in.hasMore(); ) {
      heard.add(
          new Holdup(KINDS[in.u8()], in.text(), in.i64(), in.varint(), nowNanos + in.varint()));
    }
    spread(heard, nowNanos);
  }

  private void spread(List<Holdup> seen, long nowNanos) {
    byte[] word = word(holdups.add(seen), nowNanos);
    if (word.length > 0) {
      unansweredSinceNanos.compareAndSet(null, nowNanos);
      for (NodeId neighbour : neighbours()) {
        var _ =
            peers
                .call(neighbour, METHOD, word, Holdup.GRACE)
                .thenRun(() -> unansweredSinceNanos.set(null));
      }
    }
  }

  private static byte[] word(List<Holdup> told, long nowNanos) {
    ByteWriter word = new ByteWriter();
    for (Holdup news : told) {
      long leftNanos = news.untilNanos() - nowNanos - HOP.toNanos();
      if (leftNanos > 0) {
        word.u8(news.kind().ordinal()).text(news.operator()).i64(news.sender());
        word.varint(news.delayNanos()).varint(leftNanos);
      }
    }
    return word.toByteArray();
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
