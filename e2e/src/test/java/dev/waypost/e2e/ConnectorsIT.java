package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.Alert;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Other people's clients, brokers and proxies, with their default settings, through failures. Each
/// case has an operator of its own.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ConnectorsIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final ConditionFactory SOON =
      await().atMost(Duration.ofSeconds(45)).pollInSameThread();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static KafkaBroker kafka;
  private static WaypostClient admin;
  private static Shell shell;
  private static int operators;

  private final String operator = "fleet-" + ++operators;
  private final String key;
  private final List<Process> programs = new ArrayList<>();

  ConnectorsIT() throws IOException {
    String wanted = "{\"name\": \"%s\", \"strict\": true}".formatted(operator);
    key = JSON.readTree(admin.http().post("/v1/operators", wanted)).get("key").asText();
    admin.http().post("/v1/zones?operator=" + operator, Trip.ZONES);
    shell.export("WAYPOST_KEY", key);
  }

  @BeforeAll
  static void start() throws Exception {
    kafka = KafkaBroker.start(folder.resolve("kafka"));
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
    admin = WaypostClient.connect(cluster.clientOptions());
    shell = new Shell(folder.resolve("user")).use(cluster).export("ADMIN_KEY", cluster.adminKey());
  }

  @AfterEach
  void recover() throws Exception {
    programs.forEach(Process::destroy);
    cluster.start().awaitHealthy();
  }

  @AfterAll
  static void stop() {
    try (var _ = kafka;
        var _ = cluster;
        var _ = admin) {
      // Closes whichever were started.
    }
  }

  @Test
  void aKafkaSourceCountsWhatRetentionTookBeforeItWasRead() throws Exception {
    kafka.createTopic("lossy", 1);
    String add = "waypost sources add kafka %s lossy --group lossy --key $ADMIN_KEY --operator %s";
    kafka.produce("lossy", rows(1, 10));
    shell.lines(add.formatted(kafka.address(), operator));
    SOON.until(() -> kafka.committed("lossy") == 10);
    shell.lines(add.formatted("127.0.0.1:" + FreePorts.find(1), operator));
    SOON.until(() -> source().has("failure"));

    kafka.produce("lossy", rows(11, 50));
    var deletion = Map.of(new TopicPartition("lossy", 0), RecordsToDelete.beforeOffset(35));
    kafka.admin().deleteRecords(deletion).all().get();
    shell.lines(add.formatted(kafka.address(), operator));
    SOON.until(() -> saved() == 25);
    SOON.until(() -> source().path("failure").asText().contains("25 records"));
    assertThat(source().path("lost_records").asInt()).isEqualTo(25);

    shell.lines(add.formatted(kafka.address(), operator));
    assertThat(source().path("lost_records").asInt()).isZero();
  }

  @Test
  void aMalformedMessageIsListedThoughItsNodeDiesAtOnce() throws Exception {
    shell.lines(
        """
        mosquitto_pub -h 127.0.0.1 -p %d -u any -P $WAYPOST_KEY -q 1 -t vans -m '{"lat": 1}'
        curl -sSf "%s/v1/osmand/$WAYPOST_KEY?id=van&lat=95&lon=1"
        kill -9 %d
        """
            .formatted(
                cluster.node(2).port() + 3,
                cluster.node(2).url(),
                cluster.node(2).process().orElseThrow().pid()));
    List<String> listed = shell.lines("waypost malformed");
    assertThat(listed)
        .satisfiesExactly(
            osmAnd -> assertThat(osmAnd).contains("lat must be", "id=van&lat=95", "\"count\":1,"),
            mqtt -> assertThat(mqtt).contains("device is missing", "\"sender\":\"vans\""));
    admin.http().post("/v1/operators", "{\"name\": \"other\"}");
    assertThat(admin.http().get("/v1/malformed?operator=other")).contains("[]");

    cluster.node(0).stop();
    cluster.node(1).stop();
    cluster.start().awaitHealthy();
    assertThat(shell.lines("waypost malformed")).isEqualTo(listed);
  }

  @Test
  void aKafkaSinkKeepsOrderWhenItsFirstBatchIsRefused() throws Exception {
    kafka.createTopic("alerts", 1);
    // The newest brokers check a producer's first sequence number, but only in an empty partition.
    kafka.produce("alerts", List.of("{}"));
    kafka
        .admin()
        .deleteRecords(Map.of(new TopicPartition("alerts", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    send(rows(1, 12_000));
    List<Alert> log = admin.alerts(operator, null).next(Duration.ZERO).alerts();
    assertThat(log).hasSizeGreaterThan(11_000);
    try (var refuser = kafka.behindRefuser()) {
      shell.lines(
          "waypost sinks add kafka %s alerts --from start --key $ADMIN_KEY --operator %s"
              .formatted(refuser.address(), operator));
      kafka.consumeAlerts(log.size()).assertComeTo(log);
      assertThat(refuser.hasRefused()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void aKafkaSinkCompressesAsItIsTold(String compression) throws Exception {
    String topic = "packed-" + compression;
    kafka.createTopic(topic, 1);
    send(rows(1, 10));
    shell.lines(
        "waypost sinks add kafka %s %s --compression %s --from start --key $ADMIN_KEY --operator %s"
            .formatted(kafka.address(), topic, compression, operator));

    Path log;
    try (Stream<Path> files = Files.walk(folder.resolve("kafka"))) {
      log =
          files
              .filter(file -> file.endsWith(topic + "-0/" + "0".repeat(20) + ".log"))
              .findAny()
              .orElseThrow();
    }
    int attributes = 22; // Of the first batch. Their lowest bits name its compression.
    SOON.until(() -> Files.size(log) > attributes);
    assertThat(Files.readAllBytes(log)[attributes] & 7)
        .isEqualTo(compression.equals("gzip") ? 1 : 0);
  }

  @Test
  void hiveMqsClientSendsAgainWhatADeadNodeNeverAcknowledged() throws Exception {
    var client =
        Mqtt5Client.builder()
            .identifier("van")
            .serverHost("127.0.0.1")
            .serverPort(mqttPort(0))
            .automaticReconnectWithDefaultConfig()
            .addDisconnectedListener(
                lost ->
                    lost.getReconnector()
                        .transportConfig()
                        .serverPort(mqttPort(1))
                        .applyTransportConfig())
            .simpleAuth()
            .username("van")
            .password(key.getBytes(UTF_8))
            .applySimpleAuth()
            .buildAsync();
    client.connectWith().cleanStart(false).sessionExpiryInterval(3600).send().get();
    cluster.node(0).pause();
    var receipts =
        rows(1, 100).stream()
            .map(
                row ->
                    client
                        .publishWith()
                        .topic("fleet")
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .payload(row.getBytes(UTF_8))
                        .send())
            .toArray(CompletableFuture[]::new);
    Thread.sleep(500);
    cluster.node(0).kill();
    try {
      CompletableFuture.allOf(receipts).get(45, TimeUnit.SECONDS);
      assertThat(saved()).isEqualTo(100);
    } finally {
      client.disconnect().get();
    }
  }

  @Test
  void aClientThatRejectsASessionItNeverHadGetsNoneNextTime() throws IOException {
    assertThat(connectAndComplain()).as("session present").isTrue();
    assertThat(connectAndComplain()).as("session present").isFalse();
  }

  private boolean connectAndComplain() throws IOException {
    HexFormat hex = HexFormat.of();
    // MQTT 5, a password and no clean start, from client "a"; then DISCONNECT, protocol error.
    String connect =
        "00044d515454054000000000016100"
            + hex.toHexDigits((byte) key.length())
            + hex.formatHex(key.getBytes(UTF_8));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), mqttPort(2))) {
      socket
          .getOutputStream()
          .write(hex.parseHex("10" + hex.toHexDigits((byte) (connect.length() / 2)) + connect));
      byte[] answer = socket.getInputStream().readNBytes(4);
      assertThat(answer[3]).as("reason code").isZero();
      socket.getOutputStream().write(hex.parseHex("e00182"));
      socket.getInputStream().readAllBytes();
      return answer[2] == 1;
    }
  }

  @Test
  void aDefaultMosquittoBridgeConnectsAndGetsPastAnOversizedMessage() throws Exception {
    int port = FreePorts.find(1);
    shell.write(
        "mosquitto.conf",
        """
        listener %d 127.0.0.1
        allow_anonymous true
        connection waypost
        address 127.0.0.1:%d
        remote_username bridge
        remote_password %s
        topic fleet/# out 1
        """
            .formatted(port, mqttPort(2), key));
    run(Programs.require("mosquitto") + " -c mosquitto.conf");
    shell.write("large", " ".repeat(3 << 20));
    shell.write("rows", String.join("\n", rows(1, 50)));
    String client = " -h 127.0.0.1 -p " + port;
    SOON.until(
        () ->
            shell
                .run("mosquitto_sub" + client + " -C 1 -W 1 -t '$SYS/broker/connection/+/state'")
                .out()
                .equals("1\n"));
    shell.lines(
        "mosquitto_pub%1$s -q 1 -t fleet/a -f large; mosquitto_pub%1$s -q 1 -t fleet/a -l <rows"
            .formatted(client));
    SOON.until(() -> saved() == 50);
  }

  @Test
  void anExportThatANodesDeathCutsOffFailsBehindNginx() throws Exception {
    send(rows(1, 150_000));
    String url = nginx("") + "/v1/positions";
    assertThat(shell.lines("curl -sSf " + url + " | wc -l")).containsExactly("150001");

    // The reader stops at its first byte until the node is dead. This nginx keeps nothing on disk
    // and little in its socket, so most of the export cannot have left the node by then.
    Shell.Job export =
        shell.start(
            """
            curl -sSf %s/v1/positions |
              { head -c 1 >begun; until test -e killed; do sleep 0.1; done; cat >/dev/null; }
            """
                .formatted(nginx("proxy_max_temp_file_size 0;")));
    SOON.until(() -> shell.run("test -s begun").exitCode() == 0);
    cluster.node(0).kill();
    shell.write("killed", "");
    assertThat(export.await().exitCode()).as("curl's code for a partial transfer").isEqualTo(18);
  }

  @Test
  void eventSourcesMissNothingThroughBreaksAndOutages() throws Exception {
    Path module = Shell.LAUNCHER.resolveSibling("server/node_modules/eventsource/dist/index.js");
    assumeTrue(module.toFile().exists(), "needs npm ci in server/");
    String proxy = nginx("");
    String follow =
        "const source = new EventSource('%s/v1/alerts?cursor=now'); source.onopen = () => say('open'); source.onmessage = (event) => say(JSON.parse(event.data).type);"
            .formatted(proxy);
    shell.write(
        "follow.mjs",
        "import {EventSource} from '%s'; const say = console.log; %s".formatted(module, follow));
    run(Programs.require("node") + " follow.mjs >followed");
    var browser = Programs.chromium();
    try {
      browser.get(proxy + "/console/");
      browser.executeScript(
          "window.said = ''; const say = (line) => window.said += line + '\\n'; " + follow);
      Callable<List<String>> said =
          () -> List.of(shell.read("followed"), (String) browser.executeScript("return said"));
      SOON.ignoreExceptions()
          .until(said, both -> both.stream().allMatch(each -> each.contains("open")));

      // An alert is logged while no reader is connected.
      Process nginx = programs.getFirst();
      nginx.destroy();
      nginx.waitFor();
      send(rows(1, 2));
      run(Programs.require("nginx") + " -p . -e stderr -c nginx.conf");
      SOON.until(said, both -> both.stream().allMatch(each -> each.contains("enter")));

      // Their node breaks the stream off, and cannot serve another.
      cluster.node(1).kill();
      cluster.node(2).kill();
      SOON.until(
          () ->
              shell
                  .run("curl -s -o /dev/null -w '%{http_code}' " + proxy + "/v1/alerts")
                  .out()
                  .equals("503"));
      Thread.sleep(Duration.ofSeconds(20));
      cluster.start().awaitServing();
      send(rows(3, 3));
      SOON.until(
          said,
          both ->
              both.stream().allMatch(each -> each.replace("open\n", "").equals("enter\nexit\n")));
    } finally {
      browser.quit();
    }
  }

  /// Starts one in front of node 0. It adds the key, which a browser's EventSource cannot send.
  private String nginx(String setting) throws Exception {
    int port = FreePorts.find(1);
    shell.write(
        "nginx.conf",
        """
        daemon off; master_process off; pid nginx.pid;
        events {}
        http {
          access_log off;
          client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
          server { listen 127.0.0.1:%d sndbuf=16k; location / { proxy_pass %s; proxy_set_header Authorization "Bearer %s"; %s } }
        }
        """
            .formatted(port, cluster.node(0).url(), key, setting));
    run(Programs.require("nginx") + " -p . -e stderr -c nginx.conf");
    String url = "http://127.0.0.1:" + port;
    SOON.until(() -> shell.run("curl -sf " + url + "/healthz").exitCode() == 0);
    return url;
  }

  private void run(String command) throws IOException {
    programs.add(shell.start("exec " + command).process());
  }

  private static int mqttPort(int node) {
    return cluster.node(node).port() + 3;
  }

  /// A van that is in the depot at each even `seq`.
  private static List<String> rows(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(
            seq ->
                "{\"device\":\"van\",\"seq\":%d,\"time\":%d,\"lat\":%s,\"lon\":10.001}"
                    .formatted(seq, 1_700_000_000 + 10 * seq, seq % 2 == 0 ? "50.001" : "50.003"))
        .toList();
  }

  private void send(List<String> rows) throws Exception {
    shell.write("rows", String.join("\n", rows));
    shell.lines("waypost send rows --wait");
  }

  private long saved() {
    String csv = admin.http().get("/v1/positions?operator=" + operator);
    return csv.lines()
        .skip(1)
        .map(row -> row.substring(0, row.lastIndexOf(',')))
        .distinct()
        .count();
  }

  private static JsonNode source() throws IOException {
    return JSON.readTree(admin.http().get("/v1/sources")).at("/sources/0");
  }
}
