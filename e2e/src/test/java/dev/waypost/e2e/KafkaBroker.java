package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.fleet.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/// A real Kafka broker, in a process of its own, started from its Maven artifacts.
public final class KafkaBroker implements AutoCloseable {
  static final String PASSWORD = "a \"quoted\"; one";
  private static final JsonMapper JSON = new JsonMapper();

  private final Path folder;
  private final int port;
  private final Admin admin;
  private Process process;

  private KafkaBroker(Path folder, String... more) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    port = FreePorts.find(6);
    new Shell(folder)
        .lines(
            """
            openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem
            cat key.pem certificate.pem >both.pem
            """);
    Files.writeString(
        settings(),
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%2$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SASL_PLAINTEXT://127.0.0.1:%4$d,SASL_SSL://127.0.0.1:%6$d,PROXIED://127.0.0.1:%8$d
        advertised.listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_PLAINTEXT://127.0.0.1:%4$d,SASL_SSL://127.0.0.1:%6$d,PROXIED://127.0.0.1:%9$d
        ssl.keystore.type=PEM
        ssl.keystore.location=%7$s
        listener.name.sasl_ssl.sasl.enabled.mechanisms=SCRAM-SHA-512
        listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_waypost='%5$s';
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,SASL_SSL:SASL_SSL,PROXIED:PLAINTEXT
        log.dirs=%3$s
        auto.create.topics.enable=false
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        group.initial.rebalance.delay.ms=0
        log.cleaner.dedupe.buffer.size=4000000
        """
            .formatted(
                port,
                port + 1,
                folder.resolve("data"),
                port + 2,
                PASSWORD,
                port + 3,
                folder.resolve("both.pem"),
                port + 4,
                port + 5));
    Files.write(settings(), List.of(more), StandardOpenOption.APPEND);
    String id = Uuid.randomUuid().toString();
    if (java("kafka.tools.StorageTool", "format", "-t", id, "-c", settings().toString()).waitFor()
        != 0) {
      throw new IOException("Kafka could not format its folder: " + Files.readString(log()));
    }
    restart();
    admin = Admin.create(Map.of("bootstrap.servers", address()));
  }

  /// Returns before the broker serves; Kafka's clients wait for it.
  public static KafkaBroker start(Path folder, String... moreSettings)
      throws IOException, InterruptedException {
    return new KafkaBroker(folder, moreSettings);
  }

  public String address() {
    return "127.0.0.1:" + port;
  }

  /// Takes SASL PLAIN, from the user `waypost` with [#PASSWORD].
  String saslAddress() {
    return "127.0.0.1:" + (port + 2);
  }

  /// Takes TLS and SCRAM-SHA-512, from the user `waypost` with this password. The broker's folder
  /// has its `certificate.pem` and `key.pem`.
  String tlsAddress(String password) throws Exception {
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("waypost", credential, password)))
        .all()
        .get();
    return "127.0.0.1:" + (port + 3);
  }

  /// A way to this broker on which the first batch is refused, as by one that is not yet the
  /// leader.
  FirstBatchRefuser behindRefuser() throws IOException {
    return new FirstBatchRefuser(port + 5, port + 4);
  }

  public Admin admin() {
    return admin;
  }

  public void createTopic(String name, int partitions) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1))).all().get();
  }

  void produce(String topic, List<String> values) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", address());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, "van", value)).get();
      }
    }
  }

  /// Reads the topic `alerts` until it has given this many different ones.
  Deliveries consumeAlerts(int count) {
    var deliveries = new Deliveries();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", address(), "group.id", "billing", "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("alerts"));
      await()
          .atMost(Shuttles.PATIENCE)
          .pollInSameThread()
          .until(
              () -> {
                for (ConsumerRecord<String, String> record :
                    consumer.poll(Duration.ofMillis(200))) {
                  JsonNode alert = JSON.readTree(record.value());
                  assertThat(record.key()).isEqualTo(alert.required("device").asText());
                  assertThat(new String(record.headers().lastHeader("id").value(), UTF_8))
                      .isEqualTo(alert.required("id").asText());
                  deliveries.add(alert);
                }
                return deliveries.distinct() >= count;
              });
    }
    return deliveries;
  }

  /// The sum of a group's committed offsets.
  long committed(String group) throws Exception {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  /// As `kill -9`.
  void kill() {
    process.destroyForcibly().onExit().join();
  }

  void restart() throws IOException {
    process = java("kafka.Kafka", settings().toString());
  }

  @Override
  public void close() {
    admin.close();
    kill();
  }

  private Process java(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(Shell.JAVA, "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of(arguments));
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  private Path settings() {
    return folder.resolve("broker.properties");
  }

  private Path log() {
    return folder.resolve("broker.log");
  }
}
