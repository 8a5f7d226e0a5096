package dev.waypost.server.source;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Knows an erased row that has no time by its record's timestamp. A shard cannot, since it dates
/// such a row anew whenever the record is read. For one thread.
final class KafkaErasures {
  /// A timestamp before this one, of 2001, is absent or in the wrong unit.
  private static final long EARLIEST_MILLIS = 1_000_000_000_000L;

  private record Named(String operator, @Nullable String device) {}

  private final Supplier<ControlView> views;
  private final @Nullable String operator;
  private final Map<Named, List<Erasure>> orders = new HashMap<>();
  private ControlView followed = ControlView.EMPTY;

  /// @param operator the source's, or null if it carries any
  KafkaErasures(Supplier<ControlView> views, @Nullable String operator) {
    this.views = views;
    this.operator = operator;
  }

  boolean covers(PositionCursor row, long producedMillis) {
    if (row.timeMillis() != Position.ABSENT
        || row.receivedAtMillis() != Position.ABSENT
        || producedMillis < EARLIEST_MILLIS) {
      return false;
    }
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
