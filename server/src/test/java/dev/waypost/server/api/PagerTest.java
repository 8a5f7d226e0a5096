package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.query.UnansweredException;
import org.junit.jupiter.api.Test;

class PagerTest {
  private int asked;

  @Test
  void anExportThatIsUnderWayOutlastsAShardThatDoesNotAnswer() {
    assertThat(Pager.persisting(this::failTwice, () -> true)).isEqualTo(3);
  }

  @Test
  void anExportThatHasNotBegunIsRefusedAtOnce() {
    assertThatThrownBy(() -> Pager.persisting(this::failTwice, () -> false))
        .isInstanceOf(UnansweredException.class);
    assertThat(asked).isEqualTo(1);
  }

  private int failTwice() {
    if (++asked <= 2) {
      throw new UnansweredException("it is busy");
    }
    return asked;
  }
}
