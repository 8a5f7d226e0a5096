package dev.waypost.cluster.raft;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The group of one replica's Ratis threads. Ratis closes the log without waiting for a leader's
/// threads, so one may find it closed on its way out. That is no failure, and any other is passed
/// on.
final class QuietEnd extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(QuietEnd.class);

  /// It is not public.
  private static final String CLOSING = "org.apache.ratis.util.OpenCloseState$CloseTrace";

  QuietEnd(String name) {
    super(name);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null && cause.getClass().getName().equals(CLOSING)) {
      LOG.debug("{} has outlived its log", thread.getName(), failure);
    } else {
      super.uncaughtException(thread, failure);
    }
  }
}
