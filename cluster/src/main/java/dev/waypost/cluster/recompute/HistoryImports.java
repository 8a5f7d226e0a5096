package dev.waypost.cluster.recompute;

import dev.waypost.cluster.doubt.FirstClusters;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Command;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/// Takes rows of history to their shards, which save them and do not judge them. They have no order
/// to keep, so they pass by the queues of live positions, and lengthen nobody's waits.
public final class HistoryImports {
  private static final String MESSAGE = "import/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /// It leaves room in an entry for other commands.
  private static final int BATCH_BYTES = 128 << 10;

  /// A generous guess at what all replicas spend. It is paid as for reading, and so yields.
  private static final long NANOS_PER_BYTE = 40;

  /// A shard has no room for the rows, or their operator is at a limit.
  public static final class NoRoomException extends RuntimeException {
    NoRoomException(String message) {
      super(message);
    }
  }

  private final Shards shards;

  public HistoryImports(Shards shards, ReadTurns turns) {
    this.shards = shards;
    shards.serve(
        MESSAGE,
        Shards.Freshness.COMMITTED,
        (shard, rows) -> {
          turns.pay("\nimports", NANOS_PER_BYTE * rows.length);
          Optional<String> objection =
              Optional.ofNullable(shard.owner()).flatMap(owner -> owner.objectionTo(rows));
          if (objection.isEmpty()) {
            Peers.await(shard.log(new Command.Import(rows)));
          }
          return objection.orElse("").getBytes(StandardCharsets.UTF_8);
        });
  }

  /// Returns once all are durable. If it throws, some may be.
  public void save(byte[] rows) {
    if (!shards.takesPositions()) {
      throw FirstClusters.refusal();
    }
    for (byte[] left = rows; left.length > 0; ) {
      var missed = new PositionWriter();
      NavigableMap<Integer, PositionWriter> batches =
          new TreeMap<>(Map.of(0, new PositionWriter()));
      shards.ranges().forEach(range -> batches.put(range.from(), new PositionWriter()));
      for (var row = PositionCursor.over(left); row.next(); ) {
        PositionWriter batch = Objects.requireNonNull(batches.floorEntry(row.slot())).getValue();
        batch.add(row);
        if (batch.size() >= BATCH_BYTES) {
          send(batches.values(), missed);
        }
      }
      send(batches.values(), missed);
      left = missed.toByteArray();
    }
  }

  /// Empties the batches. Rows whose shard has split meanwhile are added to `missed`.
  private void send(Collection<PositionWriter> batches, PositionWriter missed) {
    Map<PositionWriter, CompletableFuture<Shards.Answer>> sent = new LinkedHashMap<>();
    for (PositionWriter batch : batches) {
      PositionCursor first = batch.cursor();
      if (first.next()) {
        sent.put(batch, shards.ask(first.slot(), MESSAGE, batch.toByteArray(), TIMEOUT));
      }
    }
    sent.forEach(
        (batch, asked) -> {
          SlotRange saved = savedSlots(asked);
          for (PositionCursor row = batch.cursor(); row.next(); ) {
            if (!saved.contains(row.slot())) {
              missed.add(row);
            }
          }
          batch.clear();
        });
  }

  private static SlotRange savedSlots(CompletableFuture<Shards.Answer> asked) {
    try {
      Shards.Answer answer = asked.join();
      if (answer.bytes().length > 0) {
        throw new NoRoomException(new String(answer.bytes(), StandardCharsets.UTF_8));
      }
      return answer.slots();
    } catch (CompletionException e) {
      throw new UnansweredException(Peers.messageOf(e));
    }
  }
}
