package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.peer.Json;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.source.KafkaWaiting.Span;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/// How far one partition is saved. For one thread.
///
/// Rows that are refused for their operator's limit stay in Kafka, with all that their device sends
/// later, while the rest go on. The device is then owed its rows from that offset. Once its first
/// row is taken the debt is due, and the partition is read again for those rows alone. The
/// committed offset never passes a debt, and its metadata tells the next reader what is saved
/// beyond it. The devices of a shard that no node can save to are owed alike, as one.
final class KafkaPlace {
  /// What a broker allows by default.
  private static final int MAX_NOTE_BYTES = 4096;

  private static final int MOST_SPANS = 1024;
  private static final int MOST_SPANS_IN_NOTE = 8;

  /// A device; with an empty one, all of an operator's; with `slots`, all that are in those.
  record Sender(String operator, String device, @Nullable SlotRange slots) {
    Sender(String operator, String device) {
      this(operator, device, null);
    }

    static Sender in(SlotRange slots) {
      return new Sender("", "", slots);
    }

    static Sender of(PositionCursor row) {
      return new Sender(row.operator(), row.device());
    }

    Sender everyDevice() {
      return new Sender(operator, "", slots);
    }
  }

  /// A row that was refused, of the record at `offset`, and why.
  record Refusal(PositionWriter row, long offset, String reason) {
    boolean isOf(PositionCursor other, long itsOffset) {
      int from = other.offset();
      return itsOffset == offset
          && Arrays.equals(row.array(), 0, row.size(), other.array(), from, from + other.length());
    }
  }

  /// Due if it has no refusal.
  private record Debt(long offset, @Nullable Refusal refusal) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Owed(String operator, String device, @Nullable SlotRange slots, long offset) {}

  /// @param topicId of the topic that the offset was read in
  /// @param reading see [KafkaSource#reading]
  /// @param epoch see [KafkaPlace#readEpoch]
  /// @param ledger names the debts in full, if they are too many for a note
  /// @param waiting the records before `readTo` that are not saved in full
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Note(
      KafkaTopic.@Nullable Id topicId,
      @Nullable String reading,
      long readTo,
      @Nullable Integer epoch,
      @Nullable List<Owed> owed,
      @Nullable UUID ledger,
      @Nullable List<Span> waiting) {
    static Optional<Note> beside(OffsetAndMetadata offset) {
      try {
        return Optional.ofNullable(Json.read(offset.metadata().getBytes(UTF_8), Note.class));
      } catch (UncheckedIOException notOurs) {
        return Optional.empty();
      }
    }
  }

  /// Debts that pass from reader to reader through the [KafkaLedgers].
  record Ledger(UUID id, List<Owed> owed) {}

  private final KafkaTopic.Id topicId;
  private final String reading;
  private final Map<Sender, Debt> debts = new HashMap<>();

  /// Those that have a debt.
  private final Set<SlotRange> stranded = new HashSet<>();

  /// For each late shard, where its rows begin that the [KafkaSidings] have yet to save. Only the
  /// next reader is owed those.
  private Map<SlotRange, Long> aside = Map.of();

  /// The same for rows that they have forgotten. These become debts when reading starts over, since
  /// the batch in hand does not have them.
  private final Map<SlotRange, Long> forgotten = new HashMap<>();

  /// All rows before it are saved or owed.
  private long readTo;

  /// The offset of the next record that is to be looked at.
  private long next;

  private long settled;

  /// Without the rows of the refusals, which can be saved even if Kafka deletes their records.
  private KafkaWaiting waiting = KafkaWaiting.NONE;

  /// The first record that was looked at for this batch, and those that were found to wait.
  private long lookedFrom = Long.MAX_VALUE;

  private final SortedSet<Long> foundWaiting = new TreeSet<>();

  /// The epoch of the leader that wrote the log up to [#readTo], if it is known. Whatever takes the
  /// place of records that were cut off has a later one.
  private Optional<Integer> readEpoch = Optional.empty();

  /// The same for [#next], while that is beyond [#readTo].
  private Optional<Integer> nextEpoch = Optional.empty();

  private @Nullable OffsetAndMetadata committed;
  private @Nullable Ledger committedLedger;
  private @Nullable Ledger ledger;

  KafkaPlace(KafkaTopic.Id topicId, String reading, long offset) {
    this.topicId = topicId;
    this.reading = reading;
    readTo = offset;
    next = offset;
    settled = offset;
  }

  static Optional<UUID> ledgerNamedBy(OffsetAndMetadata committed) {
    return Note.beside(committed).map(Note::ledger);
  }

