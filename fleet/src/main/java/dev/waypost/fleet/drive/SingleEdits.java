package dev.waypost.fleet.drive;

import dev.waypost.client.HttpApi;
import dev.waypost.fleet.drive.Latencies.Kind;
import dev.waypost.fleet.sim.Load;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/// Sends each edit at its time in a request of its own, without waiting for those before, and times
/// it from then until it is in force. For one thread.
final class SingleEdits {
  /// A second of them at scale 1. An edit waits for the one this far back, so the two of one zone,
  /// which are minutes apart, keep their order.
  private static final int MOST_UNDER_WAY = 2_000;

  private final HttpApi http;
  private final RunClocks pace;
  private final Latencies latencies;
  private final Queue<CompletableFuture<Void>> underWay = new ArrayDeque<>();

  SingleEdits(HttpApi http, RunClocks pace, Latencies latencies) {
    this.http = http;
    this.pace = pace;
    this.latencies = latencies;
  }

  /// Throws if an earlier one has failed.
  void send(Load.Edit edit) {
    while (underWay.size() >= MOST_UNDER_WAY
        || (!underWay.isEmpty() && underWay.element().isDone())) {
      underWay.remove().join();
    }
    long scheduled = pace.realAt(edit.timeMillis());
    underWay.add(
        CompletableFuture.runAsync(
            () -> {
              Zones.save(http, edit.feature());
              latencies.record(Kind.EDIT, scheduled, pace.nowMillis(), 1);
            },
            Thread::startVirtualThread));
  }

  void finish() {
    underWay.forEach(CompletableFuture::join);
  }
}
