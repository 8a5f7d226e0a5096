package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/// Keeps retention close behind the work of [Haulier]s. Corrections are promised only while their
/// history is kept, so it lengthens the retention by as much as faults have held that work up.
final class Archivist implements AutoCloseable {
  /// Positions come up to 35 s late, a review may wait a minute, and it leaves out the oldest
  /// minute that is kept. The rest is for the time until a delay is noticed.
  static final int LEAST_SECONDS = 200;

  private static final int STEP_SECONDS = 20;
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final CompletableFuture<Void> following;
  private volatile boolean closed;

  Archivist(ClientOptions admin, List<Haulier> hauliers) {
    following =
        CompletableFuture.runAsync(() -> follow(admin, hauliers), Thread::startVirtualThread);
  }

  private void follow(ClientOptions admin, List<Haulier> hauliers) {
    try (var client = WaypostClient.connect(admin)) {
      for (long kept = LEAST_SECONDS; !closed; LockSupport.parkNanos(PAUSE.toNanos())) {
        Instant done = Collections.min(hauliers.stream().map(Haulier::doneUntil).toList());
        long behind = Duration.between(done, Instant.now()).toSeconds();
        long needed = LEAST_SECONDS + behind / STEP_SECONDS * STEP_SECONDS;
        if (needed != kept) {
          kept = needed;
          String limits = "{\"positions_s\": %1$d, \"alerts_s\": %1$d}".formatted(kept);
          client.http().send("PATCH", "/v1/retention", "application/json", limits.getBytes(UTF_8));
          System.out.println("The retention is " + kept + " s");
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    following.join();
  }
}
