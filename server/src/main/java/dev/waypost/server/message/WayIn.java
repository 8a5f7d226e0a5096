package dev.waypost.server.message;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.server.malformed.MalformedList;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Accounts for one protocol. Its senders mostly cannot be told of a bad message, so each is
/// counted and listed here, and some are logged. Thread-safe.
public final class WayIn {
  private static final Logger LOG = LoggerFactory.getLogger(WayIn.class);
  private static final long LOG_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final String protocol;
  private final MalformedList malformed;
  private final Counter saved;
  private final Counter refused;
  private final Counter lost;
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());

  public WayIn(String protocol, MalformedList malformed, MeterRegistry registry) {
    this.malformed = malformed;
    this.protocol = protocol;
    saved =
        Counter.builder("waypost.tracker.saved")
            .description("Positions saved, by tracker protocol or queue")
            .tag("protocol", protocol)
            .register(registry);
    refused =
        Counter.builder("waypost.tracker.malformed")
            .description("Rows and messages that could not be read, and were passed over")
            .tag("protocol", protocol)
            .register(registry);
    lost =
        Counter.builder("waypost.tracker.lost")
            .description("Records that a queue deleted unread, and QoS 0 rows that a limit refused")
            .tag("protocol", protocol)
            .register(registry);
  }

  public void lost(long records) {
    lost.increment((double) records);
  }

  public void saved(int rows) {
    saved.increment(rows);
  }

  /// As in [MalformedList#causesOf]. No erasure reaches the log, so it gets neither the sender nor
  /// the cause.
  public Consumer<String> causesOf(@Nullable String operator, String sender, byte[] message) {
    return malformed
        .causesOf(operator, protocol, sender, message)
        .andThen(
            _ ->
                refused(
                    operator == null ? "the admin key" : "operator " + operator,
                    "'waypost malformed' lists it"));
  }

  /// As in [MalformedList#watching].
  public PositionOptions watching(PositionOptions options) {
    return malformed.watching(protocol, options);
  }

  /// As in [MalformedList#copied].
  public CompletableFuture<Void> listed() {
    return malformed.copied();
  }

  /// For a sender that has not signed in, and so is on no operator's list.
  ///
  /// @param origin helps an administrator find the sender
  public void refused(String origin, String cause) {
    refused.increment();
    long now = System.nanoTime();
    long due = nextLogNanos.get();
    if (now - due >= 0 && nextLogNanos.compareAndSet(due, now + LOG_GAP_NANOS)) {
      LOG.warn(
          "Passed over a malformed {} message from {}: {}",
          protocol,
          origin.replaceAll("\\p{Cc}", "?"),
          cause);
    }
  }
}
