package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.DamageException;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import java.io.IOException;

/// The generations of the catalog that a node holds. A shard's state is always of the one that
/// logged the shard's catalog version, so neither entries nor checkpoints need name it.
public interface ZoneGenerations {
  /// The generation that logged a version, or the newest if none has yet.
  ///
  /// @throws DamageException if the cluster has let it go, which shows that the replica is stale
  /// @throws IOException if this node has yet to fetch it
  ZoneCatalog zonesAt(long version) throws IOException;

  /// What a generation kept of the one before it.
  default Survivors survivors(ZoneCatalog ended, ZoneCatalog next) {
    return new Survivors(ended.revisions(), next.horizon());
  }
}
