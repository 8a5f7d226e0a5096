package dev.waypost.server.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.peer.Json;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/// How far one partition is saved. For one thread.
///
/// Rows that are refused for their operator's limit stay in Kafka, with all that their device sends
/// later, while the rest go on. The device is then owed its rows from that offset. Once its first
/// row is taken the debt is due, and the partition is read again for those rows alone. The
/// committed offset never passes a debt, and its metadata tells the next reader what is saved
/// beyond it.
final class KafkaPlace {
  /// What a broker allows by default.
  private static final int MAX_NOTE_BYTES = 4096;

  /// A device, or with an empty one, all of an operator's.
  record Sender(String operator, String device) {
    static Sender of(PositionCursor row) {
      return new Sender(row.operator(), row.device());
    }

    Sender everyDevice() {
      return new Sender(operator, "");
    }
  }

  /// A row that was refused, and why.
  record Refusal(PositionWriter row, String reason) {}

  /// Due if it has no refusal.
  private record Debt(long offset, @Nullable Refusal refusal) {}

  private record Owed(String operator, String device, long offset) {}

  /// @param topicId of the topic that the offset was read in
  private record Note(KafkaTopic.@Nullable Id topicId, long readTo, @Nullable List<Owed> owed) {}

  private final KafkaTopic.Id topicId;
  private final Map<Sender, Debt> debts = new HashMap<>();

  /// All rows before it are saved or owed.
  private long readTo;

  /// The offset of the next record that is to be looked at.
  private long next;

  private long settled;

  /// The newest offset whose leader's epoch is known, by which Kafka tells of a cut log.
  private OffsetAndMetadata polled;

  private @Nullable OffsetAndMetadata committed;

  KafkaPlace(KafkaTopic.Id topicId, long offset) {
    this.topicId = topicId;
    readTo = offset;
    next = offset;
    settled = offset;
    polled = new OffsetAndMetadata(offset);
  }

  /// Empty if the offset is of an earlier topic with the same name.
  static Optional<KafkaPlace> resume(KafkaTopic.Id topicId, OffsetAndMetadata committed) {
    var place = new KafkaPlace(topicId, committed.offset());
    place.polled = committed;
    Note note;
    try {
      note = Json.read(committed.metadata().getBytes(UTF_8), Note.class);
    } catch (UncheckedIOException notOurs) {
      return Optional.of(place);
    }
    if (note == null || note.topicId() == null || note.owed() == null) {
      return Optional.of(place);
    }
    if (note.topicId().differsFrom(topicId)) {
      // A mirror translates the offset, and copies the note with the other log's offsets in it.
      return note.topicId().isElsewhereThan(topicId) ? Optional.of(place) : Optional.empty();
    }
    // Someone who moves the offset, and keeps our note, wants all from there.
    if (note.owed().stream().mapToLong(Owed::offset).min().orElse(-1) == committed.offset()) {
      place.readTo = note.readTo();
      for (Owed owed : note.owed()) {
        place.debts.put(new Sender(owed.operator(), owed.device()), new Debt(owed.offset(), null));
      }
    }
    return Optional.of(place);
  }

  /// Whether no reader has been past this record.
  boolean isNew(long offset) {
    return offset >= readTo;
  }

  /// Whether this row, of the record at `offset`, is to be saved now.
  boolean wants(PositionCursor row, long offset) {
    Debt debt = null;
    if (!debts.isEmpty()) {
      Sender sender = Sender.of(row);
      debt = debts.getOrDefault(sender, debts.get(sender.everyDevice()));
    }
    return debt == null ? isNew(offset) : debt.refusal() == null && offset >= debt.offset();
  }

  /// The wanted rows of all records before `offset` are in the batch.
  void lookedUpTo(long offset) {
    next = offset;
  }

  void polledUpTo(OffsetAndMetadata offset) {
    polled = offset;
    next = offset.offset();
  }

  long next() {
    return next;
  }

