package dev.waypost.cluster.rescue;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedHistory;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Saves again those [DroppedRows] that their shards lack. Nobody can tell whether they were
/// acknowledged. If not, their senders have as a rule sent them again, and nothing is left to save.
/// Each step may be repeated, so a failure only waits for the next try. For one thread.
public final class Rescue {
  /// Lets senders go first, and is the pause between tries.
  static final Duration WAIT = Duration.ofSeconds(20);

  private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int QUESTION_BYTES = 64 << 10;

  private final Shards shards;
  private final DroppedRows dropped;
  private final Counter rescued;
  private final Map<Path, Long> dueNanos = new HashMap<>();

  public Rescue(Shards shards, RaftHost raft, MeterRegistry registry) {
    this.shards = shards;
    dropped = new DroppedRows(raft);
    rescued =
        Counter.builder("waypost.positions.rescued")
            .description("Positions that were saved from the dropped end of a replica's log")
            .register(registry);
    shards.serve(Unsaved.QUESTION, Shards.Freshness.CURRENT, Unsaved::answer);
  }

  /// To be called every second or so. It blocks.
  public void runOnce(long nowNanos) throws IOException {
    List<Path> files = dropped.files();
    dueNanos.keySet().retainAll(files);
    for (Path file : files) {
      if (nowNanos - dueNanos.computeIfAbsent(file, _ -> nowNanos + WAIT.toNanos()) >= 0) {
        dueNanos.remove(file);
        if (Files.isDirectory(file)
            ? save(DroppedHistory.read(file))
            : save(DroppedRows.read(file))) {
          dropped.delete(file);
        }
      }
    }
  }

  private boolean save(DroppedHistory history) throws IOException {
    return history.offerBeyond(
        shards.lineageAt(history.slots().from()), shards.archiveReads(), this::save);
  }

  /// Operator by operator, so that one at a limit holds up no other.
  private boolean save(DroppedRows.Lot lot) {
    Map<String, PositionWriter> byOperator = new LinkedHashMap<>();
    for (PositionCursor row = PositionCursor.over(lot.rows()); row.next(); ) {
      byOperator.computeIfAbsent(row.operator(), _ -> new PositionWriter(256)).add(row);
    }
    boolean all = true;
    for (Map.Entry<String, PositionWriter> own : byOperator.entrySet()) {
      try {
        for (SlotRange slots : shards.ranges()) {
          save(lot.sinceMicros(), slots, own.getValue().cursor());
        }
      } catch (RuntimeException e) {
        LOG.info("Dropped positions of {} wait to be saved: {}", own.getKey(), Peers.messageOf(e));
        all = false;
      }
    }
    return all && !shards.ranges().isEmpty();
  }

  private void save(long sinceMicros, SlotRange slots, PositionCursor row) {
    PositionWriter part = new PositionWriter(256);
    for (boolean more = true; more; ) {
      more = row.next();
      if (more && slots.contains(row.slot())) {
        part.add(row);
      }
      if (part.size() >= QUESTION_BYTES || (!more && part.size() > 0)) {
        byte[] question = Unsaved.question(sinceMicros, part.toByteArray());
        Peers.await(shards.askAll(slots, Unsaved.QUESTION, question, TIMEOUT))
            .forEach(this::append);
        part.clear();
      }
    }
  }

  private void append(Shards.Answer unsaved) {
    int count = 0;
    for (PositionCursor row = PositionCursor.over(unsaved.bytes()); row.next(); ) {
      count++;
    }
    if (count > 0) {
      long stream = ThreadLocalRandom.current().nextLong();
      Origin backlog = Origin.anonymous(0).asBacklog(true);
      Peers.await(shards.append(unsaved.slots(), stream, 0, backlog, unsaved.bytes()));
      rescued.increment(count);
      LOG.info("Saved {} position(s) that shard {} had dropped from a log", count, unsaved.slots());
    }
  }
}
