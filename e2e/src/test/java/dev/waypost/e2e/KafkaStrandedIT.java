package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Ids;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// A source on five nodes, two of which die and take some shards' quorum with them.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class KafkaStrandedIT {
  private static final String TOPIC = "positions";
  private static final JsonMapper JSON = new JsonMapper();
  private static final ConditionFactory SOON =
      await().atMost(Duration.ofMinutes(3)).pollInSameThread().ignoreExceptions();
  private static final List<String> DEVICES =
      IntStream.range(0, 60).mapToObj(number -> "van-" + number).toList();

  @Test
  void aShardWithNoQuorumStopsOnlyItsOwnDevicesAndLosesNothing(@TempDir Path folder)
      throws Exception {
    try (var kafka = KafkaBroker.start(folder.resolve("kafka"));
        var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 5, 5)
                .withJavaOptions(List.of("-Xms128m", "-Xmx512m"))
                .start()
                .awaitSettled();
        var admin = WaypostClient.connect(cluster.clientOptions())) {
      kafka.createTopic(TOPIC, 1);
      var source = Map.of("bootstrap_servers", kafka.address(), "topic", TOPIC, "group", TOPIC);
      admin.http().send("PUT", "/v1/sources/s", "application/json", JSON.writeValueAsBytes(source));
      produce(kafka, 1, 5);
      SOON.until(() -> kafka.committed(TOPIC) == 5L * DEVICES.size());

      JsonNode status = cluster.status();
      List<String> doomed = replicasOf(status, DEVICES.getFirst()).subList(0, 2);
      List<String> sound =
          DEVICES.stream().filter(van -> !replicasOf(status, van).containsAll(doomed)).toList();
      assertThat(sound).isNotEmpty();
      List<LocalNode> nodes = new ArrayList<>();
      for (LocalNode node : cluster.nodes()) {
        if (doomed.contains(NodeIds.of(node))) {
          nodes.add(node);
        }
      }
      for (LocalNode node : nodes) {
        node.kill();
      }
      for (int last = 10; last <= 15; last += 5) {
        produce(kafka, last - 4, last);
        awaitSaved(admin, sound, last);
      }
      assertThat(kafka.committed(TOPIC)).isEqualTo(5L * DEVICES.size());

      cluster.start().awaitServing();
      awaitSaved(admin, DEVICES, 15);
      SOON.until(() -> kafka.committed(TOPIC) == 15L * DEVICES.size());
    }
  }

  private static List<String> replicasOf(JsonNode status, String device) {
    int slot = DeviceKey.slot(Ids.DEFAULT_OPERATOR, device);
    return status
        .required("shards")
        .valueStream()
        .filter(
            shard ->
                shard.required("from_slot").asInt() <= slot
                    && slot < shard.required("to_slot").asInt())
        .flatMap(shard -> shard.required("replicas").valueStream())
        .map(JsonNode::asText)
        .toList();
  }

  private static void produce(KafkaBroker kafka, int first, int last) throws Exception {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", kafka.address(), "max.in.flight.requests.per.connection", 1);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int seq = first; seq <= last; seq++) {
        for (String device : DEVICES) {
          String row = "{\"seq\":%d,\"lat\":50,\"lon\":10}".formatted(seq);
          producer.send(new ProducerRecord<>(TOPIC, device, row)).get();
        }
      }
    }
  }

  private static void awaitSaved(WaypostClient admin, List<String> devices, int last) {
    List<Long> all = LongStream.rangeClosed(1, last).boxed().toList();
    for (String device : devices) {
      SOON.untilAsserted(() -> assertThat(saved(admin, device)).as(device).isEqualTo(all));
    }
  }

  /// The device's numbers, in the order in which each was first saved.
  private static List<Long> saved(WaypostClient admin, String device) throws IOException {
    return JSON.readTree(admin.http().get("/v1/positions?format=json&limit=50000&device=" + device))
        .required("positions")
        .valueStream()
        .map(position -> position.required("seq").asLong())
        .distinct()
        .toList();
  }
}
