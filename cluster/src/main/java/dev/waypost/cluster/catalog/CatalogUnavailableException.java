package dev.waypost.cluster.catalog;

/// The catalog group has no quorum that this node can reach. An edit may or may not have been
/// saved, and can be sent again.
public final class CatalogUnavailableException extends RuntimeException {
  CatalogUnavailableException(Throwable cause) {
    super("the zone catalog has no quorum", cause);
  }
}
