package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The page that a lane is reading or sending, so that an erasure stops only the lanes that it
/// concerns. Safe for any thread.
final class InHand implements AutoCloseable {
  /// The devices that were erased during the reading. Null unless a page is being read.
  private @Nullable Set<String> erased;

  private List<Alert> alerts = List.of();

  synchronized void beginReading() {
    erased = new HashSet<>();
  }

  /// Ends the reading. False if the page has to be read again.
  synchronized boolean take(List<Alert> read) {
    Set<String> stale = erased;
    erased = null;
    if (stale != null && read.stream().map(Alert::device).anyMatch(stale::contains)) {
      return false;
    }
    alerts = read;
    return true;
  }

  /// Sees to it that nothing which was read of a device so far is sent. False if it is too late for
  /// that, and the lane has to be stopped.
  synchronized boolean disown(String device) {
    if (erased != null) {
      erased.add(device);
    }
    return alerts.stream().noneMatch(alert -> alert.device().equals(device));
  }

  /// Ends one try at a page.
  @Override
  public synchronized void close() {
    erased = null;
    alerts = List.of();
  }
}
