package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class KafkaWindowTest {
  private final Semaphore spare = new Semaphore(10);

  @Test
  void stalledSinksOpenNoMoreBatchesThanTheNodeHasAndOneEach() throws Exception {
    List<Integer> batches = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      batches.add(opened(answered(), 64));
    }
    assertThat(batches).containsExactly(6, 4, 2, 2, 1, 1);
    assertThat(spare.availablePermits()).isZero();
  }

  @Test
  void stalledSinksDoNotSlowASoundOneToARecordAtATime() throws Exception {
    for (int i = 0; i < 6; i++) {
      var _ = opened(answered(), 64);
    }
    var sound = new KafkaWindow(spare);
    for (int i = 0; i < 100; i++) {
      assertThat(sound.enter(7, Duration.ZERO)).isTrue();
    }
  }

  @Test
  void aSinkThatWasGivenUpReturnsAllAndBorrowsOnlyAfterAnAnswer() throws Exception {
    KafkaWindow stalled = answered();
    int batches = opened(stalled, 64);
    assertThat(stalled.crowdsOthers()).isFalse();
    assertThat(opened(answered(), 2)).isEqualTo(2);
    assertThat(stalled.crowdsOthers()).isTrue();

    for (int partition = 0; partition < batches; partition++) {
      stalled.leave(partition, false);
    }
    assertThat(spare.availablePermits()).isEqualTo(9);
    assertThat(opened(stalled, 64)).isEqualTo(1);
    stalled.leave(0, true);
    assertThat(opened(stalled, 64)).isEqualTo(6);
  }

  private KafkaWindow answered() throws InterruptedException {
    var window = new KafkaWindow(spare);
    assertThat(opened(window, 1)).isEqualTo(1);
    window.leave(0, true);
    return window;
  }

  private static int opened(KafkaWindow window, int partitions) throws InterruptedException {
    int batches = 0;
    while (batches < partitions && window.enter(batches, Duration.ZERO)) {
      batches++;
    }
    return batches;
  }
}
