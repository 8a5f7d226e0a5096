package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class KafkaDestinationTest {
  /// Less than the 30 s for which a new producer waits for its broker.
  private static final Duration PATIENCE = Duration.ofSeconds(25);

  private static final Alert ALERT =
      new Alert(
          Alert.Type.ENTER, "acme", "van", "depot", 1, "e", 0, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0);

  /// All of a node's sinks wait while one is closed.
  @Test
  void closingWaitsForNoBrokerAndLeavesNoConnection() throws Exception {
    try (var broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      broker.setSoTimeout(120_000);
      var settings =
          new Sink.Kafka(
              "127.0.0.1:" + broker.getLocalPort(), "alerts", false, null, null, null, null, null);
      var sink =
          new KafkaDestination(settings, ZoneDetails.NONE, new KafkaWindow(new Semaphore(8)));
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                sink.deliver(List.of(ALERT), _ -> {});
                return true;
              }));

      try (Socket hung = broker.accept()) {
        var hungUp = new FutureTask<>(hung.getInputStream()::readAllBytes);
        Thread.startVirtualThread(hungUp);

        assertThat(CompletableFuture.runAsync(sink::close)).succeedsWithin(PATIENCE);
        assertThat(hungUp).succeedsWithin(PATIENCE);
      }
    }
  }
}
