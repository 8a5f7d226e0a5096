package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One sink on one node: its [Destination] and its counts, which its [SinkLane]s share.
final class Outlet implements AutoCloseable {
  /// @param lagSeconds the age of the oldest alert that is still to be delivered, or 0
  /// @param slots how many of the 65,536 this tells of
  record Status(double lagSeconds, @Nullable String error, int slots) {
    Status plus(Status other) {
      return new Status(
          Math.max(lagSeconds, other.lagSeconds),
          error != null ? error : other.error,
          slots + other.slots);
    }
  }

  private final Sink sink;
  private final Destination destination;
  private final Function<Alert, Set<String>> tags;
  private final Runnable onGone;
  private final AtomicBoolean pausing = new AtomicBoolean();
  private final AtomicLong delivered = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();

  /// `onGone` pauses the sink, when its receiver asks for nothing more.
  Outlet(Sink sink, Destination destination, Function<Alert, Set<String>> tags, Runnable onGone) {
    this.sink = sink;
    this.destination = destination;
    this.tags = tags;
    this.onGone = onGone;
  }

  Sink sink() {
    return sink;
  }

  long delivered() {
    return delivered.get();
  }

  long failures() {
    return failures.get();
  }

  int pageAlerts() {
    return destination.pageAlerts();
  }

  boolean wants(Alert alert) {
    return sink.filter().accepts(alert, tags);
  }

  void deliver(List<Alert> alerts, Backoff.Listener listener) throws InterruptedException {
    destination.deliver(
        alerts,
        failure -> {
          failures.incrementAndGet();
          listener.failed(failure);
          if (failure.isGone() && pausing.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::pause);
          }
        });
    delivered.addAndGet(alerts.size());
  }

  private void pause() {
    try {
      onGone.run();
    } finally {
      pausing.set(false);
    }
  }

  @Override
  public void close() {
    destination.close();
  }
}
