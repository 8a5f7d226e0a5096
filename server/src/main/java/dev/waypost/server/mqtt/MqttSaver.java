package dev.waypost.server.mqtt;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/// Saves one connection's rows for a shard, and goes device by device once a limit refuses some. A
/// refused device with no rows that are awaited is left out: nobody sends those of QoS 0 again, so
/// waiting for it would cost all others theirs. Any other is tried again, without those that are
/// saved. For one attempt at a time.
final class MqttSaver {
  private record Device(String operator, String id) {}

  private final Function<PositionWriter, CompletableFuture<Void>> ingest;
  private final Executor parsers;

  /// Saves the repeats that come of trying the rows whole first.
  private volatile boolean expectRefusals;

  MqttSaver(Function<PositionWriter, CompletableFuture<Void>> ingest, Executor parsers) {
    this.ingest = ingest;
    this.parsers = parsers;
  }

  /// @param awaited see [MqttBatch.Part]
  Saving begin(PositionWriter rows, BitSet awaited) {
    return new Saving(rows, awaited);
  }

  /// Some rows, through all of their attempts.
  final class Saving {
    private final PositionWriter rows;
    private final BitSet awaitedRows;
    private final Set<Device> saved = ConcurrentHashMap.newKeySet();
    private volatile boolean apart;

    private Saving(PositionWriter rows, BitSet awaitedRows) {
      this.rows = rows;
      this.awaitedRows = awaitedRows;
      apart = expectRefusals && awaitedRows.cardinality() < rows.rows();
    }

    int rows() {
      return rows.rows();
    }

    /// Gives the numbers of the rows that were left out. After a failure it may be called again.
    CompletableFuture<BitSet> attempt() {
      CompletableFuture<Boolean> whole =
          apart ? CompletableFuture.completedFuture(false) : unlessRefused(rows);
      return whole.thenCompose(
          taken ->
              taken
                  ? CompletableFuture.completedFuture(new BitSet(0))
                  : whole.thenComposeAsync(_ -> byDevice(), parsers));
    }

    private CompletableFuture<BitSet> byDevice() {
      apart = true;
      Map<Device, PositionWriter> devices = new LinkedHashMap<>();
      Set<Device> awaited = new HashSet<>();
      PositionCursor row = rows.cursor();
      for (int i = 0; row.next(); i++) {
        int bytes = row.length();
        Device device = new Device(row.operator(), row.device());
        if (!saved.contains(device)) {
          devices.computeIfAbsent(device, _ -> new PositionWriter(bytes)).add(row);
        }
        if (awaitedRows.get(i)) {
          awaited.add(device);
        }
      }
      return CompletableFuture.allOf(
              devices.entrySet().stream()
                  .map(its -> save(its.getKey(), its.getValue(), awaited.contains(its.getKey())))
                  .toArray(CompletableFuture[]::new))
          .thenApplyAsync(_ -> leftOut(), parsers);
    }

    private CompletableFuture<Void> save(Device device, PositionWriter its, boolean awaited) {
      return (awaited ? ingest.apply(its).thenApply(_ -> true) : unlessRefused(its))
          .thenAccept(
              taken -> {
                if (taken) {
                  saved.add(device);
                }
              });
    }

    private BitSet leftOut() {
      var leftOut = new BitSet();
      PositionCursor row = rows.cursor();
      for (int i = 0; row.next(); i++) {
        leftOut.set(i, !saved.contains(new Device(row.operator(), row.device())));
      }
      expectRefusals = !leftOut.isEmpty();
      return leftOut;
    }
  }

  /// Gives whether the rows are saved. Any other failure than a refusal of some is passed on.
  private CompletableFuture<Boolean> unlessRefused(PositionWriter rows) {
    return ingest
        .apply(rows)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return true;
              }
              Problem problem = Problem.of(failure);
              if (!problem.refusesSomeRows()) {
                throw problem;
              }
              return false;
            });
  }
}
