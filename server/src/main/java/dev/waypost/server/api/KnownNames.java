package dev.waypost.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.zone.KeptProperties;
import dev.waypost.model.Ids;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.Selection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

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

  void requireDevice(String operator, String id) {
    if (!hasDevice(operator, id)) {
      throw DevicesApi.unknown(operator, id);
    }
  }

  void requireDevice(List<String> operators, String id) {
    if (operators.size() == 1) {
      requireDevice(operators.getFirst(), id);
    } else if (operators.stream().noneMatch(operator -> hasDevice(operator, id))) {
      throw Problem.notFound("no operator has a device '%s'".formatted(id));
    }
  }

  /// One that was retired, erased or only imported counts.
  private boolean hasDevice(String operator, String id) {
    return queries.device(operator, id).isPresent()
        || hasPositions(Selection.of(operator).withDevice(id))
        || edits.control().view().ofOperator(ErasureOrders.ALL, operator).stream()
            .anyMatch(order -> id.equals(order.device()));
  }

  void requireTag(List<String> operators, String tag) {
    if (operators.stream()
        .map(operator -> edits.tagged().of(operator, List.of(tag)))
        .allMatch(zones -> zones != null && zones.hashes().length == 0)) {
      throw Problem.notFound("no zone has the tag '%s'".formatted(tag));
    }
  }

  /// Any revision that is kept counts. To deny a name it reads them all, so it gives way to others.
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is never preempted.
  void requireProperty(List<String> operators, String name, BooleanSupplier isUnderWay) {
    SavedZones saved = edits.saved();
    String[] alike = {null};
    boolean isKnown =
        operators.stream()
            .flatMap(operator -> edits.histories(operator, saved))
            .takeWhile(_ -> isUnderWay.getAsBoolean())
            .flatMap(List::stream)
            .anyMatch(
                revision -> {
                  Thread.yield();
                  JsonNode properties = KeptProperties.of(revision.zone());
                  properties
                      .propertyStream()
                      .map(Map.Entry::getKey)
                      .filter(own -> FieldNames.fold(own).equals(FieldNames.fold(name)))
                      .forEach(own -> alike[0] = own);
                  return properties.has(name);
                });
    if (!isKnown) {
      throw Problem.notFound(
          "no zone has the property '%s'%s"
              .formatted(name, alike[0] == null ? "" : ", but some have '" + alike[0] + "'"));
    }
  }

  /// Imported history leaves no other trace.
  private boolean hasPositions(Selection selection) {
    return queries.positions(selection, null, 1).items().length > 0;
  }
}
