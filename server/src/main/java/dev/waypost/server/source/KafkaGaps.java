package dev.waypost.server.source;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.server.message.WayIn;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds a source its place in a partition where the group has none that is valid. Kafka's consumer
/// would jump in silence. Here what is jumped over goes on record first.
record KafkaGaps(KafkaSource source, Control control, WayIn way) {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaGaps.class);
  private static final String BY_DURATION = "by_duration:";
  static final String REMADE =
      "the topic was deleted and made again, so records of the old one may be unread";
  private static final String MOVED =
      "the topic is now in another Kafka cluster, so records that were not copied there are unread";

  /// What a source has missed, by its name.
  ///
  /// @param placedAt by partition, where it began or last jumped to; no earlier record counts as
  ///   lost again
  /// @param records unsaved records that it has jumped over since the source was last saved
  /// @param doubtful how many of those may have been saved after all
  /// @param last the latest jump, in words
  record Losses(
      String topic,
      String group,
      Map<Integer, Long> placedAt,
      long records,
      long doubtful,
      @Nullable String last) {
    static final Table<Losses> TABLE = new Table<>("source-losses", Losses.class);

    /// Offsets mean nothing once the source has another topic or group.
    static Losses of(KafkaSource source, Optional<Losses> row) {
      return row.filter(
              known -> known.topic.equals(source.topic()) && known.group.equals(source.group()))
          .orElse(new Losses(source.topic(), source.group(), Map.of(), 0, 0, null));
    }

    Losses acknowledged() {
      return new Losses(topic, group, placedAt, 0, 0, null);
    }

    Losses ofOtherTopic(String cause) {
      return new Losses(topic, group, Map.of(), records, doubtful, cause);
    }

    Losses with(int partition, long offset, Lost lost, @Nullable String cause) {
      Map<Integer, Long> places = new HashMap<>(placedAt);
      places.put(partition, offset);
      return new Losses(
          topic,
          group,
          places,
          records + lost.most(),
          doubtful + lost.doubtful(),
          cause != null ? cause : last);
    }
  }

  /// Records that were jumped over, of which the `doubtful` may have been saved.
  record Lost(long most, long doubtful) {
    static final Lost NONE = new Lost(0, 0);

    String before(long oldest) {
      String count = doubtful == 0 ? "" + most : "from %d to %d".formatted(most - doubtful, most);
      return "%s records before offset %d were deleted unread".formatted(count, oldest);
    }
  }

  /// The topic as a source found it.
  ///
  /// @param partitions how many it had then. Others have no past, and are read from their start
  record Origin(String topic, String group, KafkaTopic.Id id, int partitions) {
    static final Table<Origin> TABLE = new Table<>("source-origins", Origin.class);

    static Optional<Origin> of(KafkaSource source, ControlView view) {
      return view.get(TABLE, source.name())
          .filter(
              known -> known.topic.equals(source.topic()) && known.group.equals(source.group()));
    }

    boolean describes(KafkaTopic found) {
      return found.id().topic().isEmpty() || found.id().equals(id);
    }
  }

  /// Notes the topic that a consumer is about to read, if it is new to the source.
  void meet(KafkaTopic topic) {
    if (Origin.of(source, control.view()).filter(known -> known.describes(topic)).isPresent()) {
      return;
    }
    for (ControlView view = control.refresh(); ; view = control.view()) {
      Optional<Origin> known = Origin.of(source, view);
      if (known.filter(origin -> origin.describes(topic)).isPresent()) {
        return;
      }
      Losses losses = Losses.of(source, view.get(Losses.TABLE, source.name()));
      boolean remade = known.filter(old -> old.id().differsFrom(topic.id())).isPresent();
      String cause =
          known.filter(old -> old.id().isElsewhereThan(topic.id())).isPresent() ? MOVED : REMADE;
      // Release 0.2.0 noted only where it began in each partition.
      int found =
          losses.placedAt().isEmpty()
              ? topic.partitions()
              : Collections.max(losses.placedAt().keySet()) + 1;
      int partitions = remade ? 0 : known.map(Origin::partitions).orElse(found);
      Change change =
          new Change()
              .ifUnchanged(view, Origin.TABLE, source.name())
              .ifUnchanged(view, Losses.TABLE, source.name())
              .put(
                  Origin.TABLE,
                  source.name(),
                  new Origin(source.topic(), source.group(), topic.id(), partitions));
      if (remade) {
        change.put(Losses.TABLE, source.name(), losses.ofOtherTopic(cause));
      }
      if (control.commit(change)) {
        if (remade) {
          LOG.error("Kafka source {}: {}", source.name(), cause);
        }
        return;
      }
    }
  }

  static long oldest(Consumer<?, ?> consumer, TopicPartition partition) {
    return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
  }

  /// Where the log goes on.
  ///
  /// @param isCut it has other records from there on, and still has those before
  record Gap(long offset, boolean isCut) {}

  /// @param place null if nothing of the partition is known
  Gap recover(
      Consumer<?, ?> consumer,
      TopicPartition partition,
      @Nullable KafkaPlace place,
      InvalidOffsetException failure) {
    Losses known = Losses.of(source, control.refresh().get(Losses.TABLE, source.name()));
    Long placedAt = known.placedAt().get(partition.partition());
    long oldest = oldest(consumer, partition);
    if (!(failure instanceof OffsetOutOfRangeException range)) {
      return new Gap(withoutOffset(consumer, partition, placedAt, oldest), false);
    }
    long wanted = requireNonNull(range.offsetOutOfRangePartitions().get(partition));
    if (wanted < oldest) {
      long from = placedAt == null || placedAt > oldest ? 0 : placedAt;
      Lost lost =
          place != null
              ? new Lost(place.unsaved(from, oldest), place.doubtful(from, oldest))
              : new Lost(oldest - Math.max(wanted, from), 0);
      return new Gap(
          lost.most() == 0 ? oldest : record(partition, oldest, lost, lost.before(oldest)), false);
    }
    OffsetAndMetadata fork =
        range instanceof LogTruncationException cut ? cut.divergentOffsets().get(partition) : null;
    return new Gap(cut(partition, fork != null ? fork.offset() : oldest), true);
  }

  /// Where to read a partition in which the group has no offset.
  private long withoutOffset(
      Consumer<?, ?> consumer, TopicPartition partition, @Nullable Long placedAt, long oldest) {
    if (placedAt == null) {
      int found = Origin.of(source, control.view()).map(Origin::partitions).orElse(0);
      if (partition.partition() < found) {
        return record(partition, firstOffset(consumer, partition, oldest), Lost.NONE, null);
      }
      var lost = new Lost(oldest, 0);
      return record(partition, oldest, lost, oldest == 0 ? null : lost.before(oldest));
    }
    return oldest <= placedAt
        ? oldest
        : record(
            partition,
            oldest,
            Lost.NONE,
            "Kafka has forgotten the group's offset, so records before offset %d may have been deleted unread"
                .formatted(oldest));
  }

  /// Puts on record that the log has other records from `offset` on, and returns that offset.
  long cut(TopicPartition partition, long offset) {
    Losses known = Losses.of(source, control.refresh().get(Losses.TABLE, source.name()));
    // Records before the cut may still be owed, and must count if they are deleted unread.
    long placedAt = Math.min(offset, known.placedAt().getOrDefault(partition.partition(), 0L));
    var _ =
        record(
            partition,
            placedAt,
            Lost.NONE,
            "the log was cut short or made anew, and is read again from offset " + offset);
    return offset;
  }

  /// Where a new group starts, by the user's `auto.offset.reset`.
  private long firstOffset(Consumer<?, ?> consumer, TopicPartition partition, long oldest) {
    String rule =
        source.properties().getOrDefault(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    if (rule.equals("earliest")) {
      return oldest;
    }
    if (rule.equals("none")) {
      throw new IllegalStateException("the group has no offset in " + partition);
    }
    long end = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
    if (!rule.startsWith(BY_DURATION)) {
      return end;
    }
    Instant since = Instant.now().minus(Duration.parse(rule.substring(BY_DURATION.length())));
    OffsetAndTimestamp first =
        consumer.offsetsForTimes(Map.of(partition, since.toEpochMilli())).get(partition);
    return first == null ? end : first.offset();
  }

  private long record(TopicPartition partition, long offset, Lost lost, @Nullable String cause) {
    String told = cause == null ? null : "partition " + partition.partition() + ": " + cause;
    control.update(
        Losses.TABLE,
        source.name(),
        known ->
            Optional.of(Losses.of(source, known).with(partition.partition(), offset, lost, told)));
    if (told != null) {
      LOG.error("Kafka source {}, {}", source.name(), told);
      way.lost(lost.most());
    }
    return offset;
  }
}
