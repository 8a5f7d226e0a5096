package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

  private static final long ALERT_BYTES = 1_000;
  private static final long BYTES_PER_CHAR = 4;

  private final Sink sink;
  private final ZoneDetails details;
  private final PageRoom room;
  private final Destination destination;
  private final ZoneTags tags;
  private final UnaryOperator<Alert> hours;
  private final Consumer<String> pauser;
  private final AtomicBoolean pausing = new AtomicBoolean();
  private final AtomicLong delivered = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();

  /// @param hours see [ZoneHours#mark]
  /// @param pauser pauses the sink, for a reason
  Outlet(
      Sink sink,
      Destination destination,
      ZoneTags tags,
      UnaryOperator<Alert> hours,
      ZoneDetails details,
      PageRoom room,
      Consumer<String> pauser) {
    this.details = details;
    this.room = room;
    this.sink = sink;
    this.destination = destination;
    this.tags = tags;
    this.hours = hours;
    this.pauser = pauser;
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

  int requestAlerts() {
    return destination.requestAlerts();
  }

  /// Those of some alerts that it wants, as they are to be sent.
  Stream<Alert> wanted(List<Alert> alerts) {
    return alerts.stream().map(hours).filter(alert -> sink.filter().accepts(alert, tags));
  }

  /// About how much heap an alert takes while it is being sent, with its JSON and the copies of
  /// that.
  long heapBytes(Alert alert) {
    String properties = details.of(alert);
    return ALERT_BYTES + (properties == null ? 0 : BYTES_PER_CHAR * properties.length());
  }

  PageRoom.Lease newLease() {
    return room.leaseFor(sink.operator());
  }

  /// See [Destination#deliver].
  void deliver(List<Alert> alerts, Destination.Listener listener)
      throws Backoff.Failure, InterruptedException {
    destination.deliver(
        alerts,
        new Destination.Listener() {
          @Override
          public void failed(Backoff.Failure failure) {
            failures.incrementAndGet();
            listener.failed(failure);
            if (failure.isGone()) {
              pause("the endpoint answered 410 Gone");
            }
          }

          @Override
          public void beforeSending() throws InterruptedException {
            listener.beforeSending();
          }

          @Override
          public void taken(List<Alert> some) {
            delivered.addAndGet(some.size());
            listener.taken(some);
          }
        });
  }

  /// Does not wait for that.
  void pause(String because) {
    if (pausing.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              pauser.accept(because);
            } finally {
              pausing.set(false);
            }
          });
    }
  }

  @Override
  public void close() {
    destination.close();
  }
}
