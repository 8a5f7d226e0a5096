package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class KafkaSinkMemoryIT {
  private static final int OPERATORS = 40;
  private static final int TRUCKS = 200;

  @Test
  void manySinksToATopicOfManyPartitionsFitASmallHeap(@TempDir Path folder) throws Exception {
    try (var broker = KafkaBroker.start(folder.resolve("kafka"));
        var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 1, 1)
                .withJavaOptions(List.of("-Xms128m", "-Xmx384m", "-XX:+ExitOnOutOfMemoryError"))
                .start()
                .awaitHealthy();
        var admin = WaypostClient.connect(cluster.clientOptions())) {
      broker.createTopic("alerts", 64);
      String sink =
          "{\"type\": \"kafka\", \"brokers\": \"%s\", \"topic\": \"alerts\"}"
              .formatted(broker.address());
      String arrivals =
          IntStream.range(0, TRUCKS)
              .mapToObj(truck -> "truck-" + truck + ",1,52,21\n")
              .collect(Collectors.joining("", "device,seq,lat,lon\n", ""));
      HttpApi http = admin.http();
      for (int i = 0; i < OPERATORS; i++) {
        String whose = "?operator=fleet-" + i;
        http.post("/v1/zones" + whose, "id,lat,lon,radius_m\ndepot,52,21,200");
        http.post("/v1/sinks" + whose, sink);
        http.post("/v1/positions" + whose, arrivals);
      }

      assertThat(broker.consumeAlerts(OPERATORS * TRUCKS).distinct()).isEqualTo(OPERATORS * TRUCKS);
    }
  }
}
