package dev.waypost.server.source;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.source.KafkaBatch.Slice;
import dev.waypost.server.source.KafkaSaver.Attempt;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Saves the rows of late shards from memory, each shard's in order, while a source goes on with
/// the others. Their places count them as owed meanwhile. So whatever goes wrong, it can forget
/// them, and they are read again from the topic and saved in the usual way. For one thread.
final class KafkaSidings {
  private static final Duration RETRY_GAP = Duration.ofMillis(250);

  /// A shard that fails for longer has its rows left in the topic.
  private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(45);

  /// After rows were forgotten, none is set aside for this long, so that they do get saved.
  private static final Duration REST = Duration.ofSeconds(10);

  /// What they take of the node's [AsideRoom].
  interface Room {
    boolean tryTake(long bytes);

    void giveBack(long bytes);
  }

  private static final class Siding {
    final Deque<Slice> slices = new ArrayDeque<>();

    /// They hold the rows of so many of the first slices, and no two have a device in common.
    List<Attempt> attempts = List.of();

    int attempted;
    long attemptedNanos;
    long savedNanos;

    /// Whether other nodes fail too. Null unless the shard has failed since it last saved.
    @Nullable CompletableFuture<Boolean> stranded;
  }

  private final KafkaSaver saver;
  private final Room room;
  private final int mostBytes;
  private final LongSupplier clock;
  private final Map<SlotRange, Siding> sidings = new HashMap<>();
  private long restUntilNanos;

  /// @param mostBytes of rows that are submitted together
  KafkaSidings(KafkaSaver saver, Room room, int mostBytes, LongSupplier clock) {
    this.saver = saver;
    this.room = room;
    this.mostBytes = mostBytes;
    this.clock = clock;
    restUntilNanos = clock.getAsLong();
  }

  boolean isEmpty() {
    return sidings.isEmpty();
  }

  /// The late shard that has this slot.
  Optional<SlotRange> at(int slot) {
    for (SlotRange slots : sidings.keySet()) {
      if (slots.contains(slot)) {
        return Optional.of(slots);
      }
    }
    return Optional.empty();
  }

  /// Takes over the unfinished attempts of some shards, and returns whether it has. It does not if
  /// over half of the slots would then be late, since the fault may be this node's.
  ///
  /// @param slices where the rows of each of those shards came from
  boolean takeOver(Map<SlotRange, List<Attempt>> late, Map<SlotRange, Slice> slices) {
    long nowNanos = clock.getAsLong();
    List<SlotRange> all = Stream.concat(late.keySet().stream(), sidings.keySet().stream()).toList();
    if (nowNanos - restUntilNanos < 0
        || 2 * all.stream().mapToInt(SlotRange::size).sum() > SlotRange.SLOTS
        || late.keySet().stream().anyMatch(one -> all.stream().filter(one::overlaps).count() > 1)
        || !room.tryTake(bytesOf(slices))) {
      return false;
    }
    slices.forEach(
        (slots, slice) -> {
          var siding = new Siding();
          siding.slices.add(slice);
          siding.attempts = late.getOrDefault(slots, List.of());
          siding.attempted = 1;
          siding.attemptedNanos = nowNanos;
          siding.savedNanos = nowNanos;
          sidings.put(slots, siding);
        });
    return true;
  }

  /// Puts rows behind those of their shards. Returns false, and takes none, if there is no room.
  boolean add(Map<SlotRange, Slice> slices) {
    if (!slices.isEmpty() && !room.tryTake(bytesOf(slices))) {
      if (sidings.values().stream().anyMatch(siding -> siding.stranded != null)) {
        forget();
      }
      return false;
    }
    sidings.forEach(
        (slots, siding) -> Optional.ofNullable(slices.get(slots)).ifPresent(siding.slices::add));
    return true;
  }

  private static long bytesOf(Map<SlotRange, Slice> slices) {
    return slices.values().stream().mapToLong(Slice::heapBytes).sum();
  }

  /// Notes what has been saved, and submits what is next. Does not wait.
  void advance() {
    if (!sidings.values().stream().allMatch(this::advance)) {
      forget();
    }
    sidings.values().removeIf(siding -> siding.slices.isEmpty());
  }

