package dev.waypost.server.binary;

import dev.waypost.cluster.delay.Holdup;

/// Tells whether a connection's sender is behind because of its own backlog, or because of us.
///
/// In the first case all that it sends counts as backlog, or a storm would lengthen its operators'
/// waits by the storm's length. In the second, its live waits must stand. So it takes more backlog
/// than a moment's work, and more than all its live rows since it was last prompt.
final class SenderKind {
  /// A full batch of the Java client.
  private static final long TRIFLING_BYTES = 128 << 10;

  /// Its backlog less its live rows, since a live batch last came promptly.
  private long excessBytes;

  private boolean sentLive;

  /// It was [#isBehindItsBacklog] on another connection.
  void wasBehindItsBacklog() {
    excessBytes = 2 * TRIFLING_BYTES;
  }

  /// Takes its next batch, and returns whether that counts as backlog.
  ///
  /// @param old whether the rows were backlog when the sender got them
  boolean isBacklog(boolean old, int bytes, long ageMillis) {
    boolean prompt = ageMillis <= Holdup.PROMPT.toMillis();
    sentLive |= !old;
    if (old) {
      excessBytes += bytes;
    } else {
      excessBytes = prompt ? 0 : Math.max(0, excessBytes - bytes);
    }
    return isBehindItsBacklog() || (old && (prompt || !sentLive));
  }

  boolean isBehindItsBacklog() {
    return excessBytes > TRIFLING_BYTES;
  }

  /// Whether a batch that is yet to be read may be taken for backlog.
  boolean expectsBacklog() {
    return isBehindItsBacklog() || (excessBytes > 0 && !sentLive);
  }
}
