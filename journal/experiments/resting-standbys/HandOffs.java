package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/// Says when an owner sends its resting standby a [HandOff]: as seldom as keeps a [Takeover] within
/// its budget. Times are by [System#nanoTime].
final class HandOffs {
  /// Any more often, and one would hardly have arrived before the next was due.
  private static final Duration LEAST_INTERVAL = Duration.ofSeconds(3);

  /// After such a load, or a hand-off that failed, the standby judges for this long.
  private static final Duration PAUSE = Duration.ofSeconds(10);

  /// A hand-off that the standby has not taken up by then has failed.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration LEAST_LEAD = Takeover.REACTION.multipliedBy(2);

  /// With [Rest#ALWAYS].
  private static final Duration FORCED_LAG = Duration.ofMillis(600);

  private final Rest rest;
  private final Takeover takeover;
  private CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);
  private Duration lead = LEAST_LEAD;
  private long pausedUntilNanos;
  private long sentNanos;

  /// The standby has taken up the last one once it has reached this stamp. 0 if it has.
  private long awaitedStamp;

  HandOffs(Rest rest, Takeover takeover, long nowNanos) {
    this.rest = rest;
    this.takeover = takeover;
    pausedUntilNanos = nowNanos;
  }

  /// Takes in how the standby stands. To be called several times a second.
  ///
  /// @param isFar it is in another rack, where the bytes cost more than the CPU that they save: see
  ///   `journal/hand-offs.md`
  void look(Report standby, boolean isFar, long nowNanos) {
    boolean failed = false;
    if (isUnderWay() && standby.reachedStamp() >= awaitedStamp) {
      // The next must leave before the standby would be told to judge.
      lead = Duration.ofNanos(Math.max(nowNanos - sentNanos, LEAST_LEAD.toNanos()));
      awaitedStamp = 0;
    } else if (isUnderWay()
        && (sending.isCompletedExceptionally() || nowNanos - sentNanos > PATIENCE.toNanos())) {
      failed = true;
      awaitedStamp = 0;
    }
    if (failed || isFar || takeover.usesUpBudgetWithin(LEAST_INTERVAL, standby, nowNanos)) {
      pausedUntilNanos = nowNanos + PAUSE.toNanos();
    }
  }

  /// Whether they can spare the standby all judging, for less than that would cost.
  boolean pay(Report standby, long nowNanos) {
    return nowNanos - pausedUntilNanos >= 0 && takeover.isWorthHandingOff(standby);
  }

  boolean isUnderWay() {
    return awaitedStamp > 0;
  }

  /// @param send starts one, of the owner's present state
  void sendIfDue(Report standby, long nowNanos, Supplier<CompletableFuture<Void>> send) {
    boolean due =
        rest == Rest.ALWAYS
            ? takeover.lagNanos(standby, nowNanos) >= FORCED_LAG.toNanos()
            : pay(standby, nowNanos) && takeover.isOverBudgetAfter(lead, standby, nowNanos);
    if (due && standby.rests() && !isUnderWay() && sending.isDone()) {
      awaitedStamp = takeover.ownersStamp();
      sentNanos = nowNanos;
      sending = send.get();
    }
  }
}
