package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.model.Alert;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int REPORT_SILENCE_SECONDS = 5;

  private static final int REPLACE_AFTER_SECONDS = 60;

  private final Sink.Kafka settings;
  private final ZoneDetails details;
  private @Nullable Producer<byte[], byte[]> producer;
  private boolean closed;

  KafkaDestination(Sink.Kafka settings, ZoneDetails details) {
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
      Producer<byte[], byte[]> current = producer();
      List<Future<RecordMetadata>> sent = new ArrayList<>(alerts.size());
      for (Alert alert : alerts) {
        listener.beforeSending();
        var record =
            new ProducerRecord<>(
                settings.topic(),
                alert.device().getBytes(UTF_8),
                AlertJson.toBytes(alert, details.of(alert)));
        record.headers().add("id", alert.id().getBytes(UTF_8));
        sent.add(
            current.send(
                record,
                (_, failure) -> {
                  if (failure != null) {
                    discard(current);
                  }
                }));
        if (sent.getLast().isDone()) {
          sent.getLast().get();
        }
      }
      for (Future<RecordMetadata> acknowledgement : sent) {
        if (!await(acknowledgement, listener)) {
          discard(current);
          throw silence();
        }
      }
    } catch (InterruptException _) {
      throw new InterruptedException();
    } catch (ExecutionException | KafkaException | IllegalStateException e) {
      throw new Backoff.Failure("Kafka: " + Peers.messageOf(e));
    }
  }

  private static boolean await(Future<RecordMetadata> acknowledgement, Listener listener)
      throws ExecutionException, InterruptedException {
    for (int waited = 0; waited < REPLACE_AFTER_SECONDS; waited += REPORT_SILENCE_SECONDS) {
      try {
        acknowledgement.get(REPORT_SILENCE_SECONDS, TimeUnit.SECONDS);
        return true;
      } catch (TimeoutException _) {
        listener.failed(silence());
      }
    }
    return false;
  }

  private static Backoff.Failure silence() {
    return new Backoff.Failure("Kafka: no broker has acknowledged the last alerts");
  }

  private synchronized Producer<byte[], byte[]> producer() throws InterruptedException {
    if (closed) {
      throw new InterruptedException();
    }
    if (producer == null) {
      producer =
          new KafkaProducer<>(
              configuration(), new ByteArraySerializer(), new ByteArraySerializer());
    }
    return producer;
  }

  private void discard(Producer<byte[], byte[]> failed) {
    synchronized (this) {
      if (!failed.equals(producer)) {
        return;
      }
      producer = null;
    }
    failed.close(Duration.ZERO);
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
    config.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
    config.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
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
    Producer<byte[], byte[]> last;
    synchronized (this) {
      closed = true;
      last = producer;
    }
    if (last != null) {
      discard(last);
    }
  }
}
