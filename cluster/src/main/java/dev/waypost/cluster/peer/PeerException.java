package dev.waypost.cluster.peer;

/// A call to another node failed. Unless the reason is `BUSY`, the handler may have run.
public final class PeerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /// Why the call failed.
  public enum Reason {
    /// No connection, the connection broke, or the node at that address is not the one meant.
    UNREACHABLE,
    TIMEOUT,
    /// Too much is already waiting for that node. Nothing was sent.
    BUSY,
    /// The handler threw, or none is registered yet. The message is the other node's.
    FAILED
  }

  private final Reason reason;

  public PeerException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
