package dev.waypost.cluster.control;

import dev.waypost.model.Erasure;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/// The control tables of erasure. An order is kept for good, so that a restore can repeat it.
public final class ErasureOrders {
  public static final Table<Erasure> ALL = new Table<>("erasures", Erasure.class);

  /// Those that are not done.
  public static final Table<Stage> OPEN = new Table<>("open-erasures", Stage.class);

  /// The id of the key that gave each order, if the cluster then had one node. Only such a cluster
  /// can give way to another, in which that key may have been revoked.
  public static final Table<String> KEY_IDS = new Table<>("erasure-keys", String.class);

  /// A restored cluster serves no client while any erasure is at one of the first two.
  public enum Stage {
    /// It was ordered after the backup that this cluster began from.
    AFTER_BACKUP,
    /// The backup lists it, but may have copied a shard before that had heard of it.
    IN_BACKUP,
    ERASING
  }

  private ErasureOrders() {}

  /// Whether a restored cluster has yet to bring it into force.
  public static boolean isRestored(ControlView view, Erasure order) {
    return view.get(OPEN, order.id()).filter(stage -> stage != Stage.ERASING).isPresent();
  }

  /// Whether a restored cluster has yet to bring it into force, and its backup did not know of it.
  public static boolean isAfterBackup(ControlView view, Erasure order) {
    return view.get(OPEN, order.id()).equals(Optional.of(Stage.AFTER_BACKUP));
  }

  /// Has a change fail if an order has been saved, or has come into force, since a view.
  public static Change ifUnchanged(ControlView seen, Erasure order, Change change) {
    return change.ifUnchanged(seen, ALL, order.id()).ifUnchanged(seen, OPEN, order.id());
  }

  /// The operators that some of these orders erase as a whole.
  public static Set<String> operatorsErasedBy(List<Erasure> orders) {
    return orders.stream()
        .filter(order -> order.device() == null)
        .map(Erasure::operator)
        .collect(Collectors.toSet());
  }

  /// The oldest first.
  public static List<Erasure> open(ControlView view) {
    return view.list(OPEN).keySet().stream()
        .flatMap(id -> view.get(ALL, id).stream())
        .sorted(Comparator.comparingLong(Erasure::orderedMillis))
        .toList();
  }
}
