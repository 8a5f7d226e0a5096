package dev.waypost.server.sink;

import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Alert;
import dev.waypost.model.SlotRange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// One sink on one node: its [Destination], its meters, and a [SinkLane] for each shard owned here.
final class Outlet implements AutoCloseable {
  /// A replica, while it has these slots.
  record Owned(Shard shard, SlotRange slots) {}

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
  private final long controlVersion;
  private final Destination destination;
  private final Function<Alert, Set<String>> tags;
  private final MeterRegistry registry;
  private final LongSupplier clockMillis;
  private final Runnable onGone;
  private final AtomicBoolean pausing = new AtomicBoolean();
  private final Map<Owned, SinkLane> lanes = new ConcurrentHashMap<>();
  private final Counter delivered;
  private final Counter failures;
  private final Gauge lag;

  /// `onGone` pauses the sink, when its receiver asks for nothing more.
  Outlet(
      Sink sink,
      long controlVersion,
      Destination destination,
      Function<Alert, Set<String>> tags,
      MeterRegistry registry,
      LongSupplier clockMillis,
      Runnable onGone) {
    this.sink = sink;
    this.controlVersion = controlVersion;
    this.destination = destination;
    this.tags = tags;
    this.registry = registry;
    this.clockMillis = clockMillis;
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
        Gauge.builder("waypost.sink.lag", () -> status().lagSeconds())
            .baseUnit("seconds")
            .description("Age of a sink's oldest undelivered alert in the shards owned here")
            .tags(labels)
            .register(registry);
  }

  Sink sink() {
    return sink;
  }

  long controlVersion() {
    return controlVersion;
  }

  /// Starts and stops lanes, so that there is one for each of these.
  void follow(Set<Owned> owned) {
    for (Owned lost : lanes.keySet().stream().filter(shard -> !owned.contains(shard)).toList()) {
      Objects.requireNonNull(lanes.remove(lost)).stop();
    }
    for (Owned gained : owned.stream().filter(shard -> !lanes.containsKey(shard)).toList()) {
      var lane = new SinkLane(this, gained.shard(), gained.slots());
      lanes.put(gained, lane);
      if (sink.pausedBecause() == null) {
        lane.start();
      }
    }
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

  Status status() {
    Status total = Status.NONE;
    for (Map.Entry<Owned, SinkLane> entry : lanes.entrySet()) {
      Owned owned = entry.getKey();
      try {
        long lastStamp = owned.shard().history().lastStamp();
        long first = entry.getValue().firstUndelivered();
        long lagMillis =
            first > lastStamp ? 0 : Math.max(0, clockMillis.getAsLong() - first / 1000);
        total =
            total.plus(
                new Status(lagMillis / 1000.0, entry.getValue().error(), owned.slots().size()));
      } catch (IOException e) {
        total = total.plus(new Status(0, e.getMessage(), 0));
      }
    }
    return total;
  }

  /// The first stamp in a shard that the sink has yet to receive. Without a lane, by its saved
  /// place.
  long firstUndelivered(Shard shard) throws IOException {
    SinkLane lane = lanes.get(new Owned(shard, shard.slots()));
    return (lane != null ? lane : new SinkLane(this, shard, shard.slots())).firstUndelivered();
  }

  @Override
  public void close() {
    follow(Set.of());
    destination.close();
    List.<Meter>of(delivered, failures, lag).forEach(registry::remove);
  }
}
