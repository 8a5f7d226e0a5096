package dev.waypost.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/// Counts the nodes of a group that have saved a change as committed.
///
/// A log does not show whether its last entries were committed. So if one disk goes back in time,
/// an entry that another has merely logged passes for the remains of a failover. A change to zones
/// or to the control tables is therefore acknowledged only once a majority knows better.
public final class Keepers {
  private static final int ASK_AGAIN_MILLIS = 100;

  private final Function<NodeId, CompletableFuture<Boolean>> hasSaved;
  private final AtomicInteger lacking;
  private final CompletableFuture<Void> enough = new CompletableFuture<>();

  private Keepers(int wanted, Function<NodeId, CompletableFuture<Boolean>> hasSaved) {
    this.hasSaved = hasSaved;
    lacking = new AtomicInteger(wanted);
  }

  /// Completes once most of a group have said yes, or fails with a `TimeoutException`.
  public static CompletableFuture<Void> majorityOf(
      GroupPlacement group,
      Function<NodeId, CompletableFuture<Boolean>> hasSaved,
      Duration patience) {
    var keepers = new Keepers(group.replicas().size() / 2 + 1, hasSaved);
    group.holders().forEach(keepers::ask);
    return keepers.enough.orTimeout(patience.toMillis(), MILLISECONDS);
  }

  private void ask(NodeId node) {
    if (!enough.isDone()) {
      var _ = hasSaved.apply(node).exceptionally(_ -> false).thenAccept(yes -> count(node, yes));
    }
  }

  private void count(NodeId node, boolean saved) {
    if (!saved) {
      var _ =
          new CompletableFuture<NodeId>()
              .completeOnTimeout(node, ASK_AGAIN_MILLIS, MILLISECONDS)
              .thenAccept(this::ask);
    } else if (lacking.decrementAndGet() == 0) {
      enough.complete(null);
    }
  }
}
