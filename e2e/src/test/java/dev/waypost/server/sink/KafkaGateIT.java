package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.e2e.KafkaBroker;
import dev.waypost.model.Alert;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaGateIT implements Destination.Listener {
  /// The node owns the shard for just long enough to hand one alert to the producer.
  private final Semaphore confirmations = new Semaphore(1);

  @Test
  void aProducerSendsNothingOfAShardThatItsNodeHasLost(@TempDir Path folder) throws Exception {
    try (var broker = KafkaBroker.start(folder);
        var sink =
            new KafkaDestination(
                new Sink.Kafka(broker.address(), "alerts", false, null, null, null, null, null),
                ZoneDetails.NONE,
                new KafkaWindow(new Semaphore(8)))) {
      broker.createTopic("alerts", 1);
      var delivery =
          new FutureTask<>(
              () -> {
                sink.deliver(List.of(enterOf("erased")), this);
                return true;
              });
      Thread lane = Thread.startVirtualThread(delivery);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> confirmations.hasQueuedThreads() || delivery.isDone());
      lane.interrupt();
      lane.join();

      sink.deliver(List.of(enterOf("of-another-shard")), _ -> {});

      var partition = new TopicPartition("alerts", 0);
      var ends = broker.admin().listOffsets(Map.of(partition, OffsetSpec.latest()));
      assertThat(ends.partitionResult(partition).get().offset()).isEqualTo(1);
    }
  }

  @Override
  public void beforeSending() throws InterruptedException {
    confirmations.acquire();
  }

  @Override
  public void failed(Backoff.Failure failure) {}

  private static Alert enterOf(String device) {
    return new Alert(
        Alert.Type.ENTER, "acme", device, "clinic", 1, "e", 0, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0);
  }
}
