package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.Rounds.Ruling.ALL_END_ROUND;
import static dev.waypost.cluster.shard.Rounds.Ruling.ALL_JUDGE;
import static dev.waypost.cluster.shard.Rounds.Ruling.OWNER_ENDS_ROUND;
import static dev.waypost.cluster.shard.Rounds.Ruling.OWNER_JUDGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Rounds.Load;
import dev.waypost.cluster.shard.Rounds.Ruling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private static final int DEVICES = 300_000;
  private static final long CHECKPOINT_BYTES = 20 << 20;

  private Rounds rounds = rounds(Rest.AUTO, false);
  private Load load = Load.NONE;
  private long nowNanos;

  @Test
  void followersOfABusyShardRestAfterOneRoundAndJudgeOneInSixteen() {
    List<Ruling> rulings = play(1_000, 100_000, 400, CHECKPOINT_BYTES);

    List<Ruling> ends = rulings.stream().filter(Ruling::endsRound).toList();
    assertThat(ends.getFirst()).isEqualTo(ALL_END_ROUND);
    assertThat(rulings.subList(rulings.indexOf(ALL_END_ROUND), rulings.size()))
        .doesNotContain(ALL_JUDGE);
    List<Ruling> next = ends.subList(1, 1 + 2 * Rounds.ROUNDS_PER_CHECK);
    assertThat(Collections.frequency(next, ALL_END_ROUND)).isEqualTo(2);
    assertThat(Collections.frequency(next, OWNER_ENDS_ROUND)).isEqualTo(30);
  }

  @Test
  void everyReplicaJudgesWhereCopyingWouldCostMore() {
    assertThat(play(300, 1_000, 400, CHECKPOINT_BYTES)).as("little work").containsOnly(ALL_JUDGE);
    assertThat(play(300, 20_000, 2_000, CHECKPOINT_BYTES))
        .as("short tracks")
        .containsOnly(ALL_JUDGE);
    assertThat(play(300, 500_000, 400, 300 << 20)).as("large state").containsOnly(ALL_JUDGE);
  }

  @Test
  void followersJudgeAgainWithinAMinuteOfTheLoadFalling() {
    assertThat(play(100, 100_000, 400, CHECKPOINT_BYTES).getLast().isDeferrable()).isTrue();
    play(61, 0, 0, CHECKPOINT_BYTES);

    assertThat(play(100, 1_000, 400, CHECKPOINT_BYTES)).containsOnly(ALL_JUDGE);
  }

  @Test
  void aShardThatFallsIdleNeedsOneEntryToWakeItsFollowers() {
    assertThat(play(100, 100_000, 400, CHECKPOINT_BYTES).getLast().isDeferrable()).isTrue();
    assertThat(rounds.needsEntry(nowNanos)).isFalse();

    nowNanos += 61_000_000_000L;
    assertThat(rounds.needsEntry(nowNanos)).isTrue();
    assertThat(rounds.next(load, false, nowNanos)).isEqualTo(ALL_JUDGE);
    assertThat(rounds.needsEntry(nowNanos + 61_000_000_000L)).isFalse();
  }

  @Test
  void aNewOwnerLeavesTheOtherFollowerAtRest() {
    rounds = rounds(Rest.AUTO, true);

    assertThat(play(5, 100_000, 400, CHECKPOINT_BYTES)).containsOnly(OWNER_JUDGES);
  }

  @Test
  void underStrainFollowersRestAtOnceThoughTracksAreShort() {
    rounds.onSurplus(nowNanos);

    assertThat(play(9, 250_000, 3_000, CHECKPOINT_BYTES))
        .contains(OWNER_ENDS_ROUND)
        .containsOnly(OWNER_JUDGES, OWNER_ENDS_ROUND);
    play(20, 50_000, 10_000, CHECKPOINT_BYTES);
    assertThat(play(60, 50_000, 10_000, CHECKPOINT_BYTES)).containsOnly(ALL_JUDGE);
  }

  @Test
  void aFollowerIsUnderStrainIfItLosesGroundOnceAwake() {
    rounds = rounds(Rest.AUTO, true);
    assertThat(play(61, 0, 0, CHECKPOINT_BYTES).getLast()).isEqualTo(ALL_JUDGE);

    assertThat(lag(10, 20, 30, 40)).as("waking").containsOnly(ALL_JUDGE);
    assertThat(lag(35, 30, 25, 20, 15, 10)).as("catching up").containsOnly(ALL_JUDGE);
    assertThat(lag(15).getLast()).isEqualTo(OWNER_JUDGES);
  }

  @Test
  void aQuietShardHasNothingToGainFromResting() {
    rounds.onSurplus(nowNanos);

    assertThat(play(100, 1_000, 400, CHECKPOINT_BYTES)).containsOnly(ALL_JUDGE);
  }

  @Test
  void neverMeansNever() {
    rounds = rounds(Rest.NEVER, true);

    assertThat(play(100, 100_000, 400, CHECKPOINT_BYTES)).containsOnly(ALL_JUDGE);
  }

  private static Rounds rounds(Rest rest, boolean resting) {
    return new Rounds(rest, resting, Load.NONE, 0, new SplittableRandom(5));
  }

  /// Three seconds with each of these lags.
  private List<Ruling> lag(long... entries) {
    List<Ruling> rulings = new ArrayList<>();
    for (long behind : entries) {
      rounds.onLag(behind, nowNanos);
      rulings.addAll(play(3, 1_000, 300_000, CHECKPOINT_BYTES));
    }
    return rulings;
  }

  /// One entry a second.
  private List<Ruling> play(int seconds, long positions, long nanosEach, long checkpointBytes) {
    List<Ruling> rulings = new ArrayList<>();
    for (int i = 0; i < seconds; i++) {
      nowNanos += 1_000_000_000;
      load =
          new Load(
              load.workNanos() + positions * nanosEach,
              load.positions() + positions,
              DEVICES,
              checkpointBytes);
      rulings.add(rounds.next(load, false, nowNanos));
    }
    return rulings;
  }
}
