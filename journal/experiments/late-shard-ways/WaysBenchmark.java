package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.sun.jdi.Bootstrap;
import com.sun.net.httpserver.HttpServer;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DeviceKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Copy it to e2e, and run it with -Dit.test=WaysBenchmark -Dways=http,mqtt,kafka.
///
/// 10,000 devices report each second in messages of 100, open-loop. The first of each message
/// crosses a fence every time. The thread of one shard's owner is suspended for 30 s.
class WaysBenchmark {
  static final JsonMapper JSON = new JsonMapper();
  static final int MESSAGES = 100, ROWS = 100, WARM = 25, STOP = 30, SECONDS = WARM + STOP + 10;

  static List<String> ways() {
    return List.of(System.getProperty("ways").split(","));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void measure(String way, @TempDir Path folder) throws Exception {
    Map<String, long[]> heard = new ConcurrentHashMap<>();
    var receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    receiver.createContext("/", exchange -> {
      long now = System.currentTimeMillis();
      for (JsonNode alert : JSON.readTree(exchange.getRequestBody()).get("alerts")) {
        heard.putIfAbsent(alert.get("device").asText() + " " + alert.get("seq"), new long[] {
            Instant.parse(alert.get("time").asText()).toEpochMilli(), now,
            DeviceKey.slot("acme", alert.get("device").asText())});
      }
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
    });
    receiver.start();
    try (var kafka = way.equals("kafka") ? KafkaBroker.start(folder.resolve("kafka")) : null;
        var cluster = LocalCluster.onFreePorts(folder.resolve("c"), 3, 3)
            .withJavaOptions(List.of("-Xmx1g",
                "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0"))
            .start().awaitSettled();
        var admin = WaypostClient.connect(cluster.clientOptions())) {
      admin.http().send("POST", "/v1/operators", "application/json",
          "{\"name\": \"acme\", \"strict\": true}".getBytes(UTF_8));
      var shell = new Shell(folder.resolve("shell")).use(cluster);
      shell.write("z.csv", "id,lat,lon,radius_m\ndepot,52,21,100\n");
      String key = shell.lines("""
          waypost zones import z.csv --operator acme >&2
          waypost sinks add webhook http://127.0.0.1:%d/ --batch 1000 --operator acme >&2
          waypost keys create --scope send --operator acme
          """.formatted(receiver.getAddress().getPort())).getLast();
      Consumer<String>[] senders = sendersOf(way, cluster, key, kafka, shell);
      var pool = Executors.newScheduledThreadPool(2);
      long start = System.currentTimeMillis() + 8_000;
      JsonNode shard = cluster.status().get("shards").get(0);
      var hung = pool.schedule(() -> hang(cluster), start + WARM * 1000 - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
      for (int i = 0; i < SECONDS * MESSAGES; i++) {
        long due = start + i * 1000L / MESSAGES;
        Thread.sleep(Math.max(0, due - System.currentTimeMillis()));
        int seq = i / MESSAGES + 1;
        var text = new StringBuilder("device,seq,time,lat,lon\n");
        for (int row = 0; row < ROWS; row++) {
          text.append("d").append(i % MESSAGES).append('-').append(row).append(',').append(seq)
              .append(',').append(Instant.ofEpochMilli(due))
              .append(row == 0 && seq % 2 == 0 ? ",52,21\n" : ",52.01,21\n");
        }
        senders[0].accept(text.toString());
      }
      hung.get();
      int expected = MESSAGES * (SECONDS - 1);
      await().atMost(Duration.ofMinutes(3)).until(() -> heard.size() >= expected);
      assertThat(heard).hasSize(expected);
      for (boolean stopped : new boolean[] {false, true}) {
        long[] delays = heard.values().stream()
            .filter(a -> a[0] >= start + WARM * 1000 && (a[2] < shard.get("to_slot").asInt()) == stopped)
            .mapToLong(a -> a[1] - a[0]).sorted().toArray();
        System.out.printf("RESULT %s %s: %d alerts, typical %d ms, p99 %d, slowest %d%n", way,
            stopped ? "stopped" : "others", delays.length, delays[delays.length / 2],
            delays[delays.length * 99 / 100], delays[delays.length - 1]);
      }
      pool.shutdownNow();
    } finally {
      receiver.stop(0);
    }
  }

  @SuppressWarnings("unchecked")
  static Consumer<String>[] sendersOf(String way, LocalCluster cluster, String key, KafkaBroker kafka, Shell shell) throws Exception {
    Consumer<String> sender;
    if (way.equals("kafka")) {
      kafka.createTopic("positions", 1);
      shell.lines("waypost sources add kafka %s positions --operator acme".formatted(kafka.address()));
      var producer = new KafkaProducer<>(Map.of("bootstrap.servers", kafka.address()), new StringSerializer(), new StringSerializer());
      sender = text -> producer.send(new ProducerRecord<>("positions", text));
    } else if (way.equals("mqtt")) {
      var client = Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(cluster.node(0).port() + 3)
          .simpleAuth().username("van").password(key.getBytes(UTF_8)).applySimpleAuth().buildAsync();
      client.connect().get();
      sender = text -> client.publishWith().topic("fleet").qos(MqttQos.AT_LEAST_ONCE).payload(text.getBytes(UTF_8)).send();
    } else {
      var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      sender = text -> Thread.startVirtualThread(() -> {
        var request = HttpRequest.newBuilder(URI.create(cluster.node(0).url() + "/v1/positions"))
            .header("Authorization", "Bearer " + key).header("Content-Type", "text/csv")
            .POST(HttpRequest.BodyPublishers.ofString(text)).build();
        try {
          while (http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() >= 300) {
            Thread.sleep(1000);
          }
        } catch (Exception e) {
          System.out.println("RESULT lost a request: " + e);
        }
      });
    }
    return new Consumer[] {sender};
  }

  static Void hang(LocalCluster cluster) throws Exception {
    JsonNode status = cluster.status();
    JsonNode shard = status.get("shards").get(0);
    String address = status.get("nodes").valueStream()
        .filter(node -> node.get("id").equals(shard.get("owner"))).findAny().orElseThrow().get("listen").asText();
    LocalNode node = cluster.nodes().stream().filter(each -> each.address().equals(address)).findAny().orElseThrow();
    var connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
        .filter(each -> each.name().endsWith("ProcessAttach")).findFirst().orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("pid").setValue(Long.toString(node.process().orElseThrow().pid()));
    var debugged = connector.attach(arguments);
    var thread = debugged.allThreads().stream()
        .filter(each -> each.name().equals(shard.get("name").asText() + "-owner")).findFirst().orElseThrow();
    for (thread.suspend(); !thread.frame(2).location().method().name().equals("run"); ) {
      thread.resume();
      Thread.sleep(1);
      thread.suspend();
    }
    Thread.sleep(STOP * 1000);
    debugged.dispose();
    return null;
  }
}
