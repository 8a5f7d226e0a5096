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
        Action action = onlyNew ? Action.REFUSE_NEW_DEVICES : Action.REFUSE_POSITIONS;
        verdict = verdict.or(refusing(action, limit.key(), limit.reachedBy(operator, value)));
      }
    }
    return verdict;
  }

  /// For an operator that holds its share. See [MemoryRules].
  public static LimitVerdict ofMemory(String operator, Action action) {
    return refusing(
        action, MemoryBudget.KEY, MemoryBudget.refusal(operator, MemoryBudget.Use.DEVICES));
  }

  static LimitVerdict refusing(Action action, String limit, String reason) {
    String what = action == Action.REFUSE_NEW_DEVICES ? "new devices" : "its positions";
    return new LimitVerdict(action, limit, reason + ", so " + what + " are refused");
  }
}
