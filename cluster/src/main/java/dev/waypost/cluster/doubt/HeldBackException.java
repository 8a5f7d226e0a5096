package dev.waypost.cluster.doubt;

/// A request was refused until an administrator confirms something. It may be sent again.
public final class HeldBackException extends RuntimeException {
  public HeldBackException(String what, Doubt doubt) {
    super(
        what + " until an administrator has seen to it, and run: " + doubt.command(),
        null,
        false,
        false);
  }
}
