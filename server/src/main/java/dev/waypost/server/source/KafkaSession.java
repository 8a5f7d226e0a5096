package dev.waypost.server.source;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.source.KafkaPlace.Ledger;
import dev.waypost.server.source.KafkaPlace.Refusal;
import dev.waypost.server.source.KafkaPlace.Sender;
import dev.waypost.server.source.KafkaSaver.Attempt;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/// One consumer's time in a source's group: poll, save, and only then commit. For one thread.
final class KafkaSession implements ConsumerRebalanceListener, AutoCloseable {
  private static final Duration POLL_WAIT = Duration.ofMillis(500);

  /// While late shards have rows to be submitted.
  private static final Duration SHORT_POLL_WAIT = Duration.ofMillis(20);

  /// A poll that finds nothing looks the same as brokers that are gone, so we ask this often.
  private static final Duration CHECK_GAP = Duration.ofSeconds(3);

  /// Longer than a rebalance that waits for a dead member.
  private static final Duration JOIN_PATIENCE = Duration.ofSeconds(20);

  private static final Duration RETRY_GAP = Duration.ofSeconds(3);

  /// Devices that are left in Kafka one by one, in all partitions.
  private static final int MAX_DEBTS = 50_000;

  /// Hears that the topic is being read.
  interface Progress {
    /// @param hindrance why a part of it is not
    void reading(@Nullable String hindrance);
  }

  /// See [KafkaLedgers].
  interface Ledgers {
    void leave(List<Ledger> ledgers);

    Map<UUID, Ledger> find(Set<UUID> ids);
  }

  private final KafkaSource source;
  private final Consumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final KafkaGaps gaps;
  private final KafkaRecords records;
  private final KafkaSaver saver;
  private final Ledgers ledgers;
  private final KafkaIntake intake;
  private final Runnable requireWanted;
  private final KafkaLag lag;
  private final KafkaSidings sidings;
  private final KafkaBatch batch = new KafkaBatch();
  private final Map<TopicPartition, KafkaPlace> places = new HashMap<>();

  /// Where the consumer fetches next. Asking it may wait for a broker.
  private final Map<TopicPartition, Long> positions = new HashMap<>();

  private KafkaTopic topic = KafkaTopic.NONE;
  private Progress progress = _ -> {};
  private boolean lastWasBacklog;

  /// Whether what has been polled no longer follows from the places, and is to be polled again.
  private boolean moved;

  private @Nullable Long joiningSinceNanos;
  private long checkedNanos = System.nanoTime();
  private long retriedNanos = System.nanoTime();

  /// `requireWanted` throws once the session is to end.
  KafkaSession(
      KafkaSource source,
      Consumer<byte[], byte[]> consumer,
      Admin admin,
      KafkaGaps gaps,
      KafkaRecords records,
      KafkaSaver saver,
      Ledgers ledgers,
      KafkaIntake intake,
      Runnable requireWanted) {
    this.source = source;
    this.consumer = consumer;
    this.admin = admin;
    this.gaps = gaps;
    this.records = records;
    this.saver = saver;
    this.ledgers = ledgers;
    this.intake = intake;
    this.requireWanted = requireWanted;
    lag = new KafkaLag(age -> intake.holdUp(lastWasBacklog, age), System::nanoTime);
    sidings = new KafkaSidings(saver, intake, KafkaShare.HERE.batchBytes(), System::nanoTime);
  }

