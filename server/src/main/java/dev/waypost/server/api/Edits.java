package dev.waypost.server.api;

import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.shard.Shards;
import java.time.Duration;

/// The catalog as the API sees it: what is saved, and whether the shards have caught up with it.
public record Edits(Catalog catalog, Shards shards) {
  /// Long enough to outlast a shard's failover.
  private static final Duration IN_FORCE_WAIT = Duration.ofSeconds(5);

  /// Returns every edit acknowledged so far, or throws if this node cannot be sure to have them.
  SavedZones saved() {
    return catalog.current().saved();
  }

  /// Waits a while for every shard to log `version`, and returns whether they did.
  boolean inForce(long version) {
    return shards
        .awaitCatalog(version, IN_FORCE_WAIT)
        .handle((_, failure) -> failure == null)
        .join();
  }
}
