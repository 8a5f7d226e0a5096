package dev.waypost.server.tracker;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.tracker.KafkaPlace.Sender;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/// Saves one connection's rows of QoS 0, and leaves out the devices that a limit refuses. Nobody
/// sends such rows again, so waiting for one device would cost all others theirs. For one save at a
/// time.
final class MqttUnacknowledged {
  private final Function<PositionWriter, CompletableFuture<Void>> ingest;
  private final Executor parsers;

  /// Saves the repeats that come of trying the rows whole first.
  private volatile boolean expectRefusals;

  MqttUnacknowledged(Function<PositionWriter, CompletableFuture<Void>> ingest, Executor parsers) {
    this.ingest = ingest;
    this.parsers = parsers;
  }

  /// Gives how many rows were left out. Any other failure is passed on.
  CompletableFuture<Integer> save(PositionWriter rows) {
    CompletableFuture<Integer> whole =
        expectRefusals ? CompletableFuture.completedFuture(rows.rows()) : unlessRefused(rows);
    return whole.thenCompose(
        refused ->
            refused == 0
                ? whole
                : CompletableFuture.completedFuture(rows)
                    .thenComposeAsync(this::byDevice, parsers));
  }

  private CompletableFuture<Integer> byDevice(PositionWriter rows) {
    Map<Sender, PositionWriter> devices = new LinkedHashMap<>();
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      int bytes = row.length();
      devices.computeIfAbsent(Sender.of(row), _ -> new PositionWriter(bytes)).add(row);
    }
    var refused = new AtomicInteger();
    return CompletableFuture.allOf(
            devices.values().stream()
                .map(its -> unlessRefused(its).thenAccept(refused::addAndGet))
                .toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              expectRefusals = refused.get() > 0;
              return refused.get();
            });
  }

  private CompletableFuture<Integer> unlessRefused(PositionWriter rows) {
    return ingest
        .apply(rows)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return 0;
              }
              Problem problem = Problem.of(failure);
              if (!problem.refusesSomeRows()) {
                throw problem;
              }
              return rows.rows();
            });
  }
}
