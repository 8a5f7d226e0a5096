package dev.waypost.cluster.query;

/// A shard that holds part of the answer cannot be reached, or has no quorum. Asking again later,
/// or at another node, is safe.
public final class UnansweredException extends RuntimeException {
  public UnansweredException(String cause) {
    super("a shard did not answer: " + cause);
  }
}
