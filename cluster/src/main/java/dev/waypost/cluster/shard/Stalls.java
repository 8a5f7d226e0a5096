package dev.waypost.cluster.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Tells every shard that positions are being held up somewhere in the cluster.
///
/// A sender's requests mix devices of all shards. While one shard cannot take them, or the node
/// that they went to hangs, positions for healthy shards are stuck behind them, and those shards
/// must not let their waits run down. Word spreads between nodes that share a group, over the
/// connections that they have anyway, and fades unless its source renews it.
///
/// Thread-safe. Times are by [System#nanoTime].
final class Stalls {
  /// No wait for a backlog is longer, so trouble that lasts then stops holding the other shards.
  private static final Duration LONGEST = Duration.ofMinutes(15);

  /// A hand-over that was planned takes less.
  private static final Duration OWNERLESS = Duration.ofMillis(500);

  private static final String METHOD = "shard.stalled";
  private static final int LASTS_MILLIS = 2_000;

  /// Word is passed on only if it adds this much, and loses a little at each node, so that it ends.
  private static final Duration NEWS = Duration.ofMillis(700);

  private static final int HOP_MILLIS = 50;

  private final Peers peers;
  private final Control control;
  private final Map<String, Long> ownerlessSinceNanos = new HashMap<>();
  private volatile long untilNanos = System.nanoTime();
  private long passedOnNanos = untilNanos;
  private long firstReportNanos = untilNanos;
  private long lastReportNanos = untilNanos;

  Stalls(Peers peers, Control control) {
    this.peers = peers;
    this.control = control;
    peers.register(
        METHOD,
        word -> {
          hear(Math.min(new ByteReader(word).count(), LASTS_MILLIS), System.nanoTime());
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  boolean isStalled(long nowNanos) {
    return untilNanos - nowNanos > 0;
  }

  /// This node sees positions being held up now.
  void report(long nowNanos) {
    if (sinceFirstReportNanos(nowNanos) < LONGEST.toNanos()) {
      hear(LASTS_MILLIS, nowNanos);
    }
  }

  private synchronized long sinceFirstReportNanos(long nowNanos) {
    if (nowNanos - lastReportNanos > MILLISECONDS.toNanos(LASTS_MILLIS)) {
      firstReportNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
    return nowNanos - firstReportNanos;
  }

  /// Reports the shards that this node votes in and that have no owner. For one thread.
  void lookForOwners(Collection<RaftGroup> groups, long nowNanos) {
    Map<String, Long> before = Map.copyOf(ownerlessSinceNanos);
    ownerlessSinceNanos.clear();
    for (RaftGroup group : groups) {
      if (Placement.isShard(group.name())
          && group.leader() == null
          && group.voters().contains(peers.self().id())) {
        long since = before.getOrDefault(group.name(), nowNanos);
        ownerlessSinceNanos.put(group.name(), since);
        if (nowNanos - since > OWNERLESS.toNanos()) {
          report(nowNanos);
        }
      }
    }
  }

  private void hear(int millis, long nowNanos) {
    if (extend(nowNanos + MILLISECONDS.toNanos(millis)) && millis > HOP_MILLIS) {
      byte[] word = new ByteWriter(4).varint(millis - HOP_MILLIS).toByteArray();
      for (NodeId neighbour : control.view().neighbours(peers.self().id())) {
        var _ = peers.call(neighbour, METHOD, word, NEWS);
      }
    }
  }

  /// Returns whether that is news to the neighbours.
  private synchronized boolean extend(long endNanos) {
    if (endNanos - untilNanos > 0) {
      untilNanos = endNanos;
    }
    boolean news = endNanos - passedOnNanos > NEWS.toNanos();
    if (news) {
      passedOnNanos = endNanos;
    }
    return news;
  }
}