  /// Ends only by throwing.
  void run(Progress listener) {
    progress = listener;
    topic = KafkaTopic.describe(admin, source.topic(), topic.id());
    gaps.meet(topic);
    requireSameTopic(topic);
    joiningSinceNanos = System.nanoTime();
    lag.onPartitionsRevoked(List.of()); // They are being moved to us.
    consumer.subscribe(List.of(source.topic()), this);
    while (true) {
      requireWanted.run();
      standForStranded();
      ConsumerRecords<byte[], byte[]> polled =
          batch.isBegun()
              ? poll(batch.untilDue(), false)
              : poll(sidings.isEmpty() ? POLL_WAIT : SHORT_POLL_WAIT, true);
      take(polled);
      // A poll that waits for more ends when the batch is due.
      if (!moved
          && batch.isBegun()
          && (polled.nextOffsets().isEmpty() || batch.isOld() || isRetryDue())) {
        save();
      }
      if (!moved && !batch.isBegun()) {
        lookRound();
      }
      if (moved) {
        startOver();
      }
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
    if (!revoked.isEmpty()) {
      sidings.forget();
    }
    leaveLedgers(revoked);
    revoked.forEach(places::remove);
    moved = true;
    joiningSinceNanos = System.nanoTime();
    lag.onPartitionsRevoked(revoked);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
    joiningSinceNanos = null;
    lag.onPartitionsAssigned(assigned);
    var offsets = consumer.committed(Set.copyOf(assigned));
    Map<UUID, Ledger> found =
        ledgers.find(
            offsets.values().stream()
                .filter(Objects::nonNull)
                .flatMap(offset -> KafkaPlace.ledgerNamedBy(offset).stream())
                .collect(Collectors.toSet()));
    offsets.forEach(
        (partition, offset) -> {
          if (offset != null) {
            KafkaPlace place =
                KafkaPlace.resume(topic.id(), source.reading(), offset, found)
                    .orElseGet(() -> newPlace(KafkaGaps.oldest(consumer, partition)));
            places.put(partition, place);
            seek(partition, place.toSeek());
          }
        });
  }

  private KafkaPlace newPlace(long offset) {
    return new KafkaPlace(topic.id(), source.reading(), offset);
  }

  /// Its partitions lie unread until another consumer has them.
  @Override
  public void close() {
    if (!places.isEmpty()) {
      intake.holdUp(lastWasBacklog, Duration.ZERO).refused();
    }
    lag.close();
    sidings.forget();
    leaveLedgers(places.keySet());
    places.clear();
  }

  private void leaveLedgers(Collection<TopicPartition> partitions) {
    ledgers.leave(
        partitions.stream()
            .map(places::get)
            .filter(Objects::nonNull)
            .flatMap(place -> place.ledger().stream())
            .toList());
  }

  /// Unless `recovering`, an offset that is not valid is left for a later poll to find again.
  private ConsumerRecords<byte[], byte[]> poll(Duration wait, boolean recovering) {
    ConsumerRecords<byte[], byte[]> polled;
    try {
      polled = consumer.poll(wait);
    } catch (InvalidOffsetException e) {
      if (recovering && !moved) {
        recover(e);
      }
      return ConsumerRecords.empty();
    }
    polled
        .nextOffsets()
        .forEach(
            (partition, end) -> {
              positions.put(partition, end.offset());
              var its = polled.records(partition);
              long first = its.isEmpty() ? end.offset() : its.getFirst().offset();
              // It has none if an earlier owner committed just after we asked.
              places.computeIfAbsent(partition, _ -> newPlace(first));
            });
    return polled;
  }

  private void recover(InvalidOffsetException failure) {
    requireSameTopic(KafkaTopic.describe(admin, source.topic(), topic.id()));
    for (TopicPartition partition : failure.partitions()) {
      KafkaGaps.Gap gap = gaps.recover(consumer, partition, places.get(partition), failure);
      KafkaPlace place = places.computeIfAbsent(partition, _ -> newPlace(gap.offset()));
      place.pass(gap);
      seek(partition, new OffsetAndMetadata(place.next()));
    }
    // So even a partition that has yet to give a record has an offset to miss records from.
    commit();
  }

  private void seek(TopicPartition partition, OffsetAndMetadata offset) {
    consumer.seek(partition, offset);
    positions.put(partition, offset.offset());
  }

  private void take(ConsumerRecords<byte[], byte[]> polled) {
    // Offsets also move past transaction markers, which must not count as lost later.
    for (var end : polled.nextOffsets().entrySet()) {
      if (moved) {
        return;
      }
      KafkaPlace place = requireNonNull(places.get(end.getKey()));
      for (ConsumerRecord<byte[], byte[]> record : polled.records(end.getKey())) {
        long offset = record.offset();
        if (place.isRewritten(offset, record.leaderEpoch())) {
          place.cutAt(gaps.cut(end.getKey(), offset));
        }
        place.lookedUpTo(offset, record.leaderEpoch());
        batch.onRecord(record.timestamp());
        records.read(record, place.isNew(offset), row -> take(row, place, offset));
        if (moved) {
          return;
        }
      }
      batch.begin();
      place.lookedUpTo(end.getValue().offset(), end.getValue().leaderEpoch());
    }
  }

  /// Returns whether to go on.
  private boolean take(PositionCursor row, KafkaPlace place, long offset) {
    if (place.wants(row, offset)) {
      batch.add(row, place, offset);
    }
    if (batch.isFull()) {
      save();
    }
    return !moved;
  }

  private void save() {
    batch.onSaving();
    // Before saving, or a new topic's later records would be judged before its first.
    requireSameTopic(KafkaTopic.describe(admin, source.topic(), topic.id()));
    PositionWriter rows = batch.rows();
    if (rows.rows() > 0) {
      lastWasBacklog = batch.isBacklog(intake.ingest().nowMillis());
    }
    boolean inDebt = places.values().stream().anyMatch(KafkaPlace::hasDebts);
    if (!setLateRowsAside()) {
      return;
    }
    PositionWriter rest = sidings.isEmpty() ? rows : batch.rowsOutside(sidings::at);
    batch.owe(
        save(rest, inDebt, this::takeOver),
        saver.strandings()::at,
        MAX_DEBTS / Math.max(1, places.size()));
    batch.clear();
    records.erasures().keepOnly(Stream.concat(refusals().map(Refusal::row), sidings.rows()));
    places.forEach(
        (partition, place) -> {
          if (place.settle()) {
            lag.onSaved(partition, place.next(), consumer.currentLag(partition).orElse(0));
          }
          moved |= place.wanted() != place.next();
        });
    moved |= mustStartOver();
    commit();
    lag.count(sidings.sinceNanos());
    checkedNanos = System.nanoTime();
    report();
  }

  /// Waits until there is room for them. Returns false if the batch has to be read again instead.
  private boolean setLateRowsAside() {
    advanceSidings();
    while (!moved && !sidings.isEmpty() && !sidings.add(batch.slices(sidings::at))) {
      stayInGroup();
    }
    consumer.resume(consumer.paused());
    return !moved;
  }

  private boolean takeOver(Map<SlotRange, List<Attempt>> late) {
    return !moved
        && sidings.takeOver(
            late,
            batch.slices(slot -> late.keySet().stream().filter(it -> it.contains(slot)).findAny()));
  }

  private void advanceSidings() {
    sidings.advance();
    moved |= mustStartOver();
  }

  private boolean mustStartOver() {
    return places.values().stream().anyMatch(KafkaPlace::mustStartOver);
  }

  private Stream<Refusal> refusals() {
    return places.values().stream().flatMap(KafkaPlace::refusals);
  }

  private Map<Sender, String> save(
      PositionWriter rows,
      boolean expectRefusals,
      Predicate<Map<SlotRange, List<Attempt>>> takesOver) {
    Map<Sender, String> refused = saver.save(rows, expectRefusals, this::stayInGroup, takesOver);
    consumer.resume(consumer.paused());
    return refused;
  }

  /// A rebalance waits for every member to poll.
  private void stayInGroup() {
    requireWanted.run();
    standForStranded();
    advanceSidings();
    consumer.pause(consumer.assignment());
    moved |= !poll(Duration.ofMillis(20), false).nextOffsets().isEmpty();
  }

  /// A shard that comes back must not end its waits before it has what lies in the topic for it.
  private void standForStranded() {
    if (places.values().stream().anyMatch(KafkaPlace::owesShard)) {
      intake.holdUp(false, Duration.ZERO).refused();
    }
  }

  /// What is to be done now and then, between batches.
  private void lookRound() {
    advanceSidings();
    lag.count(sidings.sinceNanos());
    if (isRetryDue()) {
      retryRefused();
      retriedNanos = System.nanoTime();
    }
    if (System.nanoTime() - checkedNanos > CHECK_GAP.toNanos()) {
      requireSameTopic(KafkaTopic.describe(admin, source.topic(), topic.id()));
      try {
        var _ = consumer.committed(Set.of(new TopicPartition(source.topic(), 0)));
      } catch (TimeoutException e) {
        throw new IllegalStateException("no broker coordinates the group " + source.group(), e);
      }
      if (joiningSinceNanos == null) {
        var _ =
            consumer.endOffsets(
                consumer.assignment().stream()
                    .filter(each -> !topic.leaderless().contains(each.partition()))
                    .toList());
        commit();
      }
      checkedNanos = System.nanoTime();
      report();
    }
  }

  private boolean isRetryDue() {
    return System.nanoTime() - retriedNanos > RETRY_GAP.toNanos();
  }

  private void retryRefused() {
    saver.strandings().review();
    List<KafkaPlace> tried = List.copyOf(places.values());
    var rows = new PositionWriter(256);
    Set<Sender> refused = new HashSet<>();
    for (Refusal refusal : refusals().toList()) {
      for (PositionCursor row = refusal.row().cursor(); row.next(); ) {
        if (sidings.at(row.slot()).isPresent()) {
          refused.add(Sender.of(row));
        } else {
          rows.add(row);
        }
      }
    }
    refused.addAll(save(rows, true, _ -> false).keySet());
    for (KafkaPlace place : tried) {
      place.retried(refused, slot -> saver.strandings().at(slot).isPresent());
      moved |= place.wanted() != place.next();
    }
  }

  private void startOver() {
    batch.clear();
    moved = false;
    places.forEach(
        (partition, place) -> {
          place.startOver();
          if (positions.getOrDefault(partition, -1L) != place.wanted()) {
            seek(partition, place.toSeek());
          }
        });
  }

  private void commit() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    places.values().forEach(place -> place.setAside(sidings.owedBy(place)));
    places.forEach(
        (partition, place) -> place.toCommit().ifPresent(at -> offsets.put(partition, at)));
    if (offsets.isEmpty()) {
      return;
    }
    records.awaitListed();
    try {
      consumer.commitSync(offsets);
      offsets.forEach((partition, at) -> requireNonNull(places.get(partition)).onCommitted(at));
    } catch (RebalanceInProgressException | CommitFailedException partitionsMoving) {
      // Whoever gets the partitions saves these positions again, which is harmless.
    }
  }

  private void requireSameTopic(KafkaTopic now) {
    if (now.partitions() == 0) {
      throw new IllegalStateException("the brokers have no topic " + source.topic());
    }
    if (topic.id().differsFrom(now.id())) {
      throw new IllegalStateException(KafkaGaps.REMADE);
    }
    topic = now;
  }

  private void report() {
    if (joiningSinceNanos != null) {
      if (System.nanoTime() - joiningSinceNanos > JOIN_PATIENCE.toNanos()) {
        progress.reading("the group " + source.group() + " has yet to share out the partitions");
      }
    } else if (!topic.leaderless().isEmpty()) {
      progress.reading("no broker leads the partitions " + topic.leaderless());
    } else {
      Optional<Refusal> any = refusals().findAny();
      progress.reading(any.map(one -> "positions wait in the topic: " + one.reason()).orElse(null));
    }
  }
}
