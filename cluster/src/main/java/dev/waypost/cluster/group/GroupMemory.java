package dev.waypost.cluster.group;

import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.query.Scatter.Answer;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Charges operators for the [Memberships] of their groups. A past member is kept for as long as
/// its alerts, so at a limit devices can leave groups, but not join them. Safe for any thread.
public final class GroupMemory {
  /// @param roomBytes what the memory of the shard's owner has left for the operator
  record Weight(long bytes, long roomBytes) {}

  private static final Method<String, Weight> WEIGH =
      new Method<>("groups.weigh/1", String.class, Weight.class);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Shards shards;
  private final Shares shares;
  private final Scatter scatter;
  private volatile Map<String, Long> estimates = Map.of();

  public GroupMemory(Shards shards, Shares shares) {
    this.shards = shards;
    this.shares = shares;
    scatter = new Scatter(shards, PATIENCE);
    scatter.serve(
        WEIGH,
        (shard, operator) ->
            new Weight(
                new Memberships(shard.notes()).heapBytes(operator),
                shares.memory().roomBytes(operator, Use.GROUPS)));
  }

  /// Charges the node's budget with what its replicas hold. To be called every few seconds.
  public void measure() {
    Map<String, Long> here = new HashMap<>();
    long slots = 0;
    for (Shard shard : shards.local()) {
      new Memberships(shard.notes())
          .heapBytes()
          .forEach((operator, bytes) -> here.merge(operator, bytes, Long::sum));
      slots += shard.slots().size();
    }
    shares.memory().measure(Use.GROUPS, here);
    long held = slots;
    here.replaceAll((_, bytes) -> scaledUp(bytes, held));
    estimates = here;
  }

  /// By operator, about how much of [Limit#GROUP_BYTES] was used at the last [#measure].
  public Map<String, Long> estimates() {
    return estimates;
  }

  /// How much of [Limit#GROUP_BYTES] an operator uses now. It blocks.
  public long used(String operator) {
    return used(scatter.reachable(WEIGH, operator));
  }

  /// Throws [LimitException] unless an operator's memberships may take so much more. It blocks.
  public void requireRoom(String operator, long moreBytes) {
    List<Answer<Weight>> weights = scatter.reachable(WEIGH, operator);
    shares.limits().require(operator, Limit.GROUP_BYTES, used(weights) + moreBytes);
    if (weights.stream().anyMatch(shard -> shard.value().roomBytes < moreBytes)) {
      throw new LimitException(MemoryBudget.KEY, MemoryBudget.refusal(operator, Use.GROUPS), false);
    }
  }

  /// A shard that is down counts as much as the others.
  private static long used(List<Answer<Weight>> weights) {
    return scaledUp(
        weights.stream().mapToLong(shard -> shard.value().bytes).sum(),
        weights.stream().mapToLong(shard -> shard.slots().size()).sum());
  }

  private static long scaledUp(long bytes, long slots) {
    return bytes * SlotRange.SLOTS / Math.max(1, slots);
  }
}
