package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import dev.waypost.client.HttpApi;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Times queries, sinks and a Kafka source on three nodes that hold a month of one fleet's visits.
/// It runs only when named: `mvn verify -pl e2e -am -Dtest=None -Dit.test=HistoryBenchmark
/// [-Dtrucks=5000]`.
class HistoryBenchmark {
  private static final int TRUCKS = Integer.getInteger("trucks", 5000);
  private static final int DOCKS = 2000;
  private static final int STOPS = 30 * 48;
  private static final long START_MILLIS = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
  private static final long ALERTS = TRUCKS * (2L * STOPS - 1);
  private static final Duration MEASURED = Duration.ofSeconds(16);

  @TempDir Path folder;
  private final int[] visitsByDock = new int[DOCKS];

  @Test
  void measure() throws Exception {
    try (var cluster = new Shell(folder).startTunedCluster();
        var client = WaypostClient.connect(cluster.clientOptions())) {
      HttpApi http = client.http();
      drive(client);
      System.out.printf("%,d visits, %,d alerts%n", (long) TRUCKS * STOPS, ALERTS);
      for (int dock = 0; dock < 5; dock++) {
        time(
            http,
            "a month of one zone's visits",
            "/v1/visits?format=csv&zone=dock-" + dock,
            visitsByDock[dock]);
        time(
            http,
            "a month of one device's visits",
            "/v1/visits?format=csv&device=truck-" + dock,
            STOPS);
        time(
            http,
            "a month of one device's track",
            "/v1/positions?format=csv&device=truck-" + dock,
            STOPS);
        time(
            http,
            "an hour of all visits",
            "/v1/visits?format=csv&from=2026-03-1%dT00:10:00Z&to=2026-03-1%<dT01:10:00Z"
                .formatted(dock),
            3 * TRUCKS);
      }

      var received = new LongAdder();
      HttpServer receiver = countingReceiver(received);
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/";
      rate(
          cluster,
          http,
          "webhook, batches of 1,000",
          "{\"url\": \"" + url + "\", \"batch\": 1000",
          received::sum);
      rate(cluster, http, "webhook, one a request", "{\"url\": \"" + url + "\"", received::sum);
      for (int concurrency : new int[] {32, 512}) {
        rate(
            cluster,
            http,
            "webhook, one a request that takes 50 ms, concurrency " + concurrency,
            "{\"url\": \"" + url + "slow\", \"concurrency\": " + concurrency,
            received::sum);
      }
      receiver.stop(0);
      try (var broker = KafkaBroker.start(folder.resolve("kafka"))) {
        broker.createTopic("alerts", 1);
        var partition = new TopicPartition("alerts", 0);
        rate(
            cluster,
            http,
            "Kafka",
            "{\"type\": \"kafka\", \"topic\": \"alerts\", \"brokers\": \""
                + broker.address()
                + "\"",
            () ->
                broker
                    .admin()
                    .listOffsets(Map.of(partition, OffsetSpec.latest()))
                    .partitionResult(partition)
                    .get()
                    .offset());
        timeSource(broker, http, 1);
        timeSource(broker, http, 400 * TRUCKS);
      }
    }
  }

  /// Every half hour each truck is at another dock.
  private void drive(WaypostClient client) {
    client.http().post("/v1/operators", "{\"name\": \"default\", \"strict\": true}");
    client
        .http()
        .post(
            "/v1/zones",
            IntStream.range(0, DOCKS)
                .mapToObj(
                    i ->
                        "{\"type\": \"Feature\", \"id\": \"dock-%d\", \"properties\": {\"radius_m\": 50}, \"geometry\": {\"type\": \"Point\", \"coordinates\": [21, %s]}}\n"
                            .formatted(i, latitudeOf(i)))
                .collect(joining()));
    var random = new Random();
    int[] at = new int[TRUCKS];
    try (PositionSender sender = client.newSender()) {
      for (int stop = 0; stop < STOPS; stop++) {
        var rows = new PositionWriter();
        for (int truck = 0; truck < TRUCKS; truck++) {
          at[truck] = (at[truck] + 1 + random.nextInt(DOCKS - 1)) % DOCKS;
          visitsByDock[at[truck]]++;
          rows.add(
              Position.of(
                  "default",
                  "truck-" + truck,
                  stop + 1,
                  START_MILLIS + stop * 1_800_000L,
                  latitudeOf(at[truck]),
                  21));
        }
        var _ = sender.send(rows);
      }
      sender.flush();
    }
  }

