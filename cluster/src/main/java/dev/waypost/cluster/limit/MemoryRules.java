package dev.waypost.cluster.limit;

import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.HeapPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/// Whom a node refuses for memory, as things are at one moment.
///
/// New devices stop first: an operator's once it has four times what is spare, and everybody's at
/// nine tenths of the budget. Positions of known devices are refused only for what such positions
/// have added, and first to those that have most of that. So devices alone never stop them.
public final class MemoryRules {
  /// What an operator has of the memory that stays.
  ///
  /// @param addedBytes of those, what positions of known devices have brought
  /// @param waitingBytes of those, what the end of its waits will free
  public record Holding(long bytes, long addedBytes, long waitingBytes) {
    long lastingBytes() {
      return bytes - waitingBytes;
    }
  }

  /// After a failover, the standbys that made way count as live until the collector has been round
  /// twice. The refusal of new devices and job zones reaches every operator, so it waits for that.
  public static final Duration PASSING = Duration.ofSeconds(30);

  /// The part of the budget that is kept from new devices, for the positions of known ones.
  private static final double KEPT_BACK = 0.1;

  /// The part of its room that one operator may fill with what positions add.
  private static final double MOST_FOR_ONE = 0.9;

  private static final String NODE_IS_FULL =
      "a node is at the limit '" + MemoryBudget.KEY + "' for all operators together";

  private static final LimitVerdict NO_NEW_DEVICES =
      Fills.refusing(Action.REFUSE_NEW_DEVICES, MemoryBudget.KEY, NODE_IS_FULL);

  private final HeapPlan heap;
  private final Map<String, Holding> holdings;
  private final long liveBytes;
  private final double budgetBytes;
  private final double lastingBytes;
  private final double mostWaitingBytes;
  private final double mostAddedBytes;

  /// @param holdings small operators may be summed under [Tick#EVERYONE]
  /// @param leastLiveBytes the least that was live within [#PASSING]
  public MemoryRules(HeapPlan heap, Map<String, Holding> holdings, long leastLiveBytes) {
    liveBytes = heap.isAt(HeapPlan.Mark.FULL) ? heap.liveBytes() : leastLiveBytes;
    this.heap = heap;
    this.holdings = holdings;
    budgetBytes = heap.stayingBytes();
    double least = KEPT_BACK * budgetBytes;
    long lasting = sum(Holding::lastingBytes);
    long[] sorted = sorted(Holding::lastingBytes);
    // What the largest has beyond its due does not count against the others.
    double due = budgetBytes * MemoryBudget.STAYING_MULTIPLE / (MemoryBudget.STAYING_MULTIPLE + 1);
    lastingBytes =
        lasting - (sorted.length == 0 ? 0 : Math.max(0, sorted[sorted.length - 1] - due));
    double toWait = heap.isAt(HeapPlan.Mark.TIGHT) ? 0 : budgetBytes - lasting;
    mostWaitingBytes = level(Holding::waitingBytes, Math.max(least, toWait));
    long bare = sum(each -> each.bytes() - each.addedBytes());
    mostAddedBytes =
        level(Holding::addedBytes, Math.max(least, (double) (heap.mostStayingBytes() - bare)));
  }

  /// How near an operator is to a refusal of its own, which begins at 1. For [Tick#EVERYONE], how
  /// near all are to being refused new devices.
  public double fill(String operator) {
    if (operator.equals(Tick.EVERYONE)) {
      long easy = heap.bytes(HeapPlan.Mark.EASY);
      return Math.max(
          lastingBytes / ((1 - KEPT_BACK) * budgetBytes),
          (double) (liveBytes - easy) / (heap.bytes(HeapPlan.Mark.TIGHT) - easy));
    }
    Holding own = holdings.getOrDefault(operator, new Holding(0, 0, 0));
    double spare = Math.max(budgetBytes - lastingBytes, KEPT_BACK * budgetBytes);
    return Math.max(own.lastingBytes() / (MemoryBudget.STAYING_MULTIPLE * spare), fillOfAdded(own));
  }

  private double fillOfAdded(Holding own) {
    return Math.max(own.waitingBytes() / mostWaitingBytes, own.addedBytes() / mostAddedBytes);
  }

  /// The verdicts for every shard that this node has a replica of. One under [Tick#EVERYONE] is on
  /// all operators.
  public Map<String, LimitVerdict> verdicts() {
    Map<String, LimitVerdict> verdicts = new HashMap<>();
    holdings.forEach(
        (operator, own) -> {
          if (!operator.equals(Tick.EVERYONE) && fill(operator) >= 1) {
            Action action =
                fillOfAdded(own) >= 1 ? Action.REFUSE_POSITIONS : Action.REFUSE_NEW_DEVICES;
            verdicts.put(operator, Fills.ofMemory(operator, action));
          }
        });
    if (fill(Tick.EVERYONE) >= 1) {
      verdicts.put(Tick.EVERYONE, NO_NEW_DEVICES);
    }
    return verdicts;
  }

  /// The verdict on all operators in the shards that this node owns. Others' positions cost it
  /// nothing by then, since it has given up its standbys.
  public LimitVerdict lastGuard() {
    return heap.isAt(HeapPlan.Mark.FULL)
        ? new LimitVerdict(
            Action.REFUSE_POSITIONS, MemoryBudget.KEY, NODE_IS_FULL + ", so positions are refused")
        : LimitVerdict.GO_ON;
  }

  /// The most that each may have so that all fit in a room, while those with less keep theirs. What
  /// is overdrawn is taken off the room, as it does not go at once.
  private double level(ToLongFunction<Holding> part, double roomBytes) {
    long[] sorted = sorted(part);
    double overdrawn = Math.max(0, sum(part) - roomBytes);
    double left = Math.max(roomBytes - overdrawn, (1 - MOST_FOR_ONE) * roomBytes);
    for (int i = 0; overdrawn > 0 && i < sorted.length; left -= sorted[i++]) {
      double even = left / (sorted.length - i);
      if (sorted[i] >= even) {
        return Math.min(even, MOST_FOR_ONE * roomBytes);
      }
    }
    return MOST_FOR_ONE * roomBytes;
  }

  private long sum(ToLongFunction<Holding> part) {
    return holdings.values().stream().mapToLong(part).sum();
  }

  private long[] sorted(ToLongFunction<Holding> part) {
    return holdings.entrySet().stream()
        .filter(each -> !each.getKey().equals(Tick.EVERYONE))
        .map(Map.Entry::getValue)
        .mapToLong(part)
        .sorted()
        .toArray();
  }
}
