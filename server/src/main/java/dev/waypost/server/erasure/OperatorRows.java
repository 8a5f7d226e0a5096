package dev.waypost.server.erasure;

import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.model.Erasure;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.SeenOperators;
import dev.waypost.server.sink.Sinks;
import dev.waypost.server.source.SourcesApi;

/// The control tables' part in removing an operator. Once the order has been saved, the name may be
/// another's, so a slow copy of the request changes nothing from then on.
public record OperatorRows(Control control, Erasure order) {
  /// Another copy of the request has finished.
  public static final class OvertakenException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /// Revokes its keys, and removes its recomputations, sinks, groups, sources and limits. It looks
  /// again until there are none, since a key can add more until it is revoked, and one change may
  /// not hold all groups.
  public void removeAll() {
    for (ControlView view = control.refresh();
        !removalIn(view, order.operator()).isEmpty();
        view = control.view()) {
      commit(view, removalIn(view, order.operator()));
    }
  }

  void hideZonesThrough(long version) {
    for (boolean done = false; !done; ) {
      done =
          commit(
              control.view(),
              new Change()
                  .put(ErasedZones.TABLE, order.operator(), new ErasedZones(version, order.id())));
    }
  }

  /// A restored cluster has the order already, and repeats the removal before it serves anybody.
  void requireDue(ControlView view) {
    if (view.get(ErasureOrders.ALL, order.id()).isPresent()
        && !ErasureOrders.isRestored(view, order)) {
      throw new OvertakenException();
    }
  }

  private boolean commit(ControlView seen, Change change) {
    requireDue(seen);
    return control.commit(ErasureOrders.ifUnchanged(seen, order, change));
  }

  /// Whether the tables hold anything of an operator's, be it only a revoked key or an erasure.
  public static boolean hasAny(ControlView view, String operator) {
    return !view.ofOperator(Keys.TABLE, operator).isEmpty()
        || !view.ofOperator(ErasureOrders.ALL, operator).isEmpty()
        || SeenOperators.has(view, operator)
        || !removalIn(view, operator).isEmpty();
  }

  private static Change removalIn(ControlView view, String operator) {
    var removal = new Change();
    view.ofOperator(Keys.TABLE, operator).stream()
        .filter(key -> !key.revoked())
        .forEach(key -> removal.put(Keys.TABLE, key.id(), key.asRevoked()));
    Recomputations.removeAllOf(operator, view, removal);
    Sinks.removeAllOf(operator, view, removal);
    new DeviceGroups(view, operator).eraseSome(null, removal);
    SourcesApi.removeAllOf(operator, view, removal);
    if (view.get(OperatorLimits.TABLE, operator).isPresent()) {
      removal.delete(OperatorLimits.TABLE, operator);
    }
    return removal;
  }
}
