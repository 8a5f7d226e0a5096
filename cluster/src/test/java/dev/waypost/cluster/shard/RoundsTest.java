package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Rounds.Load;
import dev.waypost.cluster.shard.ShardMachine.Progress;
import dev.waypost.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// An owner logs ten entries a second, and its standby obeys each mark 300 ms later.
class RoundsTest {
  private static final long STEP_NANOS = 100_000_000;

  private final Takeover takeover = new Takeover(new Speed(), progress(0, Load.NONE), 0);
  private final Map<Long, Long> workByStamp = new HashMap<>(Map.of(0L, 0L));
  private final Deque<Long> marks = new ArrayDeque<>();
  private Rounds rounds = rounds(Rest.AUTO);
  private Load load = Load.NONE;
  private int cores = 32;
  private double slowness = 1;
  private long nowNanos;
  private long savedStamp;
  private long standbyStamp;
  private int ended;
  private int checked;
  private long judgedNanos;
  private long longestTakeoverNanos;

  @Test
  void fewDevicesThatCostMuchAreOnlyCopiedAndStillChecked() {
    play(600, 3_000, 20_000, 10_000);

    assertThat(ended).isGreaterThan(200);
    assertThat(checked - Math.ceilDiv(ended, Rounds.ROUNDS_PER_CHECK)).isBetween(0, 1);
    assertThat(judgedNanos).isLessThan(load.workNanos() / 12);
    assertWithinBudget();
  }

  @Test
  void aLargeFleetsStandbyJudgesOnlyWhatATakeoverHasNoTimeFor() {
    play(3_600, 200_000, 40_000, 1_000);

    assertThat((double) judgedNanos / load.workNanos()).isBetween(0.4, 0.6);
    assertThat(takeover.isWorthResting(report())).isTrue();
    assertWithinBudget();
  }

  @Test
  void aStormFindsItWithinTheBudgetToo() {
    play(100, 200_000, 40_000, 1_000);
    // Its onset outruns the marks by one reaction, but not so far that the owner must wait.
    play(1, 200_000, 1_000_000, 600);
    assertThat(longestTakeoverNanos).isLessThan(1_400_000_000L);
    longestTakeoverNanos = 0;
    play(60, 200_000, 1_000_000, 600);
    assertWithinBudget();
  }

  @Test
  void aSlowOrSmallNodePutsOffLess() {
    cores = 4;
    slowness = 1.2;
    play(600, 100_000, 20_000, 2_000);
    assertWithinBudget();
    assertThat(takeover.isWorthResting(report())).isTrue();
    play(1, 333_000, 66_000, 600);
    assertThat(takeover.isWorthResting(report())).isFalse();
  }

  @Test
  @KnownBug("k12-wrong-owner-unnoticed")
  void everyRoundIsJudgedTwice() {
    play(600, 3_000, 20_000, 10_000);

    assertThat(checked).isEqualTo(ended);
  }

  @Test
  void aSlowStartWithNoPositionsMakesNoShardBusy() {
    assertThat(rounds.isFull(new Load(2_000_000_000L, 0, 0, 0), STEP_NANOS)).isFalse();
  }

  @Test
  void aQuietShardIsJudgedInFull() {
    play(600, 100, 20, 5_000);
    assertThat(ended).isZero();
    assertThat(judgedNanos).isEqualTo(load.workNanos());
  }

  @Test
  void theStandbyJudgesAllOnceTheShardHasFallenIdle() {
    play(5, 3_000, 20_000, 10_000);
    assertThat(rounds.standbyRests()).isTrue();
    play(91, 3_000, 0, 0);
    assertThat(judgedNanos).isPositive();
    assertThat(standbyStamp).isEqualTo(nowNanos);
  }

  @Test
  void neverMeansNever() {
    rounds = rounds(Rest.NEVER);
    play(100, 3_000, 20_000, 10_000);
    rounds.onEnd(load, true, nowNanos);
    assertThat(rounds.standbyRests()).isFalse();
  }

  private void assertWithinBudget() {
    assertThat(longestTakeoverNanos * slowness * (cores + 4) / cores).isBetween(1.0, 1e9);
  }

  private static Rounds rounds(Rest rest) {
    return new Rounds(rest, Load.NONE, 0, new SplittableRandom(5));
  }

  private static Progress progress(long stamp, Load load) {
    return new Progress(stamp, 0, 0, 0, 1, load);
  }

  private void play(int seconds, int devices, long positionsPerSecond, long nanosEach) {
    for (int step = 0; step < 10 * seconds; step++) {
      nowNanos += STEP_NANOS;
      long positions = positionsPerSecond / 10;
      load =
          new Load(
              load.workNanos() + positions * nanosEach,
              load.positions() + positions,
              devices,
              110L * devices);
      workByStamp.put(nowNanos, load.workNanos());
      takeover.onApplied(progress(nowNanos, load), nowNanos);
      marks.add(takeover.mark(report(), nowNanos));
      long mark = marks.size() > 3 ? marks.remove() : 0;
      judgeThrough(rounds.standbyRests() ? mark : nowNanos);
      longestTakeoverNanos = Math.max(longestTakeoverNanos, takeover.workNanos(report()));
      if (rounds.isFull(load, nowNanos)) {
        ended++;
        checked += rounds.standbyRests() ? 0 : 1;
        rounds.onEnd(load, !rounds.standbyRests(), nowNanos);
        savedStamp = nowNanos;
        standbyStamp = standbyStamp == nowNanos ? nowNanos : -1;
      }
    }
  }

  private void judgeThrough(long stamp) {
    long reached = report().reachedStamp();
    if (stamp > reached) {
      judgedNanos += workByStamp.get(stamp) - workByStamp.get(reached);
      standbyStamp = stamp;
    }
  }

  private Report report() {
    return new Report(0, 0, false, cores, slowness, false, 0, savedStamp, standbyStamp, 0, 0);
  }
}
