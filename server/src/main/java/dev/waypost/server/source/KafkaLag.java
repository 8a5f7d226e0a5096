package dev.waypost.server.source;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.server.ingest.Credit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/// Counts as our delay what lies unread in one consumer's partitions: while they are being moved,
/// and while it reads more slowly than records come. For the consumer's thread only.
final class KafkaLag implements ConsumerRebalanceListener, AutoCloseable {
  private static final Duration MARK_GAP = Duration.ofMillis(250);

  /// Begins to count a delay of this age.
  interface Delays {
    Credit.Grant begin(Duration age);
  }

  /// At this time, the partition went up to this offset.
  private record Mark(long end, long nanos) {}

  private static final class Behind {
    final ArrayDeque<Mark> marks = new ArrayDeque<>();
    long readNanos;
  }

  private final Delays delays;
  private final LongSupplier clock;
  private final Map<TopicPartition, Behind> partitions = new HashMap<>();
  private @Nullable Long movingSinceNanos;
  private Credit.@Nullable Grant grant;
  private boolean closed;

  KafkaLag(Delays delays, LongSupplier clock) {
    this.delays = delays;
    this.clock = clock;
  }

  /// All before `offset` is saved, and `lag` more offsets follow.
  void onSaved(TopicPartition partition, long offset, long lag) {
    long nowNanos = clock.getAsLong();
    Behind behind = partitions.computeIfAbsent(partition, _ -> new Behind());
    behind.readNanos = nowNanos;
    while (!behind.marks.isEmpty() && behind.marks.getFirst().end() <= offset) {
      behind.marks.removeFirst();
    }
    if (lag > 0
        && (behind.marks.isEmpty()
            || nowNanos - behind.marks.getLast().nanos() >= MARK_GAP.toNanos())) {
      behind.marks.add(new Mark(offset + lag, nowNanos));
    }
  }

  /// To be called after each poll. What the brokers keep from us for long is not our delay.
  void count() {
    count(OptionalLong.empty());
  }

  /// The same, where rows that have been read wait for a late shard since some time.
  void count(OptionalLong asideSinceNanos) {
    long nowNanos = clock.getAsLong();
    long longestNanos = Holdup.LONGEST_ABSENCE.toNanos();
    partitions
        .values()
        .removeIf(each -> each.marks.isEmpty() || nowNanos - each.readNanos > longestNanos);
    long ageNanos =
        movingSinceNanos == null || nowNanos - movingSinceNanos > longestNanos
            ? -1
            : nowNanos - movingSinceNanos;
    for (Behind behind : partitions.values()) {
      ageNanos = Math.max(ageNanos, nowNanos - behind.marks.getFirst().nanos());
    }
    ageNanos = Math.max(ageNanos, nowNanos - asideSinceNanos.orElse(nowNanos + 1));
    cancel();
    grant = closed || ageNanos < 0 ? null : delays.begin(Duration.ofNanos(ageNanos));
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
    movingSinceNanos = clock.getAsLong();
    count();
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
    movingSinceNanos = null;
  }

  /// Counts nothing from now on, though a consumer that closes still tells of revoked partitions.
  @Override
  public void close() {
    closed = true;
    cancel();
  }

  private void cancel() {
    if (grant != null) {
      grant.cancel();
      grant = null;
    }
  }
}
