package dev.waypost.client;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import java.util.List;

/// A stretch of the alert log.
///
/// @param bytes the alerts as stored, for an [AlertCursor]
/// @param cursor where to go on from, on any node
/// @param caughtUp whether the log held nothing more when the page was read
public record AlertPage(byte[] bytes, String cursor, boolean caughtUp) {
  /// Decodes the page, on each call.
  public List<Alert> alerts() {
    return AlertCursor.over(bytes).drain();
  }
}
