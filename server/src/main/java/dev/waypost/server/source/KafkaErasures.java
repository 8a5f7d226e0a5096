package dev.waypost.server.source;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Knows an erased row that has no time by its record's timestamp. A shard cannot, since it dates
/// such a row anew whenever it is sent. For one thread.
final class KafkaErasures {
  /// A timestamp before this one, of 2001, is absent or in the wrong unit.
  private static final long EARLIEST_MILLIS = 1_000_000_000_000L;

  private record Named(String operator, @Nullable String device) {}

  private final Supplier<ControlView> views;
  private final @Nullable String operator;
  private final Map<Named, List<Erasure>> orders = new HashMap<>();
  private ControlView followed = ControlView.EMPTY;

  /// The timestamps of the rows with no time that may yet be tried from memory, by [#markOf].
  private Long2LongMap inHand = new Long2LongOpenHashMap();

  private int lastKept;

  /// @param operator the source's, or null if it carries any
  KafkaErasures(Supplier<ControlView> views, @Nullable String operator) {
    this.views = views;
    this.operator = operator;
  }

  /// For a row that has just been read. Its timestamp is remembered until [#keepOnly].
  boolean covers(PositionCursor row, long producedMillis) {
    if (!isUndated(row) || producedMillis < EARLIEST_MILLIS) {
      return false;
    }
    inHand.put(markOf(row), producedMillis);
    return isErased(row, producedMillis);
  }

  /// Leaves out the rows that have been erased since they were read.
  PositionWriter sift(PositionWriter rows) {
    if (inHand.isEmpty()) {
      return rows;
    }
    var left = new PositionWriter(rows.size());
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      if (!isInHand(row) || !isErased(row, inHand.get(markOf(row)))) {
        left.add(row);
      }
    }
    return left;
  }

  /// No other row that has been read will be tried again. Those may be many, so it does nothing
  /// until it remembers twice as many as it last kept.
  void keepOnly(Stream<PositionWriter> unsaved) {
    if (inHand.size() <= 2 * lastKept) {
      return;
    }
    Long2LongMap kept = new Long2LongOpenHashMap();
    for (PositionWriter rows : unsaved.toList()) {
      for (PositionCursor row = rows.cursor(); row.next(); ) {
        if (isInHand(row)) {
          kept.put(markOf(row), inHand.get(markOf(row)));
        }
      }
    }
    inHand = kept;
    lastKept = kept.size();
  }

  private boolean isInHand(PositionCursor row) {
    return isUndated(row) && inHand.containsKey(markOf(row));
  }

  private static boolean isUndated(PositionCursor row) {
    return row.timeMillis() == Position.ABSENT && row.receivedAtMillis() == Position.ABSENT;
  }

  private static long markOf(PositionCursor row) {
    return HashCommon.murmurHash3(row.keyHash() + row.seq())
        ^ ((long) row.latE7() << Integer.SIZE)
        ^ row.lonE7();
  }

  private boolean isErased(PositionCursor row, long producedMillis) {
    follow(views.get());
    return !orders.isEmpty()
        && (covers(new Named(row.operator(), row.device()), producedMillis)
            || covers(new Named(row.operator(), null), producedMillis));
  }

  private boolean covers(Named named, long millis) {
    return orders.getOrDefault(named, List.of()).stream()
        .anyMatch(order -> order.fromMillis() <= millis && millis < order.endMillis());
  }

  private void follow(ControlView view) {
    if (view.version() == followed.version()) {
      return;
    }
    for (String id : view.keysThatDifferFrom(followed, ErasureOrders.ALL)) {
      view.get(ErasureOrders.ALL, id)
          .filter(order -> operator == null || operator.equals(order.operator()))
          .filter(_ -> followed.get(ErasureOrders.ALL, id).isEmpty())
          .ifPresent(
              order ->
                  orders
                      .computeIfAbsent(
                          new Named(order.operator(), order.device()), _ -> new ArrayList<>(1))
                      .add(order));
    }
    followed = view;
  }
}
