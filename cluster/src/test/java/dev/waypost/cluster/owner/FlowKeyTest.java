package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import org.junit.jupiter.api.Test;

class FlowKeyTest {
  private static final long CLOSED = 1_800_000_000_000L;

  @Test
  void aBatchThatGatheredThroughAStallIsLive() {
    assertThat(isBacklog(170, 140, 110, 80, 50, 0)).isFalse();
    assertThat(isBacklog(170, 175, 110, 120, 50, 0)).isFalse();
  }

  @Test
  void rowsThatWereOldWhenTheSenderGotThemAreBacklog() {
    assertThat(isBacklog(170, 140, 110)).isTrue();
    assertThat(isBacklog(0, 170, 140, 110)).isTrue();
    assertThat(isBacklog(7_200, 7_100, 7_000, 0)).isTrue();
  }

  /// Takes the rows' ages at the batch's closing, in seconds.
  private static boolean isBacklog(int... ages) {
    var rows = new PositionWriter();
    for (int age : ages) {
      rows.add(Position.of("acme", "van", 1, CLOSED - age * 1000L, 52, 21));
    }
    return FlowKey.ofBatch(rows.toByteArray(), CLOSED).backlog();
  }
}
