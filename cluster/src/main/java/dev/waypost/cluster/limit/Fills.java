package dev.waypost.cluster.limit;

import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.engine.state.Usage;
import java.util.EnumMap;
import java.util.Map;

/// The rules that lead from what an operator has to the [LimitVerdict] on it.
public final class Fills {
  /// An operator with this many times its open episodes is refused positions. Until then they are
  /// taken, since they are what closes episodes.
  private static final int MOST_PAIRS_OVER = 2;

  /// The [MemoryBudget#fill] of an operator that alone has nine tenths of the budget.
  private static final double OVERFULL_MEMORY = 2.25;

  private Fills() {}

  /// What an engine counts, by the limit that it counts against.
  public static Map<Limit, Long> counted(Usage usage) {
    return new EnumMap<>(
        Map.of(
            Limit.DEVICES,
            usage.devices(),
            Limit.OPEN_PAIRS,
            usage.openPairs(),
            Limit.HELD_POSITIONS,
            usage.heldPositions(),
            Limit.OPEN_GAPS,
            usage.openGaps(),
            Limit.LATE_POSITIONS,
            usage.latePositions()));
  }

  public static LimitVerdict ofLimits(String operator, Usage usage, OperatorLimits limits) {
    LimitVerdict verdict = LimitVerdict.GO_ON;
    for (Map.Entry<Limit, Long> each : counted(usage).entrySet()) {
      Limit limit = each.getKey();
      long value = limits.of(operator, limit);
      long used = each.getValue();
      if (used >= value && (used > 0 || limit == Limit.DEVICES)) {
        boolean onlyNew =
            limit == Limit.DEVICES || (limit == Limit.OPEN_PAIRS && used / MOST_PAIRS_OVER < value);
        verdict = verdict.or(refusing(onlyNew, limit.key(), limit.reachedBy(operator, value)));
      }
    }
    return verdict;
  }

  /// @param fill see [MemoryBudget#fill]
  public static LimitVerdict ofMemory(String operator, double fill) {
    return fill < 1
        ? LimitVerdict.GO_ON
        : refusing(
            fill < OVERFULL_MEMORY,
            MemoryBudget.KEY,
            MemoryBudget.refusal(operator, MemoryBudget.Use.DEVICES));
  }

  private static LimitVerdict refusing(boolean onlyNew, String limit, String reason) {
    return onlyNew
        ? new LimitVerdict(
            Action.REFUSE_NEW_DEVICES, limit, reason + ", so new devices are refused")
        : new LimitVerdict(
            Action.REFUSE_POSITIONS, limit, reason + ", so its positions are refused");
  }
}
