package dev.waypost.server.mqtt;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.AsideRoom;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Saves one connection's rows shard by shard. Each shard has one save on its way, so its rows keep
/// their order through any failure, and hold up no other's. Runs on the socket's event loop.
final class MqttShardQueues {
  private static final int MOST_BYTES_AT_ONCE = 256 << 10;

  /// One shard's rows of a part.
  static final class Piece {
    private final Queue queue;
    private final long sinceNanos;
    private final PositionWriter rows = new PositionWriter(128);
    private final BitSet awaited = new BitSet();

    /// Those of the rows in their part.
    private final IntList numbers = new IntArrayList(1);

    private final Consumer<BitSet> onSaved;
    private boolean saved;

    private Piece(Queue queue, long sinceNanos, Consumer<BitSet> onSaved) {
      this.queue = queue;
      this.sinceNanos = sinceNanos;
      this.onSaved = onSaved;
    }

    boolean isSaved() {
      return saved;
    }

    long heapBytes() {
      return rows.array().length + 6L * rows.rows() + 256;
    }
  }

  private record Queue(SlotRange slots, MqttSaver saver, Deque<Piece> pieces) {}

  private final IntFunction<SlotRange> shardAt;
  private final Supplier<MqttSaver> savers;
  private final BiConsumer<MqttSaver.Saving, Consumer<BitSet>> save;
  private final LongSupplier clock;
  private final Map<SlotRange, Queue> queues = new HashMap<>(2);

  /// @param save tries until the rows are saved, and then gives the numbers of those left out
  MqttShardQueues(
      IntFunction<SlotRange> shardAt,
      Supplier<MqttSaver> savers,
      BiConsumer<MqttSaver.Saving, Consumer<BitSet>> save,
      LongSupplier clock) {
    this.shardAt = shardAt;
    this.savers = savers;
    this.save = save;
    this.clock = clock;
  }

  /// @param onSaved is run for each piece, with the numbers of the part's rows that it left out
  List<Piece> add(MqttBatch.Part part, Consumer<BitSet> onSaved) {
    long nowNanos = clock.getAsLong();
    List<Queue> busy = queues.values().stream().filter(each -> !each.pieces().isEmpty()).toList();
    Map<SlotRange, Piece> pieces = new LinkedHashMap<>();
    PositionCursor row = part.rows().cursor();
    for (int i = 0; row.next(); i++) {
      Queue queue = queueOf(row.slot(), busy);
      Piece piece = pieces.computeIfAbsent(queue.slots(), _ -> new Piece(queue, nowNanos, onSaved));
      piece.awaited.set(piece.rows.rows(), part.awaited().get(i));
      piece.rows.add(row);
      piece.numbers.add(i);
    }
    for (Piece piece : pieces.values()) {
      piece.queue.pieces().add(piece);
      if (piece.queue.pieces().size() == 1) {
        saveNext(piece.queue);
      }
    }
    return List.copyOf(pieces.values());
  }

  /// A shard that has split keeps its queue until that is empty.
  private Queue queueOf(int slot, List<Queue> busy) {
    for (Queue queue : busy) {
      if (queue.slots().contains(slot)) {
        return queue;
      }
    }
    return queues.computeIfAbsent(
        shardAt.apply(slot), slots -> new Queue(slots, savers.get(), new ArrayDeque<>(1)));
  }

  private void saveNext(Queue queue) {
    List<Piece> taken = new ArrayList<>();
    var rows = new PositionWriter(queue.pieces().getFirst().rows.size());
    var awaited = new BitSet();
    for (Piece piece : queue.pieces()) {
      if (rows.size() >= MOST_BYTES_AT_ONCE) {
        break;
      }
      taken.add(piece);
      PositionCursor row = piece.rows.cursor();
      for (int i = 0; row.next(); i++) {
        awaited.set(rows.rows(), piece.awaited.get(i));
        rows.add(row);
      }
    }
    save.accept(queue.saver().begin(rows, awaited), leftOut -> onSaved(queue, taken, leftOut));
  }

  private void onSaved(Queue queue, List<Piece> taken, BitSet leftOut) {
    taken.forEach(_ -> queue.pieces().remove());
    if (!queue.pieces().isEmpty()) {
      saveNext(queue);
    }
    int first = 0;
    for (Piece piece : taken) {
      var inPart = new BitSet(0);
      leftOut.get(first, first + piece.rows.rows()).stream()
          .map(piece.numbers::getInt)
          .forEach(inPart::set);
      first += piece.rows.rows();
      piece.saved = true;
      piece.onSaved.accept(inPart);
    }
  }

  /// Whether those of some pieces that are unsaved wait only for late shards. With over half of the
  /// slots late, it is the cluster that is, and the sender has to wait.
  boolean onlyLateShardsHold(List<Piece> pieces) {
    long nowNanos = clock.getAsLong();
    int lateSlots =
        queues.values().stream()
            .filter(queue -> isLate(queue, nowNanos))
            .mapToInt(queue -> queue.slots().size())
            .sum();
    return 2 * lateSlots <= SlotRange.SLOTS
        && pieces.stream().allMatch(piece -> piece.saved || isLate(piece.queue, nowNanos));
  }

  private static boolean isLate(Queue queue, long nowNanos) {
    Piece oldest = queue.pieces().peek();
    return oldest != null && nowNanos - oldest.sinceNanos >= AsideRoom.PATIENCE.toNanos();
  }
}
