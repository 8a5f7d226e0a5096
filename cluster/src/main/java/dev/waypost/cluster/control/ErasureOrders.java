package dev.waypost.cluster.control;

import dev.waypost.model.Erasure;
import java.util.Comparator;
import java.util.List;

/// The control tables of erasure. An order is kept for good, so that a restore can repeat it.
public final class ErasureOrders {
  public static final Table<Erasure> ALL = new Table<>("erasures", Erasure.class);

  /// Those that are not done.
  public static final Table<Stage> OPEN = new Table<>("open-erasures", Stage.class);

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

  /// The oldest first.
  public static List<Erasure> open(ControlView view) {
    return view.list(OPEN).keySet().stream()
        .flatMap(id -> view.get(ALL, id).stream())
        .sorted(Comparator.comparingLong(Erasure::orderedMillis))
        .toList();
  }
}
