package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import dev.waypost.client.AlertPage;
import dev.waypost.client.WaypostClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Runs `waypost bench` on three nodes with a batched webhook and a Kafka sink, prints their lag
/// each second, and checks that each ends with exactly the log's ids. It runs only when named: see
/// `docs/internals/benchmarks.md`.
class SinkBenchmark {
  private static final String BENCH = System.getProperty("bench", "port");
  private static final String OPERATOR = BENCH.startsWith("port") ? "port" : "op0";
  private static final JsonMapper JSON = new JsonMapper();

  /// Alerts' ids, by their first 64 bits.
  private static final class Ids {
    private final LongStream.Builder all = LongStream.builder();
    private volatile long count;

    synchronized void add(String id) {
      all.add(HexFormat.fromHexDigitsToLong(id, 0, 16));
      count++;
    }

    synchronized long[] distinct() {
      return all.build().sorted().distinct().toArray();
    }
  }

  @TempDir Path folder;

  @Test
  void measure() throws Exception {
    var posted = new Ids();
    HttpServer receiver = receiver(posted);
    Shell shell = new Shell(folder.resolve("shell"));
    try (var broker = KafkaBroker.start(folder.resolve("kafka"));
        var cluster = shell.startTunedCluster();
        var client = WaypostClient.connect(cluster.clientOptions())) {
      broker.createTopic("alerts", 1);
      shell.lines(
          """
          waypost sinks add webhook http://127.0.0.1:%d/ --batch 1000 --operator %s
          waypost sinks add kafka %s alerts --operator %2$s
          """
              .formatted(receiver.getAddress().getPort(), OPERATOR, broker.address()));
      Shell.Job bench =
          shell.start("'%s' bench %s --url $WAYPOST_URL".formatted(Shell.LAUNCHER, BENCH));
      watch(client, bench, posted);
      await()
          .atMost(Shuttles.PATIENCE)
          .until(() -> lag(client, "webhook") + lag(client, "kafka") == 0);

      long[] logged = logged(client);
      System.out.printf(
          "%,d alerts%n%s%n", logged.length, bench.await().out().lines().toList().getLast());
      assertThat(logged).isNotEmpty();
      assertThat(Arrays.equals(posted.distinct(), logged))
          .as("the webhook has the log's ids")
          .isTrue();
      assertThat(Arrays.equals(produced(broker), logged))
          .as("the topic has the log's ids")
          .isTrue();
      bench.output();
    } finally {
      receiver.stop(0);
    }
  }

  private static void watch(WaypostClient client, Shell.Job bench, Ids posted) throws Exception {
    double worstWebhook = 0;
    double worstKafka = 0;
    for (long before = 0; !bench.process().waitFor(Duration.ofSeconds(1)); ) {
      double webhook = lag(client, "webhook");
      double kafka = lag(client, "kafka");
      worstWebhook = Math.max(worstWebhook, webhook);
      worstKafka = Math.max(worstKafka, kafka);
      long now = posted.count;
      if (now > before) {
        System.out.printf(
            "%tT %,9d posted; lag %5.2f s by webhook, %5.2f s by Kafka%n",
            System.currentTimeMillis(), now - before, webhook, kafka);
      }
      before = now;
    }
    System.out.printf("worst lag: %.2f s by webhook, %.2f s by Kafka%n", worstWebhook, worstKafka);
  }

  private static double lag(WaypostClient client, String type) throws IOException {
    JsonNode sinks = JSON.readTree(client.http().get("/v1/sinks")).required("sinks");
    return sinks
        .valueStream()
        .filter(sink -> sink.required("type").asText().equals(type))
        .findFirst()
        .orElseThrow()
        .requiredAt("/status/lag_s")
        .asDouble();
  }

  private static long[] logged(WaypostClient client) {
    var ids = new Ids();
    try (var feed = client.alerts(OPERATOR, null)) {
      AlertPage page;
      do {
        page = feed.next(Duration.ZERO);
        page.alerts().forEach(alert -> ids.add(alert.id()));
      } while (!page.caughtUp());
    }
    return ids.distinct();
  }

  private static long[] produced(KafkaBroker broker) {
    var ids = new Ids();
    var partition = new TopicPartition("alerts", 0);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(
                record -> ids.add(new String(record.headers().lastHeader("id").value(), UTF_8)));
      }
    }
    return ids.distinct();
  }

  private static HttpServer receiver(Ids ids) throws IOException {
    var factory = new JsonFactory();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            256,
            "/",
            exchange -> {
              try (exchange;
                  JsonParser json =
                      factory.createParser(exchange.getRequestBody().readAllBytes())) {
                while (json.nextToken() != null) {
                  if (json.currentToken().isScalarValue() && "id".equals(json.currentName())) {
                    ids.add(json.getText());
                  }
                }
                exchange.sendResponseHeaders(204, -1);
              }
            });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return server;
  }
}
