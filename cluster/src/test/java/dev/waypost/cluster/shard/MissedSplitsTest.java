package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class MissedSplitsTest {
  private int pauses;
  private int copies;

  private void copyFromAReplicaThatIsStoppedFor(int stopped) throws Exception {
    MissedSplits.persist(
        () -> {
          if (pauses < stopped) {
            throw new IOException("it is not running");
          }
          copies++;
        },
        () -> pauses < stopped,
        () -> pauses++);
  }

  @Test
  void aCopyIsKeptThoughTheReplicaTakesEightSecondsToStartAgain() throws Exception {
    copyFromAReplicaThatIsStoppedFor(16);

    assertThat(copies).isEqualTo(1);
    assertThat(pauses).isEqualTo(16);
  }

  @Test
  void oneThatNeverStartsCanStillBeDeleted() {
    assertThatThrownBy(() -> copyFromAReplicaThatIsStoppedFor(Integer.MAX_VALUE))
        .hasMessage("it is not running");
    assertThat(pauses).isLessThan(40);
  }
}
