package dev.waypost.cluster.recompute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.objects.StoreDownException;
import dev.waypost.cluster.peer.PeerException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class SetbacksTest {
  private final Setbacks setbacks = new Setbacks();

  @Test
  void noOutageIsLongEnoughToEndAJobOrToCountAgainstIt() {
    var down = new StoreDownException(new IOException("503"));
    for (int i = 0; i < 1_000; i++) {
      assertThat(setbacks.survives(new UncheckedIOException(down))).isTrue();
      assertThat(setbacks.survives(new PeerException(PeerException.Reason.TIMEOUT, ""))).isTrue();
    }
    assertThat(setbacks.pauseMillis()).isEqualTo(30_000);

    var fault = new IOException("it needs too much memory");
    assertThat(setbacks.survives(fault)).isTrue();
    assertThat(setbacks.survives(fault)).isTrue();
    assertThat(setbacks.survives(fault)).isFalse();
  }
}