  /// Returns whether its rows can go on being saved from here.
  private boolean advance(Siding siding) {
    long nowNanos = clock.getAsLong();
    List<Attempt> left = new ArrayList<>();
    for (Attempt attempt : siding.attempts) {
      CompletableFuture<Void> answer = attempt.answer();
      if (answer.isCompletedExceptionally()
          && nowNanos - siding.attemptedNanos >= RETRY_GAP.toNanos()) {
        if (!mayRetry(siding, attempt.rows(), Problem.of(answer.exceptionNow()), nowNanos)) {
          return false;
        }
        left.add(saver.attempt(attempt.rows()));
      } else if (answer.state() == CompletableFuture.State.SUCCESS) {
        saver.onSaved(attempt.rows());
      } else {
        left.add(attempt);
      }
    }
    siding.attemptedNanos = siding.attempts.containsAll(left) ? siding.attemptedNanos : nowNanos;
    siding.attempts = left;
    if (left.isEmpty()) {
      submitNext(siding, nowNanos);
    }
    return true;
  }

  private boolean mayRetry(Siding siding, PositionWriter rows, Problem problem, long nowNanos) {
    if (problem.status() == Problem.OVERLOADED || !problem.isTransient()) {
      return problem.isTransient() && !problem.refusesSomeRows();
    }
    CompletableFuture<Boolean> trial = siding.stranded;
    if (trial == null) {
      siding.stranded = saver.strandings().tryElsewhere(KafkaSaver.firstOf(rows));
      return true;
    }
    return trial.getNow(true) && nowNanos - siding.savedNanos < LONGEST_OUTAGE.toNanos();
  }

  private void submitNext(Siding siding, long nowNanos) {
    for (; siding.attempted > 0; siding.attempted--) {
      room.giveBack(siding.slices.remove().heapBytes());
    }
    siding.stranded = null;
    siding.savedNanos = nowNanos;
    var rows = new PositionWriter();
    for (Slice slice : siding.slices) {
      if (rows.size() >= mostBytes) {
        break;
      }
      for (PositionCursor row = slice.rows().cursor(); row.next(); ) {
        rows.add(row);
      }
      siding.attempted++;
    }
    if (siding.attempted > 0) {
      siding.attempts = List.of(saver.attempt(rows));
      siding.attemptedNanos = nowNanos;
    }
  }

  /// For each late shard that has rows of this place, the offset of its first that may be unsaved.
  Map<SlotRange, Long> owedBy(KafkaPlace place) {
    Map<SlotRange, Long> owed = new HashMap<>();
    sidings.forEach(
        (slots, siding) ->
            siding.slices.stream()
                .filter(slice -> slice.offsets().containsKey(place))
                .mapToLong(slice -> slice.offsets().getOrDefault(place, Long.MAX_VALUE))
                .min()
                .ifPresent(offset -> owed.put(slots, offset)));
    return owed;
  }

  /// When the oldest of the rows was set aside.
  OptionalLong sinceNanos() {
    return sidings.values().stream()
        .mapToLong(siding -> siding.slices.getFirst().sinceNanos())
        .min();
  }

  Stream<PositionWriter> rows() {
    return sidings.values().stream().flatMap(siding -> siding.slices.stream()).map(Slice::rows);
  }

  /// Leaves all the rows to be read again from the topic.
  void forget() {
    sidings.forEach(
        (slots, siding) -> {
          for (Slice slice : siding.slices) {
            slice.offsets().forEach((place, offset) -> place.oweAgain(slots, offset));
            room.giveBack(slice.heapBytes());
          }
          if (siding.stranded != null && siding.stranded.getNow(false)) {
            PositionWriter first = KafkaSaver.firstOf(siding.slices.getFirst().rows());
            var _ = saver.strandings().suspect(slots.from(), first);
          }
        });
    if (!sidings.isEmpty()) {
      restUntilNanos = clock.getAsLong() + REST.toNanos();
    }
    sidings.clear();
  }
}