  /// Empty if the offset is of an earlier topic with the same name.
  ///
  /// @param ledgers those that could be found
  static Optional<KafkaPlace> resume(
      KafkaTopic.Id topicId,
      String reading,
      OffsetAndMetadata committed,
      Map<UUID, Ledger> ledgers) {
    var place = new KafkaPlace(topicId, reading, committed.offset());
    place.readEpoch = committed.leaderEpoch();
    Note note = Note.beside(committed).orElse(null);
    if (note == null || note.topicId() == null || note.owed() == null) {
      return Optional.of(place);
    }
    if (note.topicId().differsFrom(topicId)) {
      // A mirror translates the offset, and copies the note with the other log's offsets in it.
      return note.topicId().isElsewhereThan(topicId) ? Optional.of(place) : Optional.empty();
    }
    if (!reading.equals(note.reading())) {
      // The rows that were left are now other devices', so the debts no longer tell them apart.
      return Optional.of(place);
    }
    place.committedLedger = note.ledger() == null ? null : ledgers.get(note.ledger());
    List<Owed> all = place.ledger().map(Ledger::owed).orElse(note.owed());
    // Someone who moves the offset, and keeps our note, wants all from there.
    if (all.stream().mapToLong(Owed::offset).min().orElse(-1) == committed.offset()) {
      place.readTo = note.readTo();
      place.readEpoch = Optional.ofNullable(note.epoch());
      var every = new Span(committed.offset(), note.readTo(), Long.MAX_VALUE, 0);
      place.waiting = new KafkaWaiting(note.waiting() != null ? note.waiting() : List.of(every));
      for (Owed owed : all) {
        var sender = new Sender(owed.operator(), owed.device(), owed.slots());
        place.put(sender, new Debt(owed.offset(), null));
      }
    }
    return Optional.of(place);
  }

  /// Whether no reader has been past this record.
  boolean isNew(long offset) {
    return offset >= readTo;
  }

  /// Whether this row, of the record at `offset`, is to be saved now. Notes it if it has to wait.
  boolean wants(PositionCursor row, long offset) {
    lookedFrom = Math.min(lookedFrom, offset);
    boolean unsaved = isNew(offset);
    for (Sender sender : debts.isEmpty() ? List.<Sender>of() : sendersOf(row)) {
      Debt debt = debts.get(sender);
      if (debt != null && offset >= debt.offset()) {
        if (debt.refusal() != null) {
          if (!debt.refusal().isOf(row, offset)) {
            foundWaiting.add(offset);
          }
          return false;
        }
        unsaved = true;
      }
    }
    return unsaved;
  }

  private List<Sender> sendersOf(PositionCursor row) {
    Sender device = Sender.of(row);
    List<Sender> senders = new ArrayList<>(List.of(device, device.everyDevice()));
    int slot = row.slot();
    for (SlotRange slots : stranded) {
      if (slots.contains(slot)) {
        senders.add(Sender.in(slots));
      }
    }
    return senders;
  }

  /// The wanted rows of all records before `offset` are in the batch.
  void lookedUpTo(long offset) {
    next = offset;
  }

  /// The same, where the log up to there is known to be of this leader's epoch or earlier ones.
  void lookedUpTo(long offset, Optional<Integer> epoch) {
    next = offset;
    nextEpoch = epoch;
  }

  /// Whether a record stands where another was read, so that the log was cut before it.
  boolean isRewritten(long offset, Optional<Integer> epoch) {
    return !isNew(offset) && epoch.orElse(-1) > readEpoch.orElse(Integer.MAX_VALUE);
  }

  /// The [#wanted] offset, with the epoch by which Kafka tells of a cut before it.
  OffsetAndMetadata toSeek() {
    return new OffsetAndMetadata(wanted(), readEpoch, "");
  }

  long next() {
    return next;
  }

  /// Leaves the row's device in Kafka from `offset` on; beyond `most` debts, its whole operator.
  void owe(PositionCursor row, long offset, String reason, int most) {
    Sender sender = Sender.of(row);
    boolean hasRoom = debts.containsKey(sender) || debts.size() < most;
    owe(hasRoom ? sender : sender.everyDevice(), row, offset, reason);
  }

