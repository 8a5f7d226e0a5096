package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A source skips nothing, and nothing stops it in silence. Each case has a topic, a group and an
/// operator of its own, all of one name.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class KafkaSourcesIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final ConditionFactory SOON =
      await().atMost(Duration.ofSeconds(60)).pollInSameThread().ignoreExceptions();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static KafkaBroker kafka;
  private static WaypostClient admin;
  private static int cases;

  private final String name = "fleet-" + ++cases;

  KafkaSourcesIT() throws Exception {
    createOperator(name);
    kafka.createTopic(name, 1);
  }

  @BeforeAll
  static void start() throws Exception {
    kafka = KafkaBroker.start(folder.resolve("kafka"));
    cluster =
        LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3)
            .withJavaOptions(List.of("-Xms128m", "-Xmx512m"))
            .start()
            .awaitHealthy();
    admin = WaypostClient.connect(cluster.clientOptions());
  }

  @AfterEach
  void recover() throws Exception {
    cluster.start().awaitHealthy();
    send("DELETE", "/v1/sources/" + name, Map.of());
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
  void aBacklogThatUnpacksToMoreThanTheHeapIsRead() throws Exception {
    String padding = "\n".repeat(900_000);
    try (var producer = producer(Map.of("compression.type", "zstd"))) {
      for (String row : rows(name, "van", 1, 1_000)) {
        var _ = producer.send(new ProducerRecord<>(name, row + padding));
      }
    }
    add(1, Map.of());
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> kafka.committed(name) == 1_000 || !allAreRunning());
    assertThat(allAreRunning()).isTrue();
    assertThat(saved(name, "van")).isEqualTo(upTo(1_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aRecordThatUnpacksToMoreThanTheHeapIsPassedOver(String protocol) throws Exception {
    produce(0, rows(name, "van", 1, 5));
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "compression.type",
            "zstd",
            "max.request.size",
            600 << 20,
            "buffer.memory",
            600 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(name, new byte[512 << 20])).get();
    }
    produce(0, rows(name, "van", 6, 10));
    add(1, Map.of("group.protocol", protocol));
    SOON.until(() -> kafka.committed(name) == 11 || !allAreRunning());
    assertThat(allAreRunning()).isTrue();
    assertThat(saved(name, "van")).isEqualTo(upTo(10));
    SOON.until(() -> source().path("last_malformed").asText().contains("offset 5: a message"));
  }

  @Test
  void aRemadeTopicIsReadFromItsStart() throws Exception {
    produce(0, rows(name, "old", 1, 100));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 100);
    var reader = cluster.node(reader());
    reader.pause();
    try {
      kafka.admin().deleteTopics(List.of(name)).all().get();
      SOON.untilAsserted(() -> kafka.createTopic(name, 1));
      produce(0, rows(name, "new", 1, 300));
    } finally {
      reader.resume();
    }
    SOON.untilAsserted(() -> assertThat(saved(name, "new")).isEqualTo(upTo(300)));
    SOON.untilAsserted(() -> assertThat(failure()).contains("made again"));
  }

  @Test
  void aSourceThatBeganAtTheLatestRecordReadsNewPartitionsWhole() throws Exception {
    produce(0, rows(name, "past", 1, 5));
    add(1, Map.of("auto.offset.reset", "latest", "metadata.max.age.ms", "8000"));
    SOON.until(() -> kafka.committed(name) == 5);
    kafka.admin().createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all().get();
    produce(1, rows(name, "van", 1, 20));
    SOON.untilAsserted(() -> assertThat(saved(name, "van")).isEqualTo(upTo(20)));
    assertThat(saved(name, "past")).isEmpty();
  }

  @Test
  void noRecordStopsASource() throws Exception {
    produce(
        0,
        List.of(
            "{\"operator\":\"%s\",\"device\":\"odd\",\"time\":\"1 Jan 999999999 10:00Z\",\"lat\":1,\"lon\":1}"
                .formatted(name),
            "<?xml version=\"1.0\"?><!DOCTYPE gpx [\u0001]><gpx/>"));
    produce(0, rows(name, "van", 1, 20));
    add(1, Map.of());
    SOON.untilAsserted(() -> assertThat(saved(name, "van")).isEqualTo(upTo(20)));
    SOON.until(() -> source().path("last_malformed").asText().startsWith("partition 0, offset"));
  }

  @Test
  void aDeviceOverALimitStopsNoOtherAndLosesNothing() throws Exception {
    String other = name + "-other";
    createOperator(other);
    produce(0, rows(name, "known", 1, 5));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 5);
    String limits = "/v1/operators/" + name + "/limits";
    send("PATCH", limits, Map.of("devices", 1));
    SOON.until(this::allRefuseNewDevices);

    produce(0, rows(name, "new", 1, 5));
    SOON.untilAsserted(() -> assertThat(failure()).contains("devices"));
    produce(0, rows(name, "known", 6, 10));
    produce(0, rows(other, "van", 1, 5));
    produce(0, rows(name, "new", 6, 10));
    SOON.untilAsserted(() -> assertThat(saved(other, "van")).isEqualTo(upTo(5)));
    SOON.untilAsserted(() -> assertThat(saved(name, "known")).isEqualTo(upTo(10)));
    assertThat(saved(name, "new")).isEmpty();
    assertThat(kafka.committed(name)).isEqualTo(5);

    // A new consumer has only what was committed to go by.
    add(1, Map.of("client.id", "second"));
    produce(0, rows(other, "van", 6, 10));
    SOON.untilAsserted(() -> assertThat(saved(other, "van")).isEqualTo(upTo(10)));
    send("PATCH", limits, Map.of("devices", 100));
    SOON.untilAsserted(() -> assertThat(saved(name, "new")).isEqualTo(upTo(10)));
    SOON.until(() -> kafka.committed(name) == 30 && failure().isEmpty());
  }

  /// A reader holds the first row that is refused, so it loses one fewer than its successor.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatWereSavedBehindARefusedOneAreNotLost(boolean newReader) throws Exception {
    produce(0, rows(name, "known", 1, 5));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 5);
    int reader = reader();
    String limits = "/v1/operators/" + name + "/limits";
    send("PATCH", limits, Map.of("devices", 1));
    SOON.until(this::allRefuseNewDevices);

    produce(0, rows(name, "new", 1, 2));
    produce(0, rows(name, "known", 6, 105));
    produce(0, rows(name, "new", 3, 5));
    SOON.until(() -> note().path("read_to").asLong() == 111);
    var beforeLastTwo = Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(109));
    kafka.admin().deleteRecords(beforeLastTwo).all().get();
    if (newReader) {
      cluster.node(reader).kill();
    }
    send("PATCH", limits, Map.of("devices", 100));
    SOON.until(() -> kafka.committed(name) == 111);
    List<Long> saved = saved(name, "new");
    assertThat(saved).endsWith(4L, 5L).doesNotContain(2L, 3L);
    SOON.untilAsserted(
        () -> assertThat(source().path("lost_records").asLong()).isEqualTo(5 - saved.size()));
  }

  @Test
  void aReaderThatStopsLeavesItsDebtsHoweverManyTheyAre() throws Exception {
    produce(0, rows(name, "known", 1, 5));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 5);
    int reader = reader();
    String limits = "/v1/operators/" + name + "/limits";
    send("PATCH", limits, Map.of("devices", 1));
    SOON.until(this::allRefuseNewDevices);

    produce(
        0, IntStream.range(0, 300).mapToObj(i -> rows(name, "new-" + i, 1, 1).getFirst()).toList());
    SOON.untilAsserted(() -> assertThat(failure()).contains("devices"));
    produce(0, rows(name, "known", 6, 10));
    SOON.until(() -> note().path("read_to").asLong() == 311);
    long copies = copies(name, "known").count();

    cluster.node(reader).stop();
    produce(0, rows(name, "known", 11, 11));
    SOON.untilAsserted(() -> assertThat(saved(name, "known")).isEqualTo(upTo(11)));
    assertThat(copies(name, "known").filter(seq -> seq < 11).count()).isEqualTo(copies);
    send("PATCH", limits, Map.of("devices", 1_000));
    SOON.until(() -> kafka.committed(name) == 312);
    assertThat(saved(name, "new-299")).isEqualTo(upTo(1));
  }

  @Test
  void theOnlyReaderIsReplacedWhenItDies() throws Exception {
    produce(0, rows(name, "van", 1, 5));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 5);
    cluster.node(reader()).kill();
    produce(0, rows(name, "van", 6, 10));
    SOON.until(() -> kafka.committed(name) == 11);

    cluster.start().awaitHealthy();
    SOON.until(() -> members() == 1);
    assertThat(saved(name, "van")).isEqualTo(upTo(10));
  }

  @Test
  void aReaderThatCannotSaveLeavesItsGroupUntilItCan() throws Exception {
    produce(0, rows(name, "van", 1, 5));
    add(1, Map.of());
    SOON.until(() -> kafka.committed(name) == 5);
    int reader = reader();
    cluster.node((reader + 1) % 3).kill();
    cluster.node((reader + 2) % 3).kill();
    produce(0, rows(name, "van", 6, 10));
    SOON.until(() -> members() == 0);
    assertThat(kafka.committed(name)).isEqualTo(6);

    cluster.start().awaitHealthy();
    SOON.until(() -> kafka.committed(name) == 11 && failure().isEmpty());
    assertThat(saved(name, "van")).isEqualTo(upTo(10));
  }

  /// Kafka reads a file that a setting names when it makes a client, so only a new reader fails.
  @Test
  void aFailingReaderIsShownBesideWellOnesUntilItsNodeDies() throws Exception {
    Path file = Files.writeString(folder.resolve("settings"), "client=waypost");
    add(
        3,
        Map.of(
            "config.providers",
            "file",
            "config.providers.file.class",
            FileConfigProvider.class.getName(),
            "client.id",
            "${file:" + file + ":client}"));
    SOON.until(() -> members() == 3);
    Files.delete(file);
    cluster.node(2).stop();
    cluster.start().awaitHealthy();
    SOON.until(() -> !failure().isEmpty());

    produce(0, List.of("{}"));
    SOON.until(() -> source().has("last_malformed"));
    assertThat(failure()).isNotEmpty();
    cluster.node(2).kill();
    SOON.until(() -> failure().isEmpty());
  }

  @Test
  void aGroupWithNoCoordinatorShowsAFailure() throws Exception {
    try (var lone =
        KafkaBroker.start(folder.resolve("lone"), "offsets.topic.replication.factor=3")) {
      lone.createTopic(name, 1);
      send(
          "PUT", "/v1/sources/" + name, Map.of("bootstrap_servers", lone.address(), "topic", name));
      SOON.untilAsserted(() -> assertThat(failure()).contains("group"));
    }
  }

  @Test
  void aFailureShowsNoPartOfAPassword() throws Exception {
    String jaas =
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=a password=open sesame;";
    add(
        1,
        Map.of(
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config", jaas));
    SOON.until(() -> !failure().isEmpty());
    assertThat(failure()).contains("Value not specified").doesNotContain("sesame");
  }

  private void add(int consumers, Map<String, String> properties) throws IOException {
    send(
        "PUT",
        "/v1/sources/" + name,
        Map.of(
            "bootstrap_servers", kafka.address(),
            "topic", name,
            "group", name,
            "consumers", consumers,
            "properties", properties));
  }

  /// Each owner learns of a limit by itself, and sixty devices fall to all of them.
  private boolean allRefuseNewDevices() throws Exception {
    String script =
        """
        for i in $(seq 60); do
          curl -s -o /dev/null -w '%%{http_code}\\n' -H 'Authorization: Bearer %s' \\
            --json '{"device": "probe-%d-'$i'", "seq": 1, "lat": 1, "lon": 1}' '%s/v1/positions?operator=%s'
        done
        """
            .formatted(cluster.adminKey(), System.nanoTime(), cluster.node(0).url(), name);
    return new Shell(folder).lines(script).stream().allMatch("429"::equals);
  }

  private JsonNode source() throws IOException {
    return JSON.readTree(admin.http().get("/v1/sources")).at("/sources/0");
  }

  private String failure() throws IOException {
    return source().path("failure").asText();
  }

  /// What is committed beside the offset.
  private JsonNode note() throws Exception {
    var offsets = kafka.admin().listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata();
    return JSON.readTree(offsets.get().values().iterator().next().metadata());
  }

  private int members() throws Exception {
    var groups = kafka.admin().describeConsumerGroups(List.of(name)).all().get();
    return groups.values().stream().mapToInt(group -> group.members().size()).sum();
  }

  /// The node that reads a source which has one consumer. It adds one record to see who saves it.
  private int reader() throws Exception {
    List<Double> before = savedByNode();
    long committed = kafka.committed(name);
    produce(0, rows(name, "marker", 1, 1));
    SOON.until(() -> kafka.committed(name) > committed);
    List<Double> after = savedByNode();
    return IntStream.range(0, 3).filter(i -> after.get(i) > before.get(i)).findAny().orElseThrow();
  }

  private static List<Double> savedByNode() throws Exception {
    List<Double> counts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      String metrics =
          new Shell(folder)
              .lines(
                  "curl -sSf %s/metrics -H 'Authorization: Bearer %s' | grep '^waypost_tracker_saved_total.*kafka'"
                      .formatted(cluster.node(i).url(), cluster.adminKey()))
              .getFirst();
      counts.add(Double.valueOf(metrics.substring(metrics.lastIndexOf(' ') + 1)));
    }
    return counts;
  }

  private static boolean allAreRunning() {
    return IntStream.range(0, 3).allMatch(i -> cluster.node(i).isRunning());
  }

  private void produce(int partition, List<String> values) throws Exception {
    try (var producer = producer(Map.of())) {
      var sent =
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>(name, partition, null, value)))
              .toList();
      for (var each : sent) {
        each.get();
      }
    }
  }

  private static KafkaProducer<String, String> producer(Map<String, String> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", kafka.address());
    settings.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static List<String> rows(String operator, String device, int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(
            seq ->
                "{\"operator\":\"%s\",\"device\":\"%s\",\"seq\":%d,\"lat\":50,\"lon\":10}"
                    .formatted(operator, device, seq))
        .toList();
  }

  /// The device's numbers, in the order in which each was first saved.
  private static List<Long> saved(String operator, String device) throws IOException {
    return copies(operator, device).distinct().toList();
  }

  private static Stream<Long> copies(String operator, String device) throws IOException {
    String page =
        admin
            .http()
            .get(
                "/v1/positions?format=json&limit=50000&operator=%s&device=%s"
                    .formatted(operator, device));
    return JSON.readTree(page)
        .required("positions")
        .valueStream()
        .map(position -> position.required("seq").asLong());
  }

  private static List<Long> upTo(int last) {
    return LongStream.rangeClosed(1, last).boxed().toList();
  }

  private static void createOperator(String operator) throws IOException {
    send("POST", "/v1/operators", Map.of("name", operator));
  }

  private static void send(String method, String path, Map<String, ?> body) throws IOException {
    admin.http().send(method, path, "application/json", JSON.writeValueAsBytes(body));
  }
}