  /// Leaves the row's device in Kafka from `offset` on; beyond `most` debts, its whole operator.
  void owe(PositionCursor row, long offset, String reason, int most) {
    Sender sender = Sender.of(row);
    if (!debts.containsKey(sender) && debts.size() >= most) {
      sender = sender.everyDevice();
    }
    Debt known = debts.get(sender);
    if (known == null || known.refusal() == null) {
      var copy = new PositionWriter(row.length());
      copy.add(row);
      // A whole operator may be owed older rows than this, in records that are not reached yet.
      long from = known != null && sender.device().isEmpty() ? known.offset() : offset;
      debts.put(sender, new Debt(Math.min(from, offset), new Refusal(copy, reason)));
    }
  }

  /// Each row of the batch is saved or owed. Returns whether it had any of this partition's
  /// records.
  boolean settle() {
    boolean looked = next != settled;
    settled = next;
    readTo = Math.max(readTo, next);
    debts.replaceAll(
        (_, debt) -> debt.refusal() == null && debt.offset() < next ? new Debt(next, null) : debt);
    debts.values().removeIf(debt -> debt.refusal() == null && debt.offset() >= readTo);
    return looked;
  }

  /// Makes those debts due whose row has been tried again, and is not among the `refused`.
  void retried(Set<Sender> refused) {
    debts.replaceAll(
        (_, debt) -> {
          Refusal refusal = debt.refusal();
          if (refusal == null) {
            return debt;
          }
          PositionCursor row = refusal.row().cursor();
          return row.next() && refused.contains(Sender.of(row))
              ? debt
              : new Debt(debt.offset(), null);
        });
  }

  Stream<Refusal> refusals() {
    return debts.values().stream().flatMap(debt -> Stream.ofNullable(debt.refusal()));
  }

  boolean hasDebts() {
    return !debts.isEmpty();
  }

  /// Where reading has to go on.
  long wanted() {
    long wanted = readTo;
    for (Debt debt : debts.values()) {
      wanted = debt.refusal() == null ? Math.min(wanted, debt.offset()) : wanted;
    }
    return wanted;
  }

  /// The log lacks the [#wanted] offset, and goes on at this one.
  void jumpTo(long offset) {
    boolean forward = offset > wanted();
    readTo = forward ? Math.max(readTo, offset) : offset;
    debts.replaceAll(
        (_, debt) ->
            (forward ? debt.refusal() == null && debt.offset() < offset : debt.offset() > offset)
                ? new Debt(offset, debt.refusal())
                : debt);
    polled = new OffsetAndMetadata(offset);
    next = offset;
  }

  /// Empty if it is committed already.
  Optional<OffsetAndMetadata> toCommit() {
    long offset = readTo;
    for (Debt debt : debts.values()) {
      offset = Math.min(offset, debt.offset());
    }
    Optional<Integer> epoch = offset == polled.offset() ? polled.leaderEpoch() : Optional.empty();
    return Optional.of(new OffsetAndMetadata(offset, epoch, note()))
        .filter(wanted -> !wanted.equals(committed));
  }

  void onCommitted(OffsetAndMetadata offset) {
    committed = offset;
  }

  /// The less it has room for, the more the next reader repeats.
  private String note() {
    Map<Sender, Long> byDevice = new HashMap<>();
    Map<Sender, Long> byOperator = new HashMap<>();
    debts.forEach(
        (sender, debt) -> {
          byDevice.put(sender, debt.offset());
          byOperator.merge(sender.everyDevice(), debt.offset(), Math::min);
        });
    return Stream.of(byDevice, byOperator, Map.<Sender, Long>of())
        .filter(offsets -> offsets.size() < MAX_NOTE_BYTES)
        .map(offsets -> Json.write(new Note(topicId, readTo, owed(offsets))))
        .filter(json -> json.length <= MAX_NOTE_BYTES)
        .map(json -> new String(json, UTF_8))
        .findFirst()
        .orElseThrow();
  }

  private static List<Owed> owed(Map<Sender, Long> offsets) {
    return offsets.entrySet().stream()
        .map(each -> new Owed(each.getKey().operator(), each.getKey().device(), each.getValue()))
        .toList();
  }
}
