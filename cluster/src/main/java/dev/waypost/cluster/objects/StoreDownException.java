package dev.waypost.cluster.objects;

import java.io.IOException;

/// The archive's store cannot be read for now. Work that needs it should wait, and never give up.
public final class StoreDownException extends IOException {
  /// It keeps no cause, since other nodes are told only the innermost message.
  public StoreDownException(IOException cause) {
    super("the archive cannot be read: " + cause.getMessage());
  }
}
