package dev.waypost.cluster.feed;

/// Retention has dropped alerts that a cursor had yet to reach.
public final class ExpiredCursorException extends RuntimeException {
  private final String resumeCursor;

  ExpiredCursorException(FeedCursor expired) {
    super("this cursor has expired: alerts after it are past their retention and gone");
    resumeCursor = expired.skippingExpired().toString();
  }

  /// A cursor that passes over what is gone, and repeats nothing.
  public String resumeCursor() {
    return resumeCursor;
  }
}
