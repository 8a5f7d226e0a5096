package dev.waypost.cluster.rescue;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.SoundCopy;
import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedHistory;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.DroppedRows.Lot;
import dev.waypost.cluster.shard.ErasedRows;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClusterEvent;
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
  private final HistoryImports imports;
  private final Control control;
  private final RaftHost raft;
  private final DroppedRows dropped;
  private final Counter rescued;
  private final Map<Path, Long> dueNanos = new HashMap<>();

  public Rescue(
      Shards shards,
      HistoryImports imports,
      RaftHost raft,
      Control control,
      MeterRegistry registry) {
    this.imports = imports;
    this.control = control;
    this.raft = raft;
    this.shards = shards;
    dropped = new DroppedRows(raft);
    rescued =
        Counter.builder("waypost.positions.rescued")
            .description("Positions that were saved from the dropped end of a replica's log")
            .register(registry);
    shards.serve(Unsaved.QUESTION, Shards.Freshness.CURRENT, Unsaved::answer);
    shards.serve(LostRetirement.ORDER, Shards.Freshness.CURRENT, LostRetirement::obey);
  }

  /// To be called every second or so. It blocks.
  public void runOnce(long nowNanos) throws IOException {
    List<Path> files = dropped.files();
    dueNanos.keySet().retainAll(files);
    for (Path file : files) {
      if (nowNanos - dueNanos.computeIfAbsent(file, _ -> nowNanos + WAIT.toNanos()) >= 0) {
        dueNanos.remove(file);
        rescue(file);
      }
    }
    Chore.each(
        SoundCopy.unsearchedIn(raft, GroupPlacement::isShard),
        copy ->
            dropped.keepBeyond(
                shards.lineageAt(control.view().placement(copy.group()).slots().from()), copy));
  }

  /// Afterwards the disk has only the rows that must wait, so that they hold up no erasure of
  /// others.
  private void rescue(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      DroppedHistory history = DroppedHistory.read(file);
      history.forEachBeyond(
          shards.lineageAt(history.slots().from()),
          shards.archiveReads(),
          (number, lot) -> {
            Lot left = save(lot);
            if (!left.isEmpty()) {
              DroppedRows.writePart(file, number, left);
            }
          });
      dropped.delete(file);
      return;
    }
    Lot lot = DroppedRows.read(file);
    Lot left = save(lot);
    if (left.isEmpty()) {
      dropped.delete(file);
    } else if (left.rows().length < lot.rows().length) {
      DroppedRows.write(file, left);
    }
  }

  /// Returns what could not be saved. It goes operator by operator, so that one at a limit holds up
  /// no other.
  private Lot save(Lot lot) {
    var erased = new ErasedRows(control.refresh().list(ErasureOrders.ALL).values());
    List<SlotRange> ranges = shards.ranges();
    if (ranges.isEmpty()) {
      return lot;
    }
    Map<String, PositionWriter> byOperator = new LinkedHashMap<>();
    for (PositionCursor row = PositionCursor.over(lot.rows()); row.next(); ) {
      if (!erased.has(row)) {
        byOperator.computeIfAbsent(row.operator(), _ -> new PositionWriter(256)).add(row);
      }
    }
    var left = new ByteWriter();
    for (Map.Entry<String, PositionWriter> own : byOperator.entrySet()) {
      Lot all = new Lot(lot.sinceMicros(), own.getValue().toByteArray());
      for (SlotRange slots : ranges) {
        Lot part = all.with(row -> slots.contains(row.slot()));
        try {
          save(part, slots);
        } catch (RuntimeException e) {
          LOG.info(
              "Dropped positions of {} wait to be saved: {}", own.getKey(), Peers.messageOf(e));
          left.raw(part.rows());
        }
      }
    }
    return new Lot(lot.sinceMicros(), left.toByteArray());
  }

  private void save(Lot lot, SlotRange slots) {
    PositionWriter part = new PositionWriter(256);
    for (PositionCursor row = PositionCursor.over(lot.rows()); row.next(); ) {
      if (row.event() == ClusterEvent.RETIRED) {
        saveLacking(lot.sinceMicros(), slots, part);
        Peers.await(
            shards.ask(row.slot(), LostRetirement.ORDER, LostRetirement.order(row), TIMEOUT));
      } else {
        part.add(row);
      }
      if (part.size() >= QUESTION_BYTES) {
        saveLacking(lot.sinceMicros(), slots, part);
      }
    }
    saveLacking(lot.sinceMicros(), slots, part);
  }

  /// Empties `rows`.
  private void saveLacking(long sinceMicros, SlotRange slots, PositionWriter rows) {
    if (rows.size() > 0) {
      byte[] question = Unsaved.question(sinceMicros, rows.toByteArray());
      Peers.await(shards.askAll(slots, Unsaved.QUESTION, question, TIMEOUT)).forEach(this::append);
      rows.clear();
    }
  }

  private void append(Shards.Answer unsaved) {
    var live = new PositionWriter(256);
    var history = new PositionWriter(256);
    for (PositionCursor row = PositionCursor.over(unsaved.bytes()); row.next(); ) {
      (row.isImported() ? history : live).add(row.toPosition());
    }
    imports.save(history.toByteArray());
    if (live.rows() > 0) {
      long stream = ThreadLocalRandom.current().nextLong();
      Origin backlog = Origin.anonymous(0).asBacklog(true);
      Peers.await(shards.append(unsaved.slots(), stream, 0, backlog, live.toByteArray()));
    }
    int count = live.rows() + history.rows();
    if (count > 0) {
      rescued.increment(count);
      LOG.info("Saved {} position(s) that shard {} had dropped from a log", count, unsaved.slots());
    }
  }
}
