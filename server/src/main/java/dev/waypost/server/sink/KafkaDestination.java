package dev.waypost.server.sink;

import static dev.waypost.server.kafka.KafkaFields.get;
import static dev.waypost.server.kafka.KafkaFields.set;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.model.Alert;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.clients.producer.internals.BufferPool;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/// Produces alerts to a Kafka topic, keyed by device, with the alert's id in the header `id`.
///
/// The producer is idempotent, has one request open to each broker, and never times a record out,
/// so it keeps order through a broker's failures. If it gives a record up or stands still, it is
/// closed at once, before a later record can pass that one, and the page is sent again by a new
/// producer.
final class KafkaDestination implements Destination {
  private static final int PAGE_ALERTS = 8_000;
  private static final Duration REPORT_SILENCE = Duration.ofSeconds(5);
  private static final int REPLACE_AFTER_SILENCES = 12;

  /// Waits for up to [#REPORT_SILENCE].
  private interface Wait {
    boolean isOver() throws ExecutionException, InterruptedException;
  }

  private record Routed(Alert alert, int partition) {}

  private final Sink.Kafka settings;
  private final ZoneDetails details;
  private final KafkaWindow window;
  private final Object opening = new Object();
  private @Nullable KafkaGate gate;
  private boolean closed;

  KafkaDestination(Sink.Kafka settings, ZoneDetails details, KafkaWindow window) {
    this.window = window;
    this.details = details;
    this.settings = settings;
  }

  @Override
  public int pageAlerts() {
    return PAGE_ALERTS;
  }

  @Override
  public int requestAlerts() {
    return PAGE_ALERTS;
  }

  @Override
  public void deliver(List<Alert> alerts, Listener listener)
      throws Backoff.Failure, InterruptedException {
    try {
      produce(alerts, listener);
    } catch (Backoff.Failure failure) {
      listener.failed(failure);
      throw failure;
    }
    listener.taken(alerts);
  }

  private void produce(List<Alert> alerts, Listener listener)
      throws Backoff.Failure, InterruptedException {
    try {
      produce(alerts, listener, gate());
    } catch (InterruptException _) {
      throw new InterruptedException();
    } catch (ExecutionException | KafkaException | IllegalStateException e) {
      throw new Backoff.Failure("Kafka: " + Peers.messageOf(e));
    }
  }

  /// However it ends, the producer has none of these alerts left to send.
  private void produce(List<Alert> alerts, Listener listener, KafkaGate current)
      throws Backoff.Failure, ExecutionException, InterruptedException {
    List<Future<RecordMetadata>> sent = new ArrayList<>(alerts.size());
    try {
      for (Routed routed : byPartition(alerts, partitions(current))) {
        listener.beforeSending();
        ProducerRecord<byte[], byte[]> record = recordOf(routed);
        await(current, listener, () -> window.enter(routed.partition, REPORT_SILENCE));
        current.lanes.add(listener);
        sent.add(send(current, record));
        if (sent.getLast().isDone()) {
          sent.getLast().get();
        }
      }
      for (Future<RecordMetadata> acknowledgement : sent) {
        await(current, listener, () -> comes(acknowledgement));
      }
    } finally {
      if (!sent.stream().allMatch(Future::isDone)) {
        discard(current);
      }
      current.lanes.remove(listener);
    }
  }

  /// Keeps the order within each partition. So even a window of one batch is filled.
  private static List<Routed> byPartition(List<Alert> alerts, int partitions) {
    return alerts.stream()
        .map(
            alert ->
                new Routed(alert, BuiltInPartitioner.partitionForKey(keyOf(alert), partitions)))
        .sorted(Comparator.comparingInt(Routed::partition))
        .toList();
  }

  private static byte[] keyOf(Alert alert) {
    return alert.device().getBytes(UTF_8);
  }

  private ProducerRecord<byte[], byte[]> recordOf(Routed routed) {
    Alert alert = routed.alert;
    byte[] json = AlertJson.toBytes(alert, details.of(alert));
    var record = new ProducerRecord<>(settings.topic(), routed.partition, keyOf(alert), json);
    record.headers().add("id", alert.id().getBytes(UTF_8));
    return record;
  }

  private int partitions(KafkaGate current) throws Backoff.Failure {
    try {
      return current.producer.partitionsFor(settings.topic()).size();
    } catch (org.apache.kafka.common.errors.TimeoutException e) {
      discard(current);
      throw new Backoff.Failure(
          "Kafka: "
              + Peers.messageOf(e)
              + " Check the topic, the brokers' address, and whether they expect TLS or SASL.");
    }
  }