  /// Leaves in Kafka, from the row's `offset` on, all devices of a sender that it belongs to.
  void owe(Sender sender, PositionCursor row, long offset, String reason) {
    Debt known = debts.get(sender);
    if (known == null || known.refusal() == null || offset < known.offset()) {
      var copy = new PositionWriter(row.length());
      copy.add(row);
      // Many devices may be owed older rows than this, in records that are not reached yet.
      long from = known != null && sender.device().isEmpty() ? known.offset() : offset;
      put(sender, new Debt(Math.min(from, offset), new Refusal(copy, offset, reason)));
      if (known != null && known.refusal() != null) {
        foundWaiting.add(known.refusal().offset());
      }
    } else {
      foundWaiting.add(offset);
    }
  }

  void setAside(Map<SlotRange, Long> offsets) {
    aside = offsets;
  }

  /// A shard's rows from `offset` on are to be read again, before any later one of them is saved.
  void oweAgain(SlotRange slots, long offset) {
    forgotten.merge(slots, offset, Math::min);
  }

  boolean mustStartOver() {
    return !forgotten.isEmpty();
  }

  /// Drops what was looked at since it last settled, and goes to the [#wanted] offset.
  void startOver() {
    waiting = withDoubts(waiting, forgotten);
    forgotten.forEach(
        (slots, offset) -> {
          Debt known = debts.getOrDefault(Sender.in(slots), new Debt(readTo, null));
          put(Sender.in(slots), new Debt(Math.min(offset, known.offset()), known.refusal()));
        });
    forgotten.clear();
    next = wanted();
  }

  /// Any record from those offsets on may have an unsaved row.
  private KafkaWaiting withDoubts(KafkaWaiting known, Map<SlotRange, Long> offsets) {
    long from = offsets.values().stream().reduce(readTo, Math::min);
    return from == readTo ? known : known.withDoubt(from, readTo);
  }

  /// What is owed for late shards, to whoever reads next.
  private Map<SlotRange, Long> owedForLateShards() {
    Map<SlotRange, Long> owed = new HashMap<>(aside);
    forgotten.forEach((slots, offset) -> owed.merge(slots, offset, Math::min));
    owed.values().removeIf(offset -> offset >= readTo);
    return owed;
  }

  private void put(Sender sender, Debt debt) {
    debts.put(sender, debt);
    if (sender.slots() != null) {
      stranded.add(sender.slots());
    }
  }

  /// Each row of the batch is saved or owed. Returns whether it had any of this partition's
  /// records.
  boolean settle() {
    boolean looked = next != settled;
    settled = next;
    if (next > readTo) {
      readTo = next;
      readEpoch = nextEpoch;
    }
    debts.replaceAll(
        (_, debt) -> debt.refusal() == null && debt.offset() < next ? new Debt(next, null) : debt);
    debts.values().removeIf(debt -> debt.refusal() == null && debt.offset() >= readTo);
    stranded.removeIf(slots -> !debts.containsKey(Sender.in(slots)));
    waiting =
        waiting
            .without(lookedFrom, next)
            .with(foundWaiting)
            .without(0, firstUnsaved())
            .coarsened(MOST_SPANS);
    lookedFrom = Long.MAX_VALUE;
    foundWaiting.removeIf(
        offset -> offset != next); // The next batch may have the rest of that one.
    return looked;
  }

  /// Makes those debts due whose row has been tried again, and is not among the `refused`. A
  /// shard's is due once its slot is no longer `out`, even if a limit now refuses that row.
  void retried(Set<Sender> refused, IntPredicate out) {
    SortedSet<Long> dropped = new TreeSet<>();
    debts.replaceAll(
        (sender, debt) -> {
          Refusal refusal = debt.refusal();
          if (refusal == null) {
            return debt;
          }
          PositionCursor row = refusal.row().cursor();
          if (row.next() && refused.contains(Sender.of(row))) {
            if (sender.slots() == null || out.test(row.slot())) {
              return debt;
            }
            dropped.add(refusal.offset());
          }
          return new Debt(debt.offset(), null);
        });
    waiting = waiting.with(dropped);
  }

  Stream<Refusal> refusals() {
    return debts.values().stream().flatMap(debt -> Stream.ofNullable(debt.refusal()));
  }

  boolean hasDebts() {
    return !debts.isEmpty();
  }

  /// Whether it owes any rows because their shard was out, which is our delay.
  boolean owesShard() {
    return !stranded.isEmpty();
  }

  /// Where reading has to go on.
  long wanted() {
    long wanted = readTo;
    for (Debt debt : debts.values()) {
      wanted = debt.refusal() == null ? Math.min(wanted, debt.offset()) : wanted;
    }
    return wanted;
  }

  /// How many records from `from` to before `to` are unread, or have a row that is not saved.
  long unsaved(long from, long to) {
    return waitingOrRefused().count(from, Math.min(to, readTo))
        + Math.max(0, to - Math.max(from, readTo));
  }

