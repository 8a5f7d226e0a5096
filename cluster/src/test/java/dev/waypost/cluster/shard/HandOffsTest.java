package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Rounds.Load;
import dev.waypost.cluster.shard.ShardMachine.Progress;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/// An owner logs ten entries a second, and a hand-off reaches its standby of four cores in 0.8 s.
class HandOffsTest {
  private static final long STEP_NANOS = 100_000_000;

  private final Takeover takeover = new Takeover(new Speed(), progress(0, Load.NONE), 0);
  private final HandOffs handOffs = new HandOffs(Rest.AUTO, takeover, 0);
  private long checkpointBytes = 16 << 20;
  private boolean linkWorks = true;
  private boolean isFar;
  private long nowNanos;
  private long workNanos;
  private long sentStamp;
  private long handedStamp;
  private int sent;
  private long longestTakeoverNanos;

  @Test
  void theyComeAsSeldomAsKeepsATakeoverWithinItsBudget() {
    play(600, 0.07);

    long budgetNanos = takeover.budgetNanos(report());
    assertThat(longestTakeoverNanos).isBetween(budgetNanos * 9 / 10, budgetNanos);
    assertThat(handOffs.pay(report(), nowNanos)).isTrue();
  }

  @Test
  void inAStormTheStandbyJudgesUntilItHasPassed() {
    play(60, 0.07);
    play(2, 1);
    assertThat(handOffs.pay(report(), nowNanos)).isFalse();
    sent = 0;
    play(30, 1);
    assertThat(sent).isZero();

    play(15, 0.07);
    assertThat(handOffs.pay(report(), nowNanos)).isTrue();
  }

  @Test
  void oneThatFailsIsNotRepeatedAtOnce() {
    linkWorks = false;
    play(60, 0.07);

    assertThat(sent).isBetween(1, 6);
  }

  @Test
  void aStateThatTakesMostOfTheBudgetToLoadIsNotSent() {
    checkpointBytes = 52 << 20;
    play(120, 0.07);

    assertThat(sent).isZero();
  }

  @Test
  void noneGoesToAnotherRack() {
    isFar = true;
    play(120, 0.07);

    assertThat(sent).isZero();
  }

  private void play(int seconds, double coreShare) {
    for (int step = 0; step < 10 * seconds; step++) {
      nowNanos += STEP_NANOS;
      workNanos += (long) (coreShare * STEP_NANOS);
      takeover.onApplied(progress(nowNanos, new Load(workNanos, 0, 0, checkpointBytes)), nowNanos);
      if (linkWorks && nowNanos - sentStamp >= 8 * STEP_NANOS) {
        handedStamp = sentStamp;
      }
      longestTakeoverNanos = Math.max(longestTakeoverNanos, takeover.workNanos(report()));
      handOffs.look(report(), isFar, nowNanos);
      handOffs.sendIfDue(report(), nowNanos, this::send);
    }
  }

  private CompletableFuture<Void> send() {
    sent++;
    sentStamp = nowNanos;
    return linkWorks
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new IOException("no route"));
  }

  private static Progress progress(long stamp, Load load) {
    return new Progress(stamp, 0, 0, 0, 1, load);
  }

  private Report report() {
    return new Report(0, 0, false, 4, 1, false, 0, 0, -1, 0, handedStamp);
  }
}
