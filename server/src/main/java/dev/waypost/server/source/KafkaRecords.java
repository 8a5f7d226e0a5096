package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.message.MessageReader;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.source.KafkaSource.Trouble;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Makes rows of a source's records, and tells of those that it passes over.
final class KafkaRecords {
  private static final Duration STORE_GAP = Duration.ofSeconds(30);
  private static final int PART_BYTES = 64 << 10;

  private final KafkaSource source;
  private final WayIn way;
  private final KafkaErasures erasures;
  private final PositionOptions options;
  private final PositionWriter rows = new PositionWriter();
  private volatile @Nullable String malformed;
  private boolean unlisted;
  private @Nullable String stored;
  private long nextStoreNanos = System.nanoTime();

  KafkaRecords(KafkaSource source, WayIn way, Supplier<ControlView> views) {
    erasures = new KafkaErasures(views, source.operator());
    this.source = source;
    this.way = way;
    options = way.watching(PositionOptions.actingFor(source.operator(), source.ignoresOperator()));
  }

  KafkaErasures erasures() {
    return erasures;
  }

  /// Gives the record's rows to `taker` for as long as it returns true. Never throws for what a
  /// record holds.
  ///
  /// @param isNew false if its faults have been counted before
  void read(ConsumerRecord<byte[], byte[]> record, boolean isNew, Predicate<PositionCursor> taker) {
    if (record.value() == null) {
      return; // A tombstone.
    }
    Consumer<String> refused = isNew ? causesOf(record) : _ -> {};
    var reading =
        new MessageReader(record.value(), options.withDevice(device(record.key())), refused);
    for (boolean more = true; more; ) {
      rows.clear();
      more = reading.fill(rows, PART_BYTES);
      for (PositionCursor row = rows.cursor(); row.next(); ) {
        if (!erasures.covers(row, record.timestamp()) && !taker.test(row)) {
          return;
        }
      }
    }
  }

  /// Stores the latest fault for all nodes to show, now and then. If that throws, the next call
  /// tries again. For one thread, which need not be the reading one.
  void storeFault(Control control) {
    String latest = malformed;
    if (latest != null && !latest.equals(stored) && System.nanoTime() - nextStoreNanos >= 0) {
      control.update(
          Trouble.TABLE,
          source.name(),
          _ -> control.view().get(KafkaSource.TABLE, source.name()).map(_ -> new Trouble(latest)));
      stored = latest;
      nextStoreNanos = System.nanoTime() + STORE_GAP.toNanos();
    }
  }

  /// A key that can be no id, such as a number in binary, names no device. One may have a line end,
  /// which the row trims.
  private static @Nullable String device(byte @Nullable [] key) {
    if (key == null) {
      return null;
    }
    String text = new String(key, UTF_8);
    int blankBytes = text.getBytes(UTF_8).length - text.stripTrailing().getBytes(UTF_8).length;
    try {
      Ids.check("device", key, 0, key.length - blankBytes);
    } catch (MalformedException _) {
      return null;
    }
    return text;
  }

  /// Blocks until the records that were passed over may be committed.
  void awaitListed() {
    if (unlisted) {
      way.listed().join();
      unlisted = false;
    }
  }

  private Consumer<String> causesOf(ConsumerRecord<byte[], byte[]> record) {
    Consumer<String> list = way.causesOf(source.operator(), source.name(), record.value());
    return cause -> {
      malformed = "partition " + record.partition() + ", offset " + record.offset() + ": " + cause;
      unlisted = true;
      list.accept(cause);
    };
  }
}
