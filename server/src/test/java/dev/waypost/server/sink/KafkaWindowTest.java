package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class KafkaWindowTest {
  private final Semaphore spare = new Semaphore(10);

  @Test
  void stalledSinksOpenNoMoreBatchesThanTheNodeHasAndOneEach() throws Exception {
    var first = new KafkaWindow(spare);
    assertThat(admitted(first, 8)).isEqualTo(100);
    assertThat(admitted(new KafkaWindow(spare), 8)).isEqualTo(4);
    assertThat(admitted(new KafkaWindow(spare), 8)).isEqualTo(1);
    assertThat(admitted(new KafkaWindow(spare), 1)).isEqualTo(100);

    for (int i = 0; i < 100; i++) {
      first.leave();
    }
    assertThat(spare.availablePermits()).isEqualTo(7);
  }

  @Test
  @KnownBug("hung-kafka-sinks-slow-other-operators")
  void stalledSinksDoNotSlowASoundOneToARecordAtATime() throws Exception {
    for (int i = 0; i < 6; i++) {
      var _ = admitted(new KafkaWindow(spare), 64);
    }

    assertThat(admitted(new KafkaWindow(spare), 12)).isGreaterThan(1);
  }

  private static int admitted(KafkaWindow window, int partitions) throws InterruptedException {
    int records = 0;
    while (records < 100 && window.enter(partitions, Duration.ZERO)) {
      records++;
    }
    return records;
  }
}