  private static double latitudeOf(int dock) {
    return 40 + dock / 200.0;
  }

  private static void time(HttpApi http, String what, String path, int rows) {
    long start = System.nanoTime();
    String csv = http.get(path);
    System.out.printf(
        "%s: %,d rows in %d ms%n", what, rows, (System.nanoTime() - start) / 1_000_000);
    assertThat(csv.lines().count() - 1).isEqualTo(rows);
  }

  private static void rate(
      LocalCluster cluster, HttpApi http, String what, String sink, Callable<Long> delivered)
      throws Exception {
    long before = delivered.call();
    String id =
        new JsonMapper()
            .readTree(http.post("/v1/sinks", sink + ", \"from\": \"start\"}"))
            .required("id")
            .asText();
    long start = System.nanoTime();
    Duration cpuBefore = cpu(cluster);
    long alerts = 0;
    while (alerts < ALERTS && System.nanoTime() - start < MEASURED.toNanos()) {
      Thread.sleep(100);
      alerts = delivered.call() - before;
    }
    long millis = (System.nanoTime() - start) / 1_000_000;
    long cpuMillis = cpu(cluster).minus(cpuBefore).toMillis();
    http.delete("/v1/sinks/" + id);
    System.out.printf(
        "%s: %,d alerts/s, %,d per CPU-second%n",
        what, alerts * 1000 / millis, alerts * 1000 / cpuMillis);
    assertThat(alerts).isPositive();
    Thread.sleep(Duration.ofSeconds(1));
  }

  /// From adding a source until it has committed all of a topic, with one position a record.
  private static void timeSource(KafkaBroker broker, HttpApi http, int records) throws Exception {
    String topic = "positions-" + records;
    broker.createTopic(topic, 3);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "batch.size", 256 << 10);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < records; i++) {
        String row = "{\"seq\":" + (1 + i / TRUCKS) + ",\"lat\":52.2297,\"lon\":21.0122}";
        var _ = producer.send(new ProducerRecord<>(topic, topic + "-" + i % TRUCKS, row));
      }
    }
    long start = System.nanoTime();
    String source =
        "{\"bootstrap_servers\": \"%s\", \"topic\": \"%s\", \"group\": \"%2$s\"}"
            .formatted(broker.address(), topic);
    http.send("PUT", "/v1/sources/" + topic, "application/json", source.getBytes(UTF_8));
    await().atMost(Shuttles.PATIENCE).until(() -> broker.committed(topic) == records);
    System.out.printf(
        "Kafka source: %,d records in %d ms%n", records, (System.nanoTime() - start) / 1_000_000);
  }

  private static Duration cpu(LocalCluster cluster) {
    return cluster.nodes().stream()
        .map(node -> node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /// Counts the alerts in each body by their closing braces, less a batch's own.
  private static HttpServer countingReceiver(LongAdder received) throws IOException {
    System.setProperty("sun.net.httpserver.maxIdleConnections", "2048");
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            2048,
            "/",
            exchange -> {
              try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                if (exchange.getRequestURI().getPath().equals("/slow")) {
                  LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                }
                received.add(
                    Math.max(
                        1,
                        IntStream.range(0, body.length).filter(i -> body[i] == '}').count() - 1));
                exchange.sendResponseHeaders(204, -1);
              }
            });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return server;
  }
}
