package dev.waypost.server.erasure;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.Sinks;
import dev.waypost.server.source.SourcesApi;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;

/// Removes all that an operator has besides its history: keys, sinks, sources, limits,
/// recomputations, zones and settings. Each step may be repeated.
public record OperatorRemoval(Node node, Keys keys) {
  private static final int ZONES_PER_EDIT = 50_000;

  private record Once(UUID id) implements Catalog.Asker {
    @Override
    public void confirm() {}
  }

  boolean isKnown(String operator) {
    return node.catalog().current().saved().operator(operator).isPresent()
        || !node.control().view().ofOperator(Keys.TABLE, operator).isEmpty()
        || !removalIn(node.control().view(), operator).isEmpty()
        || node.queries().operators().contains(operator);
  }

  /// Whether the tables know of a removal that a restored catalog lacks.
  public boolean isAheadOfCatalog(String operator) {
    return ErasedZones.of(node.control().view(), operator).throughVersion()
        > node.catalog().current().saved().version();
  }

  public void remove(String operator) {
    keys.list(operator).forEach(key -> keys.revoke(operator, key.id()));
    node.control().commit(removalIn(node.control().refresh(), operator));
    var _ = keys.awaitRevoked();
    node.catalog()
        .current()
        .saved()
        .export(operator)
        .map(zone -> Zone.deletion(operator, zone.shown().zone().id()))
        .gather(Gatherers.windowFixed(ZONES_PER_EDIT))
        .forEach(this::save);
    Tuning usual = Tuning.to(new OperatorSettings(operator, false));
    long version = node.catalog().tune(new Once(UUID.randomUUID()), operator, usual);
    node.control().commit(new Change().put(ErasedZones.TABLE, operator, new ErasedZones(version)));
  }

  private static Change removalIn(ControlView view, String operator) {
    var removal = new Change();
    Recomputations.removeAllOf(operator, view, removal);
    Sinks.removeAllOf(operator, view, removal);
    SourcesApi.removeAllOf(operator, view, removal);
    if (view.get(OperatorLimits.TABLE, operator).isPresent()) {
      removal.delete(OperatorLimits.TABLE, operator);
    }
    return removal;
  }

  private void save(List<Zone> deletions) {

    Catalog catalog = node.catalog();
    if (!catalog
        .edit(
            new Once(UUID.randomUUID()),
            catalog.stage().addAll(deletions),
            null,
            EditRules.VERBATIM)
        .applied()) {
      throw Problem.unavailable("deleting the operator's zones was interrupted; ask again");
    }
  }
}
