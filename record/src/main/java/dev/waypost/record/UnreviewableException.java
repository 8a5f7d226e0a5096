package dev.waypost.record;

/// A stretch of track cannot be judged again, so its visits stay as they are.
sealed class UnreviewableException extends Exception {
  private static final long serialVersionUID = 1;

  final Unjudged.Cause why;

  UnreviewableException(Unjudged.Cause why) {
    super(why.text, null, false, false);
    this.why = why;
  }

  /// It has too many positions to be judged all at once.
  static final class TooLong extends UnreviewableException {
    private static final long serialVersionUID = 1;

    TooLong() {
      super(Unjudged.Cause.TOO_MANY_POSITIONS);
    }
  }

  /// What was taken from `restMillis` on may still be judged.
  static final class InPart extends UnreviewableException {
    private static final long serialVersionUID = 1;

    final long restMillis;

    InPart(Unjudged.Cause why, long restMillis) {
      super(why);
      this.restMillis = restMillis;
    }
  }
}
