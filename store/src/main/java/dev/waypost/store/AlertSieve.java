package dev.waypost.store;

import dev.waypost.model.AlertCursor;

/// Picks groups of alerts by when they were logged. Those that it leaves out of a page still count
/// among the page's alerts, so that a reader who finds none knows that the log goes on.
@FunctionalInterface
public interface AlertSieve {
  AlertSieve ALL = (_, _) -> true;

  boolean keeps(long stamp, AlertCursor group);
}
