package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class CheckpointTurnsTest {
  private static final long SECOND = 1_000_000_000;

  /// The second at which each of three shards begins, if all want one from the start.
  private static List<Integer> beginnings(int cores, int secondsToWrite, IntPredicate late) {
    var turns = new CheckpointTurns(cores);
    Map<String, Integer> began = new HashMap<>();
    for (int second = 0; second < 200; second++) {
      for (String shard : List.of("a", "b", "c")) {
        Integer at = began.get(shard);
        turns.note(shard, at != null && second < at + secondsToWrite, second * SECOND);
        if (at == null && turns.mayBegin(shard, late.test(second), second * SECOND)) {
          began.put(shard, second);
        }
      }
    }
    return began.values().stream().sorted().toList();
  }

  @Test
  void oneIsWrittenAtATimeForEveryFourCores() {
    assertThat(beginnings(4, 3, _ -> false)).containsExactly(0, 3, 6);
    assertThat(beginnings(8, 3, _ -> false)).containsExactly(0, 0, 3);
  }

  @Test
  void latePositionsGoFirstButNotForEver() {
    assertThat(beginnings(4, 3, second -> second < 10)).containsExactly(10, 13, 16);
    assertThat(beginnings(4, 3, _ -> true)).containsExactly(30, 33, 36);
  }

  @Test
  void oneThatNeverEndsHoldsUpTheOthersForAMinuteAtMost() {
    assertThat(beginnings(4, 1_000, _ -> false)).containsExactly(0, 60, 60);
  }

  @Test
  void anOwnerThatIsGoneLosesItsTurnAndItsPlace() {
    var turns = new CheckpointTurns(4);
    assertThat(turns.mayBegin("a", false, 0)).isTrue();
    assertThat(turns.mayBegin("b", false, 0)).isFalse();

    assertThat(turns.mayBegin("c", false, 3 * SECOND)).isTrue();
  }
}