  /// How many of the [#unsaved] records may have been saved after all.
  long doubtful(long from, long to) {
    KafkaWaiting all = waitingOrRefused();
    long end = Math.min(to, readTo);
    return all.count(from, end) - all.leastCount(from, end);
  }

  private KafkaWaiting waitingOrRefused() {
    return waiting.with(new TreeSet<>(refusals().map(Refusal::offset).toList()));
  }

  private long firstUnsaved() {
    long offset = owedForLateShards().values().stream().reduce(readTo, Math::min);
    for (Debt debt : debts.values()) {
      offset = Math.min(offset, debt.offset());
    }
    return offset;
  }

  /// Moves [#next] to where reading goes on. A consumer may tell of a cut only after it has been
  /// sent back to a debt, so a cut never moves anything forward.
  void pass(KafkaGaps.Gap gap) {
    long offset = gap.offset();
    if (offset > wanted() && !gap.isCut()) {
      if (offset > readTo) {
        readTo = offset;
        readEpoch = Optional.empty();
      }
      debts.replaceAll(
          (_, debt) ->
              debt.refusal() == null && debt.offset() < offset ? new Debt(offset, null) : debt);
      waiting = waiting.without(0, offset);
    } else {
      cutAt(Math.min(offset, readTo));
    }
    lookedFrom = Long.MAX_VALUE;
    foundWaiting.clear();
    next = wanted();
  }

  /// The records from this offset on are not those that were read, and are all new.
  void cutAt(long offset) {
    readTo = offset;
    readEpoch = Optional.empty();
    debts.replaceAll((_, debt) -> debt.offset() > offset ? new Debt(offset, debt.refusal()) : debt);
    waiting = waiting.without(offset, Long.MAX_VALUE);
  }

  /// Empty if it is committed already.
  Optional<OffsetAndMetadata> toCommit() {
    return Optional.of(new OffsetAndMetadata(firstUnsaved(), readEpoch, note()))
        .filter(wanted -> !wanted.equals(committed));
  }

  /// `offset` is the last that [#toCommit] gave.
  void onCommitted(OffsetAndMetadata offset) {
    committed = offset;
    committedLedger = ledger;
  }

  /// What the next reader needs besides the committed offset.
  Optional<Ledger> ledger() {
    return Optional.ofNullable(committedLedger);
  }

  /// A reader that cannot find the ledger repeats more, the less the note has room for.
  private String note() {
    Map<Sender, Long> byDevice = new HashMap<>();
    Map<Sender, Long> byOperator = new HashMap<>();
    debts.forEach(
        (sender, debt) -> {
          byDevice.put(sender, debt.offset());
          byOperator.merge(sender.everyDevice(), debt.offset(), Math::min);
        });
    Map<SlotRange, Long> late = owedForLateShards();
    late.forEach(
        (slots, offset) -> {
          byDevice.merge(Sender.in(slots), offset, Math::min);
          byOperator.merge(Sender.in(slots), offset, Math::min);
        });
    List<Span> spans =
        byDevice.isEmpty()
            ? null
            : withDoubts(waitingOrRefused(), late).coarsened(MOST_SPANS_IN_NOTE).spans();
    Optional<String> whole = noteOf(byDevice, null, spans);
    if (whole.isPresent()) {
      ledger = null;
      return whole.get();
    }
    List<Owed> owed = owed(byDevice);
    if (ledger == null || !ledger.owed().equals(owed)) {
      ledger = new Ledger(UUID.randomUUID(), owed);
    }
    UUID id = ledger.id();
    return noteOf(byOperator, id, spans).or(() -> noteOf(Map.of(), id, spans)).orElseThrow();
  }

  private Optional<String> noteOf(
      Map<Sender, Long> offsets, @Nullable UUID ledgerId, @Nullable List<Span> spans) {
    return Optional.of(offsets)
        .filter(_ -> offsets.size() < MAX_NOTE_BYTES)
        .map(
            _ ->
                Json.write(
                    new Note(
                        topicId,
                        reading,
                        readTo,
                        readEpoch.orElse(null),
                        owed(offsets),
                        ledgerId,
                        spans)))
        .filter(json -> json.length <= MAX_NOTE_BYTES)
        .map(json -> new String(json, UTF_8));
  }

  private static List<Owed> owed(Map<Sender, Long> offsets) {
    return offsets.entrySet().stream()
        .map(
            each ->
                new Owed(
                    each.getKey().operator(),
                    each.getKey().device(),
                    each.getKey().slots(),
                    each.getValue()))
        .toList();
  }
}
