package dev.waypost.server.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Erasure;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.problem.Problem;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;

/// Removes all that an operator has besides its history: keys, sinks, sources, limits,
/// recomputations, zones and settings. Each step may be repeated.
public record OperatorRemoval(Node node, Keys keys) {
  private static final int ZONES_PER_EDIT = 50_000;

  /// All copies of a request give the same step the same id, so the catalog takes it once.
  private record Step(OperatorRows rows, String name) implements Catalog.Asker {
    @Override
    public UUID id() {
      return UUID.nameUUIDFromBytes((rows.order().id() + "/" + name).getBytes(UTF_8));
    }

    @Override
    public void confirm() {
      rows.requireDue(rows.control().view());
    }
  }

  /// Whether the tables know of a removal that a restored catalog lacks.
  public boolean isAheadOfCatalog(String operator) {
    long through = ErasedZones.of(node.control().view(), operator).throughVersion();
    var saved = node.catalog().current().saved();
    // Other operators' removals may have used those versions since.
    return through > saved.version()
        || saved.export(operator).anyMatch(zone -> zone.shown().version() <= through);
  }

  public void remove(Erasure order) {
    var rows = new OperatorRows(node.control(), order);
    String operator = order.operator();
    // The order drops only the positions from before it, which may be long before a restore.
    boolean isRestored = ErasureOrders.isRestored(node.control().view(), order);
    try {
      rows.removeAll();
      var _ = keys.awaitRevoked();

      node.catalog()
          .tune(
              new Step(rows, "settings"),
              operator,
              Tuning.to(new OperatorSettings(operator, false)));
      var saved = node.catalog().current().saved();
      saved
          .export(operator)
          .map(zone -> Zone.deletion(operator, zone.shown().zone().id()))
          .map(zone -> isRestored ? zone.withEffectiveAt(order.orderedMillis()) : zone)
          .gather(Gatherers.windowFixed(ZONES_PER_EDIT))
          .forEach(
              some -> save(new Step(rows, saved.version() + "/" + some.getFirst().id()), some));
      rows.hideZonesThrough(node.catalog().current().saved().version());
    } catch (OperatorRows.OvertakenException _) {
      // That copy has removed it all.
    }
  }

  private void save(Step step, List<Zone> deletions) {
    Catalog catalog = node.catalog();
    if (!catalog
        .edit(step, catalog.stage().addAll(deletions), null, EditRules.VERBATIM)
        .applied()) {
      throw Problem.unavailable("deleting the operator's zones was interrupted; ask again");
    }
  }
}
