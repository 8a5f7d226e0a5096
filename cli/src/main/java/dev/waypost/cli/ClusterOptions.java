package dev.waypost.cli;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a command reaches its cluster.
final class ClusterOptions {
  private static final long NOTICE_GAP_NANOS = Duration.ofSeconds(5).toNanos();

  @Option(
      names = "--url",
      paramLabel = "URLS",
      order = 90,
      defaultValue = "${env:WAYPOST_URL}",
      description = "Some of the cluster's nodes, comma-separated. Default: $WAYPOST_URL.")
  private @Nullable String urls;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      order = 91,
      defaultValue = "${env:WAYPOST_KEY}",
      description = "An operator's key or the admin key. Default: $WAYPOST_KEY.")
  private @Nullable String key;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      order = 92,
      description = "Give up after retrying this long without progress.")
  private @Nullable Integer patienceSeconds;

  @Option(
      names = "--ca",
      paramLabel = "PEM",
      order = 93,
      defaultValue = "${env:WAYPOST_CA}",
      description = "Certificates to trust for https URLs. Default: $WAYPOST_CA, else the JVM's.")
  private @Nullable Path authority;

  @Option(
      names = "--from-rack",
      paramLabel = "NAME",
      order = 94,
      defaultValue = "${env:WAYPOST_FROM_RACK}",
      description =
          "This machine's rack, whose nodes then relay its alerts and positions. Default: $WAYPOST_FROM_RACK.")
  private @Nullable String rack;

  private final AtomicLong nextNoticeNanos = new AtomicLong(System.nanoTime());

  /// Whether a cluster was named at all.
  boolean isGiven() {
    return urls != null && !urls.isBlank();
  }

  ClientOptions clientOptions() {
    if (urls == null || urls.isBlank() || key == null || key.isBlank()) {
      throw new IllegalArgumentException(
          "set WAYPOST_URL and WAYPOST_KEY. After 'waypost cluster up --dir DIR', run: source DIR/env");
    }
    ClientOptions options = ClientOptions.of(urls, key.strip()).withOnRetry(this::notice);
    if (rack != null) {
      options = options.withRack(rack);
    }
    if (authority != null) {
      options = options.trusting(authority);
    }
    return patienceSeconds == null
        ? options
        : options.withPatience(Duration.ofSeconds(patienceSeconds));
  }

  WaypostClient connect() {
    return WaypostClient.connect(clientOptions());
  }

  /// The operator that the key is bound to, having checked that `--operator` names no other.
  static Optional<String> ownOperator(WaypostClient client, @Nullable String named) {
    Optional<String> own = client.operator();
    if (own.isPresent() && named != null && !own.get().equals(named)) {
      throw new IllegalArgumentException(
          "this key belongs to operator '" + own.get() + "', not '" + named + "'");
    }
    return own;
  }

  /// Says now and then why nothing is moving. Being slowed down is routine, and goes unsaid.
  private void notice(WaypostException cause) {
    long now = System.nanoTime();
    long due = nextNoticeNanos.get();
    if (cause.status() > WaypostException.CANCELLED
        && now - due >= 0
        && nextNoticeNanos.compareAndSet(due, now + NOTICE_GAP_NANOS)) {
      System.err.println("Retrying: " + cause.getMessage());
    }
  }
}
