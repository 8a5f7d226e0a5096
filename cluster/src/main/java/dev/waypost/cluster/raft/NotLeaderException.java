package dev.waypost.cluster.raft;

/// No leader saw the request through. An entry refused this way may still be committed.
public final class NotLeaderException extends RuntimeException {
  public NotLeaderException(String message) {
    super(message, null, false, false);
  }
}
