package dev.waypost.cluster.membership.report;

import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Whether the entries of the shards that this node leads are saved on time, here and by each
/// follower. A slow disk, a narrow link and a starved processor all show the same way, so no cause
/// is looked for. Thread-safe. Times are by [System#nanoTime].
public final class Promptness {
  private static final Duration ON_TIME = Duration.ofMillis(500);

  /// With this, a node that stands still is slow after 2.5 s, and one stall of 2 s is borne.
  private static final Duration MEMORY = Duration.ofSeconds(4);

  /// A follower that has caught up should not wait long for its shards.
  private static final Duration FOLLOWER_MEMORY = Duration.ofSeconds(2);

  // Shares of the time for which entries were late.
  private static final double SLOW = 0.4;
  private static final double PROMPT = 0.2;

  /// The last entry of a group that is in its leader's log, on that one's disk, and on the disk of
  /// each follower that votes.
  ///
  /// @param allAnswer whether all of those are alive
  public record Ends(long logged, long synced, Map<NodeId, Long> followers, boolean allAnswer) {
    List<NodeId> followersWithout(long index) {
      return followers.keySet().stream()
          .filter(node -> followers.getOrDefault(node, index) < index)
          .toList();
    }
  }

  private record Logged(long index, long nanos) {}

  private static final class Group {
    final Deque<Logged> recent = new ArrayDeque<>();
    long dueIndex = -1;

    /// Returns whether more entries have fallen due.
    boolean advance(long logged, long nowNanos) {
      long before = dueIndex;
      recent.add(new Logged(logged, nowNanos));
      while (nowNanos - recent.getFirst().nanos >= ON_TIME.toNanos()) {
        dueIndex = recent.remove().index;
      }
      return dueIndex != before;
    }
  }

  private final Map<String, Group> groups = new HashMap<>();
  private final Map<NodeId, Double> laggingShares = new HashMap<>();
  private long lookedNanos;
  private boolean isLate;
  private double lateShare;
  private double onTimeShare;

  public Promptness(long nowNanos) {
    lookedNanos = nowNanos;
  }

  /// To be called several times a second, with all shards that this node leads.
  public synchronized void look(Map<String, Ends> led, long nowNanos) {
    long stepNanos = Math.min(nowNanos - lookedNanos, ON_TIME.toNanos());
    lookedNanos = nowNanos;
    groups.keySet().retainAll(led.keySet());
    Map<NodeId, Integer> lagging = new HashMap<>();
    int onTime = 0;
    int late = 0;
    List<Ends> unfollowed = new ArrayList<>();
    for (var each : led.entrySet()) {
      Group group = groups.computeIfAbsent(each.getKey(), _ -> new Group());
      Ends ends = each.getValue();
      boolean hasNews = group.advance(ends.logged, nowNanos);
      List<NodeId> behind = ends.followersWithout(group.dueIndex);
      if (ends.synced < group.dueIndex) {
        late++;
      } else if (behind.size() == ends.followers.size()) {
        unfollowed.add(ends);
      } else if (hasNews || !behind.isEmpty()) {
        onTime++;
        behind.forEach(node -> lagging.merge(node, 1, Integer::sum));
      }
    }
    // Followers that are all behind tell of this node's links, unless another shard shows those to
    // be sound, or one of them is dead and so the other may be slow.
    if (onTime == 0) {
      late += (int) unfollowed.stream().filter(Ends::allAnswer).count();
    } else {
      onTime += unfollowed.size();
      for (Ends ends : unfollowed) {
        ends.followers.keySet().forEach(node -> lagging.merge(node, 1, Integer::sum));
      }
    }
    double busy = Math.max(1, late + onTime);
    isLate = late > 0;
    lateShare = led.isEmpty() ? 0 : blend(lateShare, late / busy, stepNanos, MEMORY);
    onTimeShare = blend(onTimeShare, onTime / busy, stepNanos, MEMORY);
    lagging.keySet().forEach(node -> laggingShares.putIfAbsent(node, 0.0));
    laggingShares.replaceAll(
        (node, share) ->
            blend(share, lagging.getOrDefault(node, 0) / busy, stepNanos, FOLLOWER_MEMORY));
  }

  private static double blend(double before, double now, long stepNanos, Duration memory) {
    return now + (before - now) * Math.exp(-(double) stepNanos / memory.toNanos());
  }

  /// Whether this node's groups would be better off with a node that [#isPrompt].
  public synchronized boolean isSlow() {
    return isLate && lateShare > SLOW;
  }

  /// Whether this node has shown that it leads well. One that logs nothing has not, or groups would
  /// go round among nodes that are all slow.
  public synchronized boolean isPrompt() {
    return onTimeShare > 1 - PROMPT;
  }

  /// Whether a follower is late with entries that another saves on time.
  public synchronized boolean lags(NodeId follower) {
    return laggingShares.getOrDefault(follower, 0.0) > PROMPT;
  }
}
