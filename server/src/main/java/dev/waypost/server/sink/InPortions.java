package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.List;

/// Hands a page over a portion at a time, so that it takes little more memory with its zones'
/// properties than without. One zone's may have over a megabyte, and a page has thousands of
/// alerts.
record InPortions(Destination destination, ZoneDetails details) implements Destination {
  private static final int PORTION_CHARS = 2 << 20;

  @Override
  public int pageAlerts() {
    return destination.pageAlerts();
  }

  @Override
  public int requestAlerts() {
    return destination.requestAlerts();
  }

  @Override
  public void deliver(List<Alert> alerts, Listener listener)
      throws Backoff.Failure, InterruptedException {
    int from = 0;
    int chars = 0;
    for (int i = 0; i < alerts.size(); i++) {
      String json = details.of(alerts.get(i));
      chars += json == null ? 0 : json.length();
      if (chars >= PORTION_CHARS || i == alerts.size() - 1) {
        destination.deliver(alerts.subList(from, i + 1), listener);
        from = i + 1;
        chars = 0;
      }
    }
  }

  @Override
  public void close() {
    destination.close();
  }
}
