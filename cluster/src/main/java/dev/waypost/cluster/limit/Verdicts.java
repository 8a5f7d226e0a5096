package dev.waypost.cluster.limit;

import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A node's present [LimitVerdict] on each operator. Safe for any thread. It never waits, and costs
/// nothing while no operator is at a limit.
public final class Verdicts {
  private final JobMemory jobs;
  private volatile Map<String, LimitVerdict> byOperator = Map.of();
  private volatile int sharePercent = 100;

  public Verdicts(MemoryBudget memory) {
    jobs =
        new JobMemory(
            memory,
            CompletableFuture.delayedExecutor(
                JobMemory.COUNTED_WITHIN.toMillis(), TimeUnit.MILLISECONDS));
  }

  public JobMemory jobs() {
    return jobs;
  }

  /// Replaces the verdicts. One under [Tick#EVERYONE] is on all operators.
  public void set(Map<String, LimitVerdict> verdicts) {
    byOperator = Map.copyOf(verdicts);
  }

  /// A new set of the operators that are refused all positions.
  public Set<String> barred() {
    return barredBy(_ -> true);
  }

  /// The operators that are refused positions for what opening episodes adds to.
  public Set<String> overfull() {
    return barredBy(List.of(Limit.OPEN_PAIRS.key(), MemoryBudget.KEY)::contains);
  }

  private Set<String> barredBy(Predicate<String> limits) {
    Set<String> barred = new HashSet<>();
    byOperator.forEach(
        (operator, verdict) -> {
          if (verdict.action() == LimitVerdict.Action.REFUSE_POSITIONS
              && limits.test(verdict.limit())) {
            barred.add(operator);
          }
        });
    return barred;
  }

  /// Sets how much of its usual share the node has for work that yields, up to 1.
  public void setShare(double share) {
    sharePercent = (int) Math.ceil(100 * share);
  }

  int sharePercent() {
    return sharePercent;
  }

  public Map<String, LimitVerdict> all() {
    return byOperator;
  }

  public LimitVerdict on(String operator) {
    return on(operator, byOperator);
  }

  private static LimitVerdict on(String operator, Map<String, LimitVerdict> verdicts) {
    return verdicts
        .getOrDefault(operator, LimitVerdict.GO_ON)
        .or(verdicts.getOrDefault(Tick.EVERYONE, LimitVerdict.GO_ON));
  }

  /// Whether an operator's batches are to be left waiting, because the shard has yet to judge those
  /// that it has saved.
  public boolean isSlowed(String operator, ShardEngine engine) {
    return engine.isBehind(operator);
  }

  /// A verdict, and the offsets of the rows that it refuses.
  public record Refusal(LimitVerdict verdict, BitSet rows) {}

  /// The first verdict that refuses a batch of valid rows, of any operators, or null if none does.
  public @Nullable Refusal refusal(byte[] rows, ShardEngine engine) {
    Map<String, LimitVerdict> verdicts = byOperator;
    if (verdicts.isEmpty()) {
      return null;
    }
    Refusal refusal = null;
    LimitVerdict verdict = LimitVerdict.GO_ON;
    int previous = -1;
    for (PositionCursor row = PositionCursor.over(rows); row.next(); previous = row.offset()) {
      if (previous < 0 || !DeviceKey.sameOperator(rows, previous, row.offset())) {
        verdict = on(row.operator(), verdicts);
      }
      if (verdict.action() == LimitVerdict.Action.REFUSE_POSITIONS
          || (verdict.action() == LimitVerdict.Action.REFUSE_NEW_DEVICES
              && !engine.knows(rows, row.offset()))) {
        refusal = refusal == null ? new Refusal(verdict, new BitSet()) : refusal;
        refusal.rows().set(row.offset(), verdict.equals(refusal.verdict()));
      }
    }
    return refusal;
  }
}
