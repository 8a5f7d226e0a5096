package dev.waypost.cluster.objects;

import java.io.IOException;

/// The store answers that the bucket itself does not exist.
public final class NoSuchStoreException extends IOException {
  public NoSuchStoreException(String message) {
    super(message);
  }
}
