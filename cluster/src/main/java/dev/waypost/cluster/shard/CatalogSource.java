package dev.waypost.cluster.shard;

import dev.waypost.geo.ZoneCatalog;
import java.util.concurrent.CompletableFuture;

/// This node's copy of the zones, as shards need it.
public interface CatalogSource extends ZoneGenerations {
  /// The newest generation.
  ZoneCatalog zones();

  /// Where a shard with no past must begin, since earlier generations may be gone.
  default long leastVersion() {
    return 0;
  }

  /// The time by this node's clock, as the other nodes' clocks correct it.
  default long likelyMillis() {
    return System.currentTimeMillis();
  }

  /// The newest version that is synced to this node's disk.
  long version();

  /// Completes once [#version] has reached `version`.
  CompletableFuture<?> await(long version);

  /// The same, for a version that a shard has logged. If an override has lost it, it is made anew,
  /// with no edits.
  CompletableFuture<?> awaitLogged(long version);
}
