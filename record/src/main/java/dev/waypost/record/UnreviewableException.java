package dev.waypost.record;

/// A stretch of track cannot be judged again, so its visits stay as they are.
final class UnreviewableException extends Exception {
  private static final long serialVersionUID = 1;

  UnreviewableException(String why) {
    super(why, null, false, false);
  }
}