  /// Leaves the window once the record is settled. A `send` that throws may call back too.
  private Future<RecordMetadata> send(KafkaGate current, ProducerRecord<byte[], byte[]> record) {
    var settled = new CompletableFuture<Boolean>();
    int partition = record.partition();
    var _ = settled.thenAccept(acknowledged -> window.leave(partition, acknowledged));
    try {
      return current.producer.send(
          record,
          (_, failure) -> {
            try {
              if (failure != null) {
                discard(current);
              }
            } finally {
              settled.complete(failure == null);
            }
          });
    } catch (RuntimeException e) {
      settled.complete(false);
      throw e;
    }
  }

  /// Reports each wait that was in vain, and in the end gives the producer up. It does so at once
  /// if other sinks need the memory of its batches.
  private void await(KafkaGate current, Listener listener, Wait wait)
      throws Backoff.Failure, ExecutionException, InterruptedException {
    for (int i = 0; i < REPLACE_AFTER_SILENCES; i++) {
      if (wait.isOver()) {
        return;
      }
      if (window.crowdsOthers()) {
        break;
      }
      listener.failed(silence());
    }
    discard(current);
    throw silence();
  }

  private static boolean comes(Future<RecordMetadata> acknowledgement)
      throws ExecutionException, InterruptedException {
    try {
      acknowledgement.get(REPORT_SILENCE.toSeconds(), TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private static Backoff.Failure silence() {
    return new Backoff.Failure("Kafka: no broker has acknowledged the last alerts");
  }

  /// A new producer looks up its brokers' names, for which [#close] must not wait.
  private KafkaGate gate() throws InterruptedException {
    synchronized (opening) {
      synchronized (this) {
        if (closed) {
          throw new InterruptedException();
        }
        if (gate != null) {
          return gate;
        }
      }
      var fresh =
          new KafkaGate(
              new KafkaProducer<>(
                  configuration(), new ByteArraySerializer(), new ByteArraySerializer()));
      keepNoBatches(fresh.producer);
      synchronized (this) {
        if (!closed) {
          gate = fresh;
          return fresh;
        }
      }
      fresh.close();
      throw new InterruptedException();
    }
  }

  /// Kafka's pool keeps each buffer of its own size for good, even while the sink is idle. So it is
  /// given a size that no buffer has.
  private static void keepNoBatches(Producer<?, ?> fresh) {
    Object accumulator = get(KafkaProducer.class, "accumulator", fresh);
    set(BufferPool.class, "poolableSize", get(RecordAccumulator.class, "free", accumulator), 0);
  }

  private void discard(KafkaGate failed) {
    synchronized (this) {
      if (!failed.equals(gate)) {
        return;
      }
      gate = null;
    }
    failed.close();
  }

  private Map<String, Object> configuration() {
    Map<String, Object> config = new HashMap<>();
    config.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, settings.brokers());
    config.put(ProducerConfig.ACKS_CONFIG, "all");
    config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    // A broker takes any sequence number from a producer that it does not know. With more in
    // flight,
    // a second batch could pass a refused first one, which is then refused for ever (KAFKA-14359).
    config.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
    config.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
    config.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, 10_000);
    // Load balancers such as Azure's drop a connection in silence after four idle minutes.
    config.put(ProducerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG, 180_000);
    config.put(ProducerConfig.BATCH_SIZE_CONFIG, KafkaWindow.BATCH_BYTES);
    config.put(
        ProducerConfig.COMPRESSION_TYPE_CONFIG,
        Objects.requireNonNullElse(settings.compression(), "lz4"));
    config.put(ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    config.put(
        CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
        (settings.sasl() == null ? "" : "SASL_") + (settings.tls() ? "SSL" : "PLAINTEXT"));
    if (settings.ca() != null) {
      config.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
      config.put(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, settings.ca());
    }
    if (settings.sasl() != null) {
      String module =
          settings.sasl().equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
      config.put(SaslConfigs.SASL_MECHANISM, settings.sasl());
      config.put(
          SaslConfigs.SASL_JAAS_CONFIG,
          "org.apache.kafka.common.security.%s required username=%s password=%s;"
              .formatted(module, quoted(settings.username()), quoted(settings.password())));
    }
    return config;
  }

  private static String quoted(@Nullable String text) {
    return '"'
        + Objects.requireNonNullElse(text, "").replace("\\", "\\\\").replace("\"", "\\\"")
        + '"';
  }

  @Override
  public void close() {
    KafkaGate last;
    synchronized (this) {
      closed = true;
      last = gate;
    }
    if (last != null) {
      last.shut();
      Thread.startVirtualThread(() -> discard(last));
    }
  }
}
