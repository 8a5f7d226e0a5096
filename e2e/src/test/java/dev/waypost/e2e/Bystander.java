package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/// A small strict operator whose 24 trucks take turns to report, each once a second. Every position
/// crosses the edge of its depot, and is timed from when it was due to be sent until its alert is
/// read.
final class Bystander implements AutoCloseable {
  private static final int TRUCKS = 24;
  private static final long STEP_NANOS = 1_000_000_000 / TRUCKS;
  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  private final WaypostClient client;
  private final String operator;
  private final long startNanos;
  private final Map<Integer, Long> delayNanos = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> driving;
  private final CompletableFuture<Void> following;
  private int sent;
  private volatile boolean parked;
  private volatile boolean closed;

  Bystander(WaypostClient client, String operator) {
    this.client = client;
    this.operator = operator;
    client
        .http()
        .send(
            "PUT",
            "/v1/zones/depot",
            "application/geo+json",
            AbuseStage.circle("depot").getBytes(UTF_8));
    startNanos = System.nanoTime();
    driving = CompletableFuture.runAsync(this::drive, THREADS);
    following = CompletableFuture.runAsync(this::follow, THREADS);
  }

  /// The number of the position that is due now.
  int now() {
    return (int) ((System.nanoTime() - startNanos) / STEP_NANOS);
  }

  /// Waits for the alerts of the positions with these numbers, and sums up their delays.
  String delays(int from, int to) {
    await()
        .atMost(AbuseStage.PATIENCE)
        .until(() -> hasFailed() || IntStream.range(from, to).allMatch(delayNanos::containsKey));
    driving.getNow(null);
    following.getNow(null);
    long[] millis =
        IntStream.range(from, to).mapToLong(i -> delayNanos.get(i) / 1_000_000).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "%d alerts, p50 %d ms, p99 %d ms, slowest %d ms",
        millis.length,
        millis[millis.length / 2],
        millis[millis.length * 99 / 100],
        millis[millis.length - 1]);
  }

  private boolean hasFailed() {
    return driving.isCompletedExceptionally() || following.isCompletedExceptionally();
  }

  /// Parks the trucks. Each position must then have raised its alert.
  void assertServed() {
    parked = true;
    driving.join();
    delays(0, sent);
    assertThat(delayNanos).hasSize(sent);
  }

  private void drive() {
    try (PositionSender sender = client.newSender()) {
      for (; !parked; sent++) {
        LockSupport.parkNanos(startNanos + sent * STEP_NANOS - System.nanoTime());
        int seq = 1 + sent / TRUCKS;
        double lat = seq % 2 == 1 ? AbuseStage.LAT_INSIDE : AbuseStage.LAT_OUTSIDE;
        var _ =
            sender.send(
                Position.of(
                    operator,
                    "" + sent % TRUCKS,
                    seq,
                    System.currentTimeMillis(),
                    lat,
                    AbuseStage.LON));
      }
      sender.flush();
    }
  }

  private void follow() {
    try (AlertFeed feed = client.alerts(operator, null)) {
      while (!closed) {
        for (Alert alert : feed.next(Duration.ofSeconds(1)).alerts()) {
          int number = (int) (alert.seq() - 1) * TRUCKS + Integer.parseInt(alert.device());
          assertThat(alert.type())
              .isEqualTo(alert.seq() % 2 == 1 ? Alert.Type.ENTER : Alert.Type.EXIT);
          assertThat(delayNanos.put(number, System.nanoTime() - startNanos - number * STEP_NANOS))
              .as("an earlier copy of %s", alert)
              .isNull();
        }
      }
    }
  }

  @Override
  public void close() {
    parked = true;
    closed = true;
    client.close();
  }
}
