package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One sink on one node: its [Destination] and its meters, which its [SinkLane]s share.
final class Outlet implements AutoCloseable {
  /// @param lagSeconds the age of the oldest alert that is still to be delivered, or 0
  /// @param slots how many of the 65,536 this tells of
  record Status(double lagSeconds, @Nullable String error, int slots) {
    static final Status NONE = new Status(0, null, 0);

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
  private final MeterRegistry registry;
  private final Runnable onGone;
  private final AtomicBoolean pausing = new AtomicBoolean();
  private final Counter delivered;
  private final Counter failures;
  private final Gauge lag;

  /// `onGone` pauses the sink, when its receiver asks for nothing more.
  Outlet(
      Sink sink,
      Destination destination,
      Function<Alert, Set<String>> tags,
      MeterRegistry registry,
      Supplier<Status> status,
      Runnable onGone) {
    this.sink = sink;
    this.destination = destination;
    this.tags = tags;
    this.registry = registry;
    this.onGone = onGone;
    Tags labels = Tags.of("operator", sink.operator(), "sink", sink.id());
    delivered =
        Counter.builder("waypost.sink.delivered")
            .description("Alerts that a sink's receiver took, repeats included")
            .tags(labels)
            .register(registry);
    failures =
        Counter.builder("waypost.sink.failures")
            .description("Tries to deliver that failed")
            .tags(labels)
            .register(registry);
    lag =
        Gauge.builder("waypost.sink.lag", () -> status.get().lagSeconds())
            .baseUnit("seconds")
            .description("Age of a sink's oldest undelivered alert in the shards owned here")
            .tags(labels)
            .register(registry);
  }

  Sink sink() {
    return sink;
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
          failures.increment();
          listener.failed(failure);
          if (failure.isGone() && pausing.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::pause);
          }
        });
    delivered.increment(alerts.size());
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
    List.<Meter>of(delivered, failures, lag).forEach(registry::remove);
  }
}
