package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Rounds.Load;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private static final long STEP_NANOS = 100_000_000;

  private Rounds rounds = rounds(Rest.AUTO);
  private Load load = Load.NONE;
  private long nowNanos;
  private boolean ready = true;
  private int ended;
  private int checked;
  private long mostDeferredNanos;

  @Test
  void fewDevicesThatCostMuchAreCopiedWithinTheBudgetAndStillChecked() {
    play(600, 3_000, 20_000, 10_000);

    assertThat(ended).isGreaterThan(200);
    assertThat(checked).isEqualTo(Math.ceilDiv(ended, Rounds.ROUNDS_PER_CHECK));
    assertThat(mostDeferredNanos).isBetween(1L, Rounds.BUDGET.toNanos());
  }

  @Test
  void aLargeFleetIsJudgedSinceItsCheckpointTakesTooLongToLoad() {
    play(600, 333_000, 66_000, 600);
    assertThat(ended).isZero();
  }

  @Test
  void aQuietShardIsJudged() {
    play(600, 100, 20, 5_000);
    assertThat(ended).isZero();
  }

  @Test
  void theStandbyJudgesAgainWithinAMinuteOfTheShardFallingIdle() {
    play(5, 3_000, 20_000, 10_000);
    assertThat(rounds.standbyCopies()).isTrue();
    play(61, 3_000, 0, 0);
    assertThat(rounds.standbyCopies()).isFalse();
  }

  @Test
  void lateCopiesFirstHoldTheOwnerBackAndThenHaveTheStandbyJudge() {
    play(1, 3_000, 50_000, 10_000);
    ready = false;
    play(2, 3_000, 50_000, 10_000);
    assertThat(rounds.isOverBudget(load)).isTrue();
    play(2, 3_000, 50_000, 10_000);
    assertThat(rounds.standbyCopies()).isFalse();
    assertThat(rounds.isOverBudget(load)).isFalse();
  }

  @Test
  void neverMeansNever() {
    rounds = rounds(Rest.NEVER);
    play(100, 3_000, 20_000, 10_000);
    assertThat(ended).isZero();
  }

  private static Rounds rounds(Rest rest) {
    return new Rounds(rest, Load.NONE, 0, new SplittableRandom(5));
  }

  private void play(int seconds, int devices, long positionsPerSecond, long nanosEach) {
    long sinceEndNanos = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      nowNanos += STEP_NANOS;
      long positions = positionsPerSecond / 10;
      load =
          new Load(
              load.workNanos() + positions * nanosEach,
              load.positions() + positions,
              devices,
              80L * devices);
      sinceEndNanos += positions * nanosEach;
      boolean copied = rounds.standbyCopies();
      mostDeferredNanos = Math.max(mostDeferredNanos, copied ? sinceEndNanos : 0);
      if (rounds.endsRound(load, ready, nowNanos)) {
        ended++;
        checked += copied ? 0 : 1;
        sinceEndNanos = 0;
      }
    }
  }
}
