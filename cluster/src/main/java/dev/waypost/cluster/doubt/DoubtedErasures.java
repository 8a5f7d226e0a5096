package dev.waypost.cluster.doubt;

import static java.util.stream.Collectors.joining;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.Table;
import dev.waypost.model.Erasure;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Erasures that a node acknowledged while it was apart, and that its cluster cannot tell from
/// mistakes. To repeat one might destroy history, and to drop it might show what was erased. So
/// nothing of its operator is read until it is ordered again or dismissed.
public record DoubtedErasures(Control control) implements Doubts.Source {
  public static final Table<Erasure> TABLE = new Table<>("doubted-erasures", Erasure.class);

  /// Throws a [HeldBackException] if any concerns this operator, or any operator for null.
  public void requireReadable(@Nullable String operator) {
    if (!control.view().ofOperator(TABLE, operator).isEmpty()) {
      throw new HeldBackException("an erasure is in doubt, so this cannot be read", Doubt.ERASURES);
    }
  }

  /// Drops those that a later order covers, once that is done.
  public void dropRepeated() {
    ControlView view = control.view();
    drop(view.list(TABLE).values().stream().filter(each -> isRepeated(each, view)).toList());
  }

  private static boolean isRepeated(Erasure doubted, ControlView view) {
    long since = view.versionOf(TABLE.name(), doubted.id());
    return view.ofOperator(ErasureOrders.ALL, doubted.operator()).stream()
        .filter(order -> view.versionOf(ErasureOrders.ALL.name(), order.id()) > since)
        .filter(order -> view.get(ErasureOrders.OPEN, order.id()).isEmpty())
        .anyMatch(
            order ->
                (order.device() == null || order.device().equals(doubted.device()))
                    && order.fromMillis() <= doubted.fromMillis()
                    && order.toMillis() >= doubted.endMillis());
  }

  @Override
  public Optional<String> reason() {
    Collection<Erasure> all = control.view().list(TABLE).values();
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "While it was apart from this cluster, a node erased "
                + all.stream().map(DoubtedErasures::describe).collect(joining("; "))
                + ". Nothing of those operators can be read meanwhile. Order again each erasure"
                + " that should stand, or confirm that it should not.");
  }

  private static String describe(Erasure order) {
    String operator = "operator '" + order.operator() + "'";
    String from =
        order.fromMillis() == Long.MIN_VALUE
            ? ""
            : " from " + Instant.ofEpochMilli(order.fromMillis());
    return order.device() == null
        ? operator
        : "device '%s' of %s%s up to %s"
            .formatted(order.device(), operator, from, Instant.ofEpochMilli(order.endMillis()));
  }

  @Override
  public void confirm() {
    drop(List.copyOf(control.view().list(TABLE).values()));
  }

  private void drop(List<Erasure> orders) {
    if (!orders.isEmpty()) {
      var change = new Change();
      orders.forEach(order -> change.delete(TABLE, order.id()));
      control.commit(change);
    }
  }
}
