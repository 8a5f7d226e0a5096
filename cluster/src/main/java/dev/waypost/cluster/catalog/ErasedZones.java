package dev.waypost.cluster.catalog;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.Table;
import dev.waypost.geo.zone.ZoneRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The revisions of an erased operator. They stay in the catalog until [ZoneErasure] has had it
/// compacted, but nobody is shown them, since the name may be another's by now.
///
/// @param throughVersion the catalog's version once its zones had been deleted
/// @param order the erasure's id, which is saved afterwards. Release 0.4.0 left it out
public record ErasedZones(long throughVersion, @Nullable String order) {
  /// By operator.
  public static final Table<ErasedZones> TABLE = new Table<>("erased-zones", ErasedZones.class);

  public static ErasedZones of(ControlView view, String operator) {
    return view.get(TABLE, operator).orElse(new ErasedZones(-1, null));
  }

  /// The last version that an erasure covers. It is 0 while a restore repeats its erasures, as
  /// those go by the versions that it lacks.
  static long lastCovered(ControlView view) {
    return ErasureOrders.open(view).stream()
            .anyMatch(order -> ErasureOrders.isRestored(view, order))
        ? 0
        : view.list(TABLE).values().stream()
            .mapToLong(ErasedZones::throughVersion)
            .reduce(0, Math::max);
  }

  /// What is left of a zone's history without them.
  public List<ZoneRevision> restOf(List<ZoneRevision> history) {
    if (throughVersion < 0) {
      return history;
    }
    long erased = history.stream().takeWhile(each -> each.version() <= throughVersion).count();
    return history.subList((int) erased, history.size());
  }
}
