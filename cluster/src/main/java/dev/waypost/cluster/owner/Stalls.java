package dev.waypost.cluster.owner;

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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Tells every shard that positions are being held up somewhere in the cluster.
///
/// A sender's requests mix devices of all shards. While one shard cannot take them, or the node
/// that they went to hangs, positions for healthy shards are stuck behind them, and those shards
/// must not let their waits run down for any sender that they do not hear from. Word spreads
/// between nodes that share a group, over the connections that they have anyway, and fades unless
/// its source renews it.
///
/// Thread-safe. Times are by [System#nanoTime].
public final class Stalls {
  /// No wait for a backlog is longer, so trouble that lasts then stops holding the other shards.
  private static final Duration LONGEST = Duration.ofMinutes(15);

  /// How long senders need after a failure. It outlasts a client's longest retry.
  static final Duration GRACE = Duration.ofSeconds(3);

  /// How long they need after a hand-over, a split or a first election: one quick retry.
  static final Duration BRIEF = Duration.ofMillis(400);

  /// A thread that should have run this long ago was frozen.
  static final Duration FROZEN = Duration.ofMillis(600);

  /// No client gives up on a node that hangs for less.
  private static final Duration HICCUP = Duration.ofMillis(1_200);

  /// A shard that is without an owner for less holds nobody up.
  private static final Duration OWNERLESS = Duration.ofMillis(500);

  /// For this long a node keeps a request while it waits for an owner. Later, clients must retry.
  private static final Duration RIDDEN_OUT = Duration.ofSeconds(4);

  private static final String METHOD = "shard.stalled";

  /// Word is passed on only if it adds this much, and loses a little at each node, so that it ends.
  private static final Duration NEWS = Duration.ofMillis(300);

  private static final int LONGEST_WORD_MILLIS = (int) GRACE.plus(NEWS).toMillis();
  private static final int HOP_MILLIS = 50;

  private final Peers peers;
  private final Control control;
  private final Map<String, Long> ownerlessSinceNanos = new HashMap<>();
  private final Set<String> restarted = ConcurrentHashMap.newKeySet();
  private volatile long untilNanos = System.nanoTime();
  private @Nullable Long lookedNanos;
  private long passedOnNanos = untilNanos;
  private long firstReportNanos = untilNanos;
  private long lastReportNanos = untilNanos;

  Stalls(Peers peers, Control control) {
    this.peers = peers;
    this.control = control;
    peers.register(
        METHOD,
        word -> {
          hear(Math.min(new ByteReader(word).count(), LONGEST_WORD_MILLIS), System.nanoTime());
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /// How long senders need after a node has hung for this long.
  static Duration recoveryAfter(long hungNanos) {
    return hungNanos > HICCUP.toNanos() ? GRACE : BRIEF;
  }

  /// The same after a node that answers has kept their requests for this long.
  static Duration recoveryAfterWaiting(long waitedNanos) {
    return waitedNanos > RIDDEN_OUT.toNanos() ? GRACE : BRIEF;
  }

  boolean isStalled(long nowNanos) {
    return untilNanos - nowNanos > 0;
  }

  /// This node sees positions being held up now, and senders will need `recovery` once that ends.
  void report(Duration recovery, long nowNanos) {
    if (sinceFirstReportNanos(nowNanos) < LONGEST.toNanos()) {
      hear((int) recovery.plus(NEWS).toMillis(), nowNanos);
    }
  }

  private synchronized long sinceFirstReportNanos(long nowNanos) {
    if (nowNanos - lastReportNanos > GRACE.toNanos()) {
      firstReportNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
    return nowNanos - firstReportNanos;
  }

  /// These shards were on disk when this node started, so they may have been down for long.
  public void onRestart(Collection<String> groups) {
    restarted.addAll(groups);
  }

  /// Reports the shards that this node votes in and that have no owner, and this node's own
  /// freezes. For one thread, many times a second.
  public void lookForOwners(
      Collection<RaftGroup> groups, Predicate<String> ownedHere, long nowNanos) {
    if (lookedNanos != null && nowNanos - lookedNanos > FROZEN.toNanos()) {
      report(recoveryAfter(nowNanos - lookedNanos), nowNanos);
    }
    lookedNanos = nowNanos;
    Map<String, Long> before = Map.copyOf(ownerlessSinceNanos);
    ownerlessSinceNanos.clear();
    NodeId self = peers.self().id();
    for (RaftGroup group : groups) {
      String name = group.name();
      NodeId leader = group.leader();
      if (!Placement.isShard(name)) {
        continue;
      }
      if (leader != null && (!leader.equals(self) || ownedHere.test(name))) {
        if (restarted.remove(name) && leader.equals(self)) {
          report(GRACE, nowNanos);
        }
      } else if (group.voters().contains(self)) {
        long since = before.getOrDefault(name, nowNanos);
        ownerlessSinceNanos.put(name, since);
        if (nowNanos - since > OWNERLESS.toNanos()) {
          report(recoveryAfterWaiting(nowNanos - since), nowNanos);
        }
      }
    }
  }

  private void hear(int millis, long nowNanos) {
    if (extend(nowNanos + MILLISECONDS.toNanos(millis)) && millis > HOP_MILLIS) {
      byte[] word = new ByteWriter(4).varint(millis - HOP_MILLIS).toByteArray();
      for (NodeId neighbour : control.view().neighbours(peers.self().id())) {
        var _ = peers.call(neighbour, METHOD, word, GRACE);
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
