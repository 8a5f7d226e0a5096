package dev.waypost.client;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.HourMarks;
import java.util.List;
import java.util.stream.IntStream;

/// A stretch of the alert log.
///
/// @param bytes the alerts as stored, for an [AlertCursor]
/// @param cursor where to go on from, on any node
/// @param caughtUp whether the log held nothing more when the page was read
/// @param hours empty unless the feed was told [AlertFeed#during]
public record AlertPage(byte[] bytes, String cursor, boolean caughtUp, HourMarks hours) {
  public AlertPage(byte[] bytes, String cursor, boolean caughtUp) {
    this(bytes, cursor, caughtUp, HourMarks.NONE);
  }

  /// Decodes the page, on each call.
  public List<Alert> alerts() {
    List<Alert> stored = AlertCursor.over(bytes).drain();
    return IntStream.range(0, stored.size()).mapToObj(i -> hours.mark(i, stored.get(i))).toList();
  }
}
