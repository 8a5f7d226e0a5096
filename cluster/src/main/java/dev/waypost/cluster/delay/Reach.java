package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/// Knows which shards this node has long been cut off from.
///
/// Their waits stand for its silence only for [Holdup#LONGEST_ABSENCE], and it cannot tell them
/// what it holds. So by then it must hold nothing, and turn senders away at once.
///
/// Thread-safe. Times are by [System#nanoTime].
public final class Reach {
  static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration INTERVAL_WHILE_MISSED = Duration.ofMillis(250);

  /// Longer than a failover takes.
  private static final Duration SILENCE = Duration.ofSeconds(6);

  /// Fewer may be down to a freeze of this node.
  private static final int MISSED_CALLS = 3;

  private final Supplier<Collection<NodeId>> neighbours;
  private final Function<NodeId, CompletableFuture<Boolean>> ping;
  private final Map<NodeId, Contact> contacts = new ConcurrentHashMap<>();
  private long nextLookNanos;

  /// `ping` gives whether the node answered, within a few seconds.
  public Reach(
      Supplier<Collection<NodeId>> neighbours,
      Function<NodeId, CompletableFuture<Boolean>> ping,
      long nowNanos) {
    this.neighbours = neighbours;
    this.ping = ping;
    nextLookNanos = nowNanos;
  }

  /// For one thread, many times a second.
  public void look(long nowNanos) {
    if (nowNanos - nextLookNanos < 0) {
      return;
    }
    Collection<NodeId> nodes = neighbours.get();
    contacts.keySet().retainAll(nodes);
    boolean missed = false;
    for (NodeId node : nodes) {
      Contact contact = contacts.computeIfAbsent(node, _ -> new Contact(nowNanos));
      missed |= contact.isMissed();
      var _ = ping.apply(node).thenAccept(answered -> contact.note(answered, nowNanos));
    }
    nextLookNanos = nowNanos + (missed ? INTERVAL_WHILE_MISSED : INTERVAL).toNanos();
  }

  /// Of a shard whose voters are not our neighbours, it is known only when none of those answers.
  public boolean isCutOffFrom(Placement shard, NodeId self, long nowNanos) {
    return (mostAreSilent(shard.replicas(), nowNanos) && mostAreSilent(shard.wanted(), nowNanos))
        || (!shard.holders().contains(self)
            && !contacts.isEmpty()
            && contacts.values().stream().allMatch(contact -> contact.isSilent(nowNanos)));
  }

  private boolean mostAreSilent(List<NodeId> voters, long nowNanos) {
    int silent = 0;
    for (NodeId voter : voters) {
      Contact contact = contacts.get(voter);
      silent += contact != null && contact.isSilent(nowNanos) ? 1 : 0;
    }
    return silent > voters.size() / 2;
  }

  private static final class Contact {
    private long heardNanos;
    private int missed;

    Contact(long nowNanos) {
      heardNanos = nowNanos;
    }

    synchronized void note(boolean answered, long askedNanos) {
      if (askedNanos - heardNanos >= 0) {
        heardNanos = answered ? askedNanos : heardNanos;
        missed = answered ? 0 : missed + 1;
      }
    }

    synchronized boolean isMissed() {
      return missed > 0;
    }

    synchronized boolean isSilent(long nowNanos) {
      return missed >= MISSED_CALLS && nowNanos - heardNanos > SILENCE.toNanos();
    }
  }
}
