package dev.waypost.server.auth;

import dev.waypost.cluster.catalog.Catalog;
import java.util.UUID;

/// A request to change something, which may be one of several copies that its client has sent.
public interface Request extends Catalog.Asker {
  Caller caller();

  /// The same for all copies, on any node, and different for every other request.
  @Override
  UUID id();

  /// Call just before committing. Throws if the key has been revoked, or if the client has hung up:
  /// it may have gone on to a later change, which this one would undo.
  @Override
  void confirm();
}
