package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.List;

/// A sink's receiver, shared by the sink's lanes on one node.
interface Destination extends AutoCloseable {
  /// How many alerts a lane hands over at a time. A failover repeats about this many per shard.
  int pageAlerts();

  /// Returns once the receiver has every alert, however many tries that takes. No alert first
  /// arrives before an earlier one of its device. Interrupting the thread gives up.
  void deliver(List<Alert> alerts, Backoff.Listener listener) throws InterruptedException;

  @Override
  void close();
}
