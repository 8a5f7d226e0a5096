package dev.waypost.server.api;

import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.StagedZones.Growth;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.geo.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/// Keeps a node's edits within their operators' quotas. What adds nothing is always allowed.
final class ZoneQuotas {
  record Quota(
      Limit limit, ToLongBiFunction<SavedZones, String> used, ToLongFunction<Growth> added) {
    long addedBy(Growth growth) {
      return Math.max(0, added.applyAsLong(growth));
    }
  }

  private record Account(String operator, Limit limit) {}

  /// The catalog's log names them by their places, so add only at the end.
  static final List<Quota> ALL =
      List.of(
          new Quota(Limit.ZONES, SavedZones::count, Growth::zones),
          new Quota(Limit.ZONE_DATES, SavedZones::dates, Growth::dates),
          new Quota(Limit.ZONE_BYTES, SavedZones::bytes, Growth::bytes));

  private final Supplier<SavedZones> saved;
  private final OperatorLimits limits;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition editEnded = lock.newCondition();

  /// What the edits under way would add.
  private final Map<Account, Long> underWay = new HashMap<>();

  ZoneQuotas(Supplier<SavedZones> saved, OperatorLimits limits) {
    this.saved = saved;
    this.limits = limits;
  }

  /// The place in [#ALL] of the limit with this key, or -1.
  static int placeOf(String key) {
    return ALL.stream().map(quota -> quota.limit().key()).toList().indexOf(key);
  }

  /// Throws [LimitException] if the zones would take an operator over a quota.
  void requireRoom(StagedZones zones) {
    requireRoom(zones, Map.of());
  }

  /// Throws [LimitException] if the `staged` zones name more devices than fit in their operator's
  /// share of a node's memory, since each device keeps its own job zones there.
  ///
  /// @param some those that have just been staged
  /// @param names how often each operator's earlier ones name a device, which this adds to
  static void requireMemory(
      Verdicts verdicts, List<Zone> some, StagedZones staged, Map<String, Long> names) {
    for (Zone zone : some) {
      List<String> devices = zone.rules().onlyDevices();
      if (devices == null
          || Objects.requireNonNull(staged.growth().get(zone.operator())).bytes() <= 0) {
        continue;
      }
      long total = names.merge(zone.operator(), (long) devices.size(), Long::sum);
      LimitVerdict verdict = verdicts.on(zone.operator());
      if (verdict.limit().equals(MemoryBudget.KEY)
          || !verdicts.jobs().hasRoomFor(zone.operator(), total)) {
        String reason = MemoryBudget.refusal(zone.operator(), MemoryBudget.Use.DEVICES);
        throw new LimitException(MemoryBudget.KEY, reason + ", so job zones are refused", false);
      }
    }
  }

  /// Runs an edit if its zones fit. If they might not fit beside those of other edits, it first
  /// waits for these to end.
  <T> T withRoom(StagedZones zones, Supplier<T> edit) {
    lock.lock();
    try {
      while (!fitsBesideOthers(zones)) {
        editEnded.awaitUninterruptibly();
      }
      count(zones, 1);
    } finally {
      lock.unlock();
    }
    try {
      return edit.get();
    } finally {
      end(zones);
    }
  }

  private void end(StagedZones zones) {
    lock.lock();
    try {
      count(zones, -1);
      editEnded.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void count(StagedZones zones, int sign) {
    zones
        .growth()
        .forEach(
            (operator, growth) -> {
              for (Quota quota : ALL) {
                long added = quota.addedBy(growth);
                if (added > 0) {
                  underWay.merge(
                      new Account(operator, quota.limit),
                      sign * added,
                      (sum, more) -> sum + more == 0 ? null : sum + more);
                }
              }
            });
  }

  private boolean fitsBesideOthers(StagedZones zones) {
    try {
      requireRoom(zones, underWay);
      return true;
    } catch (LimitException _) {
      requireRoom(zones);
      return underWay.isEmpty();
    }
  }

  private void requireRoom(StagedZones zones, Map<Account, Long> others) {
    SavedZones now = saved.get();
    zones
        .growth()
        .forEach(
            (operator, growth) -> {
              for (Quota quota : ALL) {
                long added = quota.addedBy(growth);
                if (added > 0) {
                  long used =
                      quota.used.applyAsLong(now, operator)
                          + others.getOrDefault(new Account(operator, quota.limit), 0L);
                  limits.require(operator, quota.limit, used + added);
                }
              }
            });
  }
}
