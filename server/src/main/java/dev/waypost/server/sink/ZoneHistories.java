package dev.waypost.server.sink;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.geo.zone.ZoneRevision;
import java.util.List;

/// Where [Descriptions] finds the revisions of zones.
@FunctionalInterface
public interface ZoneHistories {
  /// Those of an operator's zone that are kept, oldest first. It may block to fetch number
  /// `wanted`.
  List<ZoneRevision> revisions(String operator, String zone, int wanted);

  /// Rises with each compaction.
  default int generation() {
    return 0;
  }

  /// A node's copy of the catalog, as it changes, without the zones of erased operators.
  static ZoneHistories in(Node node) {
    Catalog catalog = node.catalog();
    return new ZoneHistories() {
      @Override
      public List<ZoneRevision> revisions(String operator, String zone, int wanted) {
        return ErasedZones.of(node.control().view(), operator)
            .restOf(catalog.revisions(operator, zone, wanted));
      }

      @Override
      public int generation() {
        return catalog.zones().horizon().generation();
      }
    };
  }
}
