package dev.waypost.server.tracker;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.tracker.KafkaPlace.Sender;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/// Saves one connection's rows where some are of QoS 0, and leaves out the devices that a limit
/// refuses if all of theirs are. Nobody sends such rows again, so waiting for one device would cost
/// all others theirs. For one save at a time.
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
  CompletableFuture<Integer> save(MqttBatch.Part part) {
    PositionWriter rows = part.rows();
    CompletableFuture<Integer> whole =
        expectRefusals ? CompletableFuture.completedFuture(rows.rows()) : unlessRefused(rows);
    return whole.thenCompose(
        refused ->
            refused == 0
                ? whole
                : CompletableFuture.completedFuture(part)
                    .thenComposeAsync(this::byDevice, parsers));
  }

  private CompletableFuture<Integer> byDevice(MqttBatch.Part part) {
    Map<Sender, PositionWriter> devices = new LinkedHashMap<>();
    Set<Sender> awaited = new HashSet<>();
    PositionCursor row = part.rows().cursor();
    for (int i = 0; row.next(); i++) {
      int bytes = row.length();
      Sender device = Sender.of(row);
      devices.computeIfAbsent(device, _ -> new PositionWriter(bytes)).add(row);
      if (part.awaited().get(i)) {
        awaited.add(device);
      }
    }
    var refused = new AtomicInteger();
    return CompletableFuture.allOf(
            devices.entrySet().stream()
                .map(
                    its ->
                        awaited.contains(its.getKey())
                            ? ingest.apply(its.getValue())
                            : unlessRefused(its.getValue()).thenAccept(refused::addAndGet))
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
