package dev.waypost.server.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlUnavailableException;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.formats.PositionOptions;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.tracker.KafkaSource.Trouble;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One consumer of one source, on its own thread: poll, save, and only then commit. After any
/// failure it starts again from the committed offsets, which may repeat positions and skips none.
final class KafkaReader {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaReader.class);
  private static final Duration POLL_WAIT = Duration.ofMillis(500);
  private static final Duration BROKER_WAIT = Duration.ofSeconds(10);
  private static final Duration RESTART_GAP = Duration.ofSeconds(2);
  private static final Duration MIN_RETRY_GAP = Duration.ofMillis(100);

  /// A poll that finds nothing looks the same as a broker that is gone, so we ask this often.
  private static final Duration IDLE_CHECK_GAP = Duration.ofSeconds(10);

  private static final Duration REPORT_GAP = Duration.ofSeconds(30);
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final KafkaSource source;
  private final Control control;
  private final Ingest ingest;
  private final WayIn way;
  private final Caller caller;
  private final PositionOptions options;
  private final PositionWriter rows = new PositionWriter();
  private final KafkaLag lag;
  private final Thread thread;
  private volatile boolean stopped;
  private boolean lastWasBacklog;
  private @Nullable String malformed;
  private @Nullable Trouble reported;
  private long nextReportNanos = System.nanoTime();

  private KafkaReader(KafkaSource source, Control control, Ingest ingest, WayIn way) {
    this.source = source;
    this.control = control;
    this.ingest = ingest;
    this.way = way;
    String operator = source.operator();
    caller = new Caller("source " + source.name(), operator, Set.of(Scope.SEND));
    options = PositionOptions.actingFor(operator);
    lag = new KafkaLag(age -> ingest.holdUp(operator, lastWasBacklog, age), System::nanoTime);
    thread =
        Thread.ofPlatform().daemon().name("kafka-source-" + source.name()).unstarted(this::run);
  }

  static KafkaReader start(KafkaSource source, Control control, Ingest ingest, WayIn way) {
    var reader = new KafkaReader(source, control, ingest, way);
    reader.thread.start();
    return reader;
  }

  /// The consumer's settings: ours, then the user's, then those that the promise rests on.
  static Map<String, Object> settings(KafkaSource source) {
    Map<String, Object> settings = new HashMap<>();
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 50_000);
    settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 16 << 20);
    settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    settings.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) BROKER_WAIT.toMillis());
    if (!source.properties().containsKey(ConsumerConfig.GROUP_PROTOCOL_CONFIG)) {
      // The least that a broker allows by default: a dead node's partitions stand still this long.
      settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 6_000);
      settings.put(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, 1_000);
    }
    settings.putAll(source.properties());
    settings.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, source.bootstrapServers());
    settings.put(ConsumerConfig.GROUP_ID_CONFIG, source.group());
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    settings.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    return settings;
  }

  /// Does not wait.
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  void awaitStopped() {
    try {
      var _ = thread.join(RESTART_GAP);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    while (!stopped) {
      try (lag;
          Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(settings(source))) {
        consume(consumer);
      } catch (RuntimeException e) {
        report(describe(e));
        LockSupport.parkNanos(RESTART_GAP.toNanos());
      }
    }
  }

  private void consume(Consumer<byte[], byte[]> consumer) {
    requireTopic(consumer);
    consumer.subscribe(List.of(source.topic()), lag);
    long heardNanos = System.nanoTime();
    while (!stopped) {
      ConsumerRecords<byte[], byte[]> records = poll(consumer);
      // Offsets also move past transaction markers, which must not count as lost later.
      if (!records.nextOffsets().isEmpty()) {
        save(records);
        records
            .nextOffsets()
            .forEach(
                (partition, next) ->
                    lag.onSaved(
                        partition, next.offset(), consumer.currentLag(partition).orElse(0)));
        commit(consumer, records.nextOffsets());
        heardNanos = System.nanoTime();
      } else if (System.nanoTime() - heardNanos > IDLE_CHECK_GAP.toNanos()) {
        consumer.endOffsets(consumer.assignment());
        heardNanos = System.nanoTime();
      }
      lag.count();
      report(null);
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(Consumer<byte[], byte[]> consumer) {
    try {
      return consumer.poll(POLL_WAIT);
    } catch (InvalidOffsetException e) {
      new KafkaGaps(source, control, way).recover(consumer, e);
      return ConsumerRecords.empty();
    }
  }

  private void requireTopic(Consumer<byte[], byte[]> consumer) {
    if (consumer.partitionsFor(source.topic()).isEmpty()) {
      throw new IllegalStateException("the brokers have no topic " + source.topic());
    }
  }

  static void commit(Consumer<?, ?> consumer, Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      consumer.commitSync(offsets);
    } catch (RebalanceInProgressException | CommitFailedException partitionsMoving) {
      // Whoever gets the partitions saves these positions again, which is harmless.
      LOG.debug("A commit met a rebalance", partitionsMoving);
    }
  }

  private void save(ConsumerRecords<byte[], byte[]> records) {
    rows.clear();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      // A record with no value is a tombstone.
      if (record.value() != null) {
        PositionOptions keyed =
            record.key() == null ? options : options.withDevice(new String(record.key(), UTF_8));
        source.format().read(record.value(), keyed, rows, cause -> passOver(record, cause));
      }
      if (rows.size() >= MAX_BATCH_BYTES) {
        saveRows();
      }
    }
    saveRows();
  }

  private void passOver(ConsumerRecord<byte[], byte[]> record, String cause) {
    String place = "partition " + record.partition() + ", offset " + record.offset();
    malformed = place + ": " + cause;
    way.refused("source " + source.name() + ", " + place, cause);
  }

  /// Returns once the rows are durable. Kafka holds the backlog meanwhile.
  private void saveRows() {
    if (rows.rows() > 0) {
      lastWasBacklog = FlowKey.areOld(rows.array(), 0, rows.size(), 0);
    }
    while (true) {
      try {
        ingest.submit(caller, rows).join();
        way.saved(rows.rows());
        rows.clear();
        return;
      } catch (CompletionException e) {
        Problem problem = Problem.of(e);
        if (stopped || !problem.isTransient()) {
          throw problem;
        }
        lag.close(); // The refusal counts instead, unless only waits that run on can end it.
        LockSupport.parkNanos(Math.max(MIN_RETRY_GAP.toNanos(), problem.retryAfter().toNanos()));
      }
    }
  }

  /// Tells the cluster when the source starts or stops failing, and now and then of a bad record.
  private void report(@Nullable String failure) {
    Trouble trouble = new Trouble(failure, malformed);
    boolean turned =
        reported == null
            || (failure == null) != (reported.failure() == null)
            || (malformed == null) != (reported.malformed() == null);
    if (stopped
        || trouble.equals(reported)
        || (!turned && System.nanoTime() - nextReportNanos < 0)) {
      return;
    }
    reported = trouble;
    nextReportNanos = System.nanoTime() + REPORT_GAP.toNanos();
    if (failure != null) {
      LOG.warn("Cannot read Kafka source {}: {}", source.name(), failure);
    }
    // On its own thread, so that positions flow while the control group is down.
    Thread.startVirtualThread(() -> store(trouble));
  }

  private void store(Trouble trouble) {
    try {
      control.update(
          Trouble.TABLE,
          source.name(),
          known ->
              Optional.of(
                  trouble.malformed() != null
                      ? trouble
                      : new Trouble(trouble.failure(), known.orElse(Trouble.NONE).malformed())));
    } catch (ControlUnavailableException e) {
      LOG.debug("Could not record the state of Kafka source {}", source.name(), e);
    }
  }

  /// Kafka wraps the useful part, such as a failed sign-in, in "Failed to construct kafka
  /// consumer".
  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return Objects.toString(failure.getMessage(), failure.toString())
        + (cause == null ? "" : ": " + describe(cause));
  }
}
