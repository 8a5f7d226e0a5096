package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.List;

/// A sink's receiver, shared by the sink's lanes on one node.
interface Destination extends AutoCloseable {
  /// Hears how a try goes, on any thread.
  @FunctionalInterface
  interface Listener {
    void failed(Backoff.Failure failure);

    /// Called just before each request, which it may hold back.
    default void beforeSending() throws InterruptedException {}

    /// The receiver has these, whatever becomes of the rest.
    default void taken(List<Alert> alerts) {}
  }

  /// The most alerts that a lane hands over at a time. A failover repeats about this many per
  /// shard.
  int pageAlerts();

  /// How many go in one request.
  int requestAlerts();

  /// Makes one try, and returns if the receiver has every alert. No alert first arrives before an
  /// earlier one of its device. Interrupting the thread gives up.
  ///
  /// @throws Backoff.Failure one of those that the listener has heard of
  void deliver(List<Alert> alerts, Listener listener) throws Backoff.Failure, InterruptedException;

  /// Waits for no receiver, since all of a node's sinks wait for this.
  @Override
  void close();
}
