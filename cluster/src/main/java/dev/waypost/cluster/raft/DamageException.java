package dev.waypost.cluster.raft;

import java.io.IOException;

/// A replica's files do not hold what it wrote, so it must be rebuilt from the others.
public final class DamageException extends IOException {
  public DamageException(String message) {
    super(message);
  }

  public DamageException(String message, Throwable cause) {
    super(message, cause);
  }
}
