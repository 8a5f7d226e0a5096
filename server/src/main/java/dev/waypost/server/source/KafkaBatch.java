package dev.waypost.server.source;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.StreamPeriods;
import dev.waypost.server.source.KafkaPlace.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/// Rows that are saved together, and the records that they came from. For one thread.
final class KafkaBatch {
  private static final int MAX_BYTES = KafkaShare.HERE.batchBytes();
  private static final Duration MAX_AGE = Duration.ofMillis(250);

  /// Where a row came from.
  private record Part(KafkaPlace place, long offset) {}

  /// Its rows of one shard.
  ///
  /// @param offsets for each place, that of the first record with one of them
  record Slice(PositionWriter rows, Map<KafkaPlace, Long> offsets, long sinceNanos) {
    long heapBytes() {
      return rows.array().length + 64L * (offsets.size() + 2);
    }
  }

  private final PositionWriter rows = new PositionWriter();
  private final List<Part> parts = new ArrayList<>();
  private long begunNanos;
  private long dueNanos = System.nanoTime();
  private boolean begun;
  private long writtenMillis = Long.MAX_VALUE;

  /// Some records have been looked at, which need not give any row.
  void begin() {
    begunNanos = begun ? begunNanos : System.nanoTime();
    begun = true;
  }

  boolean isBegun() {
    return begun;
  }

  /// The rows that follow have lain in the topic since then.
  void onRecord(long timestampMillis) {
    writtenMillis = timestampMillis < 0 ? writtenMillis : Math.min(writtenMillis, timestampMillis);
  }

  /// Rows that aged in the topic while we stalled are still live.
  boolean isBacklog(long nowMillis) {
    long sinceMillis =
        Math.clamp(writtenMillis, nowMillis - FlowKey.LONGEST_GATHERING.toMillis(), nowMillis);
    return FlowKey.wereOld(rows.array(), 0, rows.size(), sinceMillis);
  }

  void add(PositionCursor row, KafkaPlace place, long offset) {
    begunNanos = begun || !parts.isEmpty() ? begunNanos : System.nanoTime();
    parts.add(new Part(place, offset));
    rows.add(row);
  }

  boolean isFull() {
    return rows.size() >= MAX_BYTES;
  }

  /// How much longer it gathers, unless it is full. The first after a lull does not.
  Duration untilDue() {
    long leftNanos = dueNanos - System.nanoTime();
    // A poll counts whole milliseconds, and one that ended early would end in the same period.
    return leftNanos > 0 ? Duration.ofNanos(leftNanos).plusMillis(2) : Duration.ZERO;
  }

  void onSaving() {
    dueNanos = StreamPeriods.endAfter(System.nanoTime());
  }

  boolean isOld() {
    return begun && System.nanoTime() - begunNanos > MAX_AGE.toNanos();
  }

  PositionWriter rows() {
    return rows;
  }

  /// Copies the rows of the shards that `shardAt` gives for their slots.
  Map<SlotRange, Slice> slices(IntFunction<Optional<SlotRange>> shardAt) {
    Map<SlotRange, Slice> slices = new HashMap<>();
    PositionCursor row = rows.cursor();
    for (int i = 0; row.next(); i++) {
      Optional<SlotRange> slots = shardAt.apply(row.slot());
      if (slots.isPresent()) {
        Slice slice =
            slices.computeIfAbsent(
                slots.get(), _ -> new Slice(new PositionWriter(256), new HashMap<>(), begunNanos));
        slice.rows().add(row);
        slice.offsets().merge(parts.get(i).place(), parts.get(i).offset(), Math::min);
      }
    }
    return slices;
  }

  /// Copies the other rows.
  PositionWriter rowsOutside(IntFunction<Optional<SlotRange>> shardAt) {
    var rest = new PositionWriter(rows.size());
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      if (shardAt.apply(row.slot()).isEmpty()) {
        rest.add(row);
      }
    }
    return rest;
  }

  /// Notes the refused rows in their places, each of which may have `most` debts.
  ///
  /// @param stranded gives for a slot the shard that no node can save to, if there is one
  void owe(Map<Sender, String> refused, IntFunction<Optional<SlotRange>> stranded, int most) {
    PositionCursor row = rows.cursor();
    for (int i = 0; !refused.isEmpty() && row.next(); i++) {
      String reason = refused.get(Sender.of(row));
      if (reason != null) {
        Part part = parts.get(i);
        stranded
            .apply(row.slot())
            .ifPresentOrElse(
                slots -> part.place().owe(Sender.in(slots), row, part.offset(), reason),
                () -> part.place().owe(row, part.offset(), reason, most));
      }
    }
  }

  void clear() {
    rows.clear();
    parts.clear();
    begun = false;
    writtenMillis = Long.MAX_VALUE;
  }
}
