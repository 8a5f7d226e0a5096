package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Watches the members that vote in no shard. They take positions like any other, but no owner
/// would miss them. Each is watched by the voters of one shard.
///
/// For one thread. Times are by [System#nanoTime].
public final class Bystanders {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration INTERVAL_WHILE_GONE = Duration.ofSeconds(1);

  /// A node that dies fails a call within this. One that is frozen or cut off leaves it open.
  private static final Duration AT_ONCE = Duration.ofSeconds(1);

  private final NodeId self;
  private final Function<NodeId, CompletableFuture<Boolean>> ping;
  private final Consumer<Duration> onOutage;
  private final Map<NodeId, Watched> watched = new HashMap<>();
  private long version = -1;

  /// @param ping gives whether the node answered
  /// @param onOutage is told how long senders will need once the silence ends
  public Bystanders(
      NodeId self, Function<NodeId, CompletableFuture<Boolean>> ping, Consumer<Duration> onOutage) {
    this.self = self;
    this.ping = ping;
    this.onOutage = onOutage;
  }

  /// To be called many times a second.
  public void look(ControlView view, long nowNanos) {
    if (view.version() != version) {
      version = view.version();
      Set<NodeId> ours = ours(view);
      watched.keySet().retainAll(ours);
      ours.forEach(node -> watched.computeIfAbsent(node, _ -> new Watched(node, nowNanos)));
    }
    watched.values().forEach(each -> each.look(nowNanos));
  }

  private Set<NodeId> ours(ControlView view) {
    if (view.shardMap().all().isEmpty()) {
      return Set.of();
    }
    Set<NodeId> voters = new HashSet<>();
    view.shardMap().all().forEach(shard -> voters.addAll(shard.replicas()));
    return view.members().stream()
        .map(Member::id)
        .filter(node -> !voters.contains(node) && watchersOf(node, view).replicas().contains(self))
        .collect(Collectors.toSet());
  }

  private static Placement watchersOf(NodeId node, ControlView view) {
    return view.shardMap().at(Math.floorMod(node.text().hashCode(), SlotRange.SLOTS));
  }

  private final class Watched {
    private final NodeId node;
    private CompletableFuture<Boolean> answered;
    private long askedNanos;
    private long heardNanos;

    /// It has died or was never heard, so no sender waits for it.
    private boolean gone = true;

    Watched(NodeId node, long nowNanos) {
      this.node = node;
      answered = ping.apply(node);
      askedNanos = nowNanos;
    }

    void look(long nowNanos) {
      if (answered.getNow(false)) {
        gone = false;
        heardNanos = nowNanos;
      }
      long silentNanos = nowNanos - heardNanos;
      if (!gone && answered.isDone() && !answered.join() && silentNanos < AT_ONCE.toNanos()) {
        gone = true;
        onOutage.accept(Holdup.GRACE);
      }
      gone |= silentNanos >= Holdup.LONGEST_ABSENCE.toNanos();
      if (!gone && silentNanos > Holdup.PROMPT.toNanos()) {
        onOutage.accept(Outages.recoveryAfter(silentNanos));
      }
      Duration interval = gone ? INTERVAL_WHILE_GONE : INTERVAL;
      if (answered.isDone() && nowNanos - askedNanos >= interval.toNanos()) {
        answered = ping.apply(node);
        askedNanos = nowNanos;
      }
    }
  }
}
