package dev.waypost.server.api;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.model.Ids;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.Selection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/// Refuses a name that has never been used with a 404, so that a misspelt one gets no empty answer.
/// What this node knows is enough to accept a name. Only the whole cluster can deny one, so calls
/// may block, or fail while part of it is down.
public final class KnownNames {
  private final CatalogAccess edits;
  private final ClusterQueries queries;
  private final BiPredicate<ControlView, String> hasRows;
  private final Set<String> operators = ConcurrentHashMap.newKeySet();

  /// @param hasRows whether the control tables hold anything of an operator's
  public KnownNames(
      CatalogAccess edits, ClusterQueries queries, BiPredicate<ControlView, String> hasRows) {
    this.edits = edits;
    this.queries = queries;
    this.hasRows = hasRows;
  }

  /// `default` is there from the start.
  public void requireOperator(String name) {
    if (!name.equals(Ids.DEFAULT_OPERATOR)) {
      requireUsed(name);
    }
  }

  /// An operator that has been erased has been used too.
  public void requireUsed(String operator) {
    if (operators.contains(operator)) {
      return;
    }
    if (!isUsed(operator)) {
      throw Problem.notFound("there is no operator '%s'".formatted(operator));
    }
    operators.add(operator);
  }

  private boolean isUsed(String name) {
    return edits.catalog().store().saved().operator(name).isPresent()
        || hasRows.test(edits.control().view(), name)
        || queries.operators().contains(name)
        || edits.saved().operator(name).isPresent()
        || hasRows.test(edits.control().refresh(), name)
        || hasPositions(Selection.of(name));
  }

  /// A deleted zone counts, for as long as the catalog keeps any of its revisions.
  void requireZone(String operator, String id) {
    if (edits.revisions(operator, id, edits.catalog().checkedHere()).isEmpty()
        && edits.revisions(operator, id, edits.catalog().checked()).isEmpty()) {
      throw CatalogAccess.noSuchZone(operator, id);
    }
  }

  /// One that was retired, erased or only imported counts.
  void requireDevice(String operator, String id) {
    if (queries.device(operator, id).isEmpty()
        && !hasPositions(Selection.of(operator).withDevice(id))
        && edits.control().view().ofOperator(ErasureOrders.ALL, operator).stream()
            .noneMatch(order -> id.equals(order.device()))) {
      throw DevicesApi.unknown(operator, id);
    }
  }

  /// Imported history leaves no other trace.
  private boolean hasPositions(Selection selection) {
    return queries.positions(selection, null, 1).items().length > 0;
  }
}
