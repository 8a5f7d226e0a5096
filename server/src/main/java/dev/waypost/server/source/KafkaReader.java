package dev.waypost.server.source;

import dev.waypost.cluster.control.Control;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.message.WayIn;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps one [KafkaSession] of a source going, on its own thread. After any failure it leaves the
/// group and starts again from the committed offsets, which may repeat positions and skips none.
final class KafkaReader {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaReader.class);
  private static final Duration RESTART_GAP = Duration.ofSeconds(2);
  private static final Duration LOG_GAP = Duration.ofSeconds(30);
  private static final Duration LONGEST_REST = Duration.ofSeconds(60);

  /// @param reading false from a failure until it reads again
  /// @param failure why some or all of the topic is not being read
  record Status(boolean reading, @Nullable String failure) {}

  private final KafkaSource source;
  private final KafkaIntake intake;
  private final KafkaLedgers ledgers;
  private final BooleanSupplier isRead;
  private final KafkaGaps gaps;
  private final KafkaRecords records;
  private final KafkaSaver saver;
  private final Thread thread;
  private volatile boolean stopped;
  private volatile Status status = new Status(true, null);
  private long nextLogNanos = System.nanoTime();

  private KafkaReader(
      KafkaSource source,
      Control control,
      Ingest ingest,
      KafkaTrials trials,
      KafkaLedgers ledgers,
      WayIn way,
      BooleanSupplier isRead) {
    this.isRead = isRead;
    this.source = source;
    intake = new KafkaIntake(ingest, source);
    this.ledgers = ledgers;
    gaps = new KafkaGaps(source, control, way);
    records = new KafkaRecords(source, way, control::view);
    saver = new KafkaSaver(this::submit, trials.of(source), way);
    thread =
        Thread.ofPlatform().daemon().name("kafka-source-" + source.name()).unstarted(this::run);
  }

  /// `isRead` asks whether any node reads the source.
  static KafkaReader start(
      KafkaSource source,
      Control control,
      Ingest ingest,
      KafkaTrials trials,
      KafkaLedgers ledgers,
      WayIn way,
      BooleanSupplier isRead) {
    var reader = new KafkaReader(source, control, ingest, trials, ledgers, way, isRead);
    reader.thread.start();
    return reader;
  }

  private CompletableFuture<Void> submit(PositionWriter rows) {
    PositionWriter left = records.erasures().sift(rows);
    return left.rows() == 0
        ? CompletableFuture.completedFuture(null)
        : intake.submit(left.array(), left.size());
  }

  Status status() {
    return status;
  }

  KafkaRecords records() {
    return records;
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
      try {
        if (saver.isStuck()) {
          recover();
        }
        read();
      } catch (RuntimeException | Error e) {
        fail(e);
        LockSupport.parkNanos(RESTART_GAP.toNanos());
      }
    }
  }

  /// Each try that fails stands the operator's waits. That is right only while the topic lies
  /// unread, so it tries seldom while other nodes read.
  private void recover() {
    long sinceNanos = System.nanoTime();
    boolean replaced;
    while ((replaced = isRead.getAsBoolean())
        && System.nanoTime() - sinceNanos < LONGEST_REST.toNanos()) {
      status = new Status(false, null);
      LockSupport.parkNanos(RESTART_GAP.toNanos());
      requireWanted();
    }
    saver.requireFit(replaced ? this::requireWanted : this::standWaits);
  }

  private void standWaits() {
    requireWanted();
    intake.holdUp(false, Duration.ZERO).refused();
  }

  private void read() {
    try (var admin = Admin.create(KafkaSettings.ofAdmin(source));
        var consumer = newConsumer(admin);
        var session =
            new KafkaSession(
                source,
                consumer,
                admin,
                gaps,
                records,
                saver,
                ledgers,
                intake,
                this::requireWanted)) {
      try {
        KafkaUnpacking.bound(consumer);
        session.run(hindrance -> report(new Status(true, hindrance)));
      } catch (RuntimeException e) {
        fail(e); // Closing waits for brokers that may be gone.
        throw e;
      }
    }
  }

  private KafkaConsumer<byte[], byte[]> newConsumer(Admin admin) {
    int brokers = KafkaTopic.describe(admin, source.topic(), KafkaTopic.NONE.id()).leaders();
    return new KafkaConsumer<>(KafkaSettings.ofConsumer(source, brokers));
  }

  private void requireWanted() {
    if (stopped) {
      throw new CancellationException();
    }
  }

  private void fail(Throwable failure) {
    report(new Status(false, KafkaSettings.describe(source, failure)));
  }

  private void report(Status next) {
    String failure = next.failure();
    if (!stopped
        && failure != null
        && !Objects.equals(failure, status.failure())
        && (status.failure() == null || System.nanoTime() - nextLogNanos >= 0)) {
      LOG.warn("Cannot read Kafka source {}: {}", source.name(), failure);
      nextLogNanos = System.nanoTime() + LOG_GAP.toNanos();
    }
    status = next;
  }
}
