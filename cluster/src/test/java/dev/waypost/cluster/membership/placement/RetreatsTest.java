package dev.waypost.cluster.membership.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetreatsTest {
  private final Retreats retreats = new Retreats();

  @Test
  void aGroupThatKeepsComingBackIsGivenUpEverMoreRarely() {
    assertThat(givenUp("shard", 0, 1_000)).containsExactly(0, 10, 30, 70, 150, 310, 610, 910);
    assertThat(givenUp("other", 1_000, 1_020)).containsExactly(1_000, 1_010);
    assertThat(givenUp("shard", 2_000, 2_020)).containsExactly(2_000, 2_010);
  }

  /// The seconds in which a node that always wants to gives the group up.
  private List<Integer> givenUp(String group, int fromSecond, int toSecond) {
    List<Integer> seconds = new ArrayList<>();
    for (int second = fromSecond; second < toSecond; second++) {
      if (retreats.allows(group, SECONDS.toNanos(second))) {
        retreats.note(group, SECONDS.toNanos(second));
        seconds.add(second);
      }
    }
    return seconds;
  }
}
