package dev.waypost.cluster.shard;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Erased;
import java.util.List;
import java.util.stream.IntStream;

/// Drops the positions that come after their period has been erased. Immutable.
public final class ErasedArrivals {
  /// An entry and its rows.
  public record Rows(Entry entry, PositionBatch rows) {}

  private final Erased erased;

  /// No erasure here reaches this far, so the time alone lets a live position pass.
  private final long endMillis;

  ErasedArrivals(Erased erased, SlotRange slots) {
    this.erased = erased;
    endMillis =
        erased.all().stream()
            .map(Erased.Logged::order)
            .filter(order -> order.hasDeviceIn(slots))
            .mapToLong(Erasure::endMillis)
            .reduce(Long.MIN_VALUE, Math::max);
  }

  long endMillis() {
    return endMillis;
  }

  /// The same without such rows, so that they never reach a disk. If it drops any, the rest are in
  /// a new batch.
  public Rows sift(Rows all) {
    if (endMillis == Long.MIN_VALUE) {
      return all;
    }
    List<Command> commands = all.entry.commands().stream().map(this::siftImported).toList();
    return siftLive(all.entry.with(commands), all.rows);
  }

  private Command siftImported(Command command) {
    if (!(command instanceof Command.Import(byte[] rows))) {
      return command;
    }
    var kept = new ByteWriter(rows.length);
    PositionBatch all = new PositionBatch().decode(rows, 0, rows.length);
    for (int row = 0; row < all.size(); row++) {
      if (!isErased(all, row)) {
        all.copyRow(row, kept);
      }
    }
    return new Command.Import(kept.toByteArray());
  }

  private Rows siftLive(Entry entry, PositionBatch rows) {
    if (IntStream.range(0, rows.size()).noneMatch(row -> isErased(rows, row))) {
      return new Rows(entry, rows);
    }
    Tick.Portion backlog = entry.backlog();
    int backlogBytes = backlog.rowBytes();
    var kept = new ByteWriter(rows.rowBytes());
    for (int row = 0; row < rows.size(); row++) {
      if (!isErased(rows, row)) {
        rows.copyRow(row, kept);
      } else if (rows.offset(row) >= rows.end() - backlog.rowBytes()) {
        backlogBytes -= rows.length(row);
      }
    }
    return new Rows(
        entry.with(new Tick.Portion(backlogBytes, backlog.heldPositions())),
        new PositionBatch().decode(kept.array(), 0, kept.size()));
  }

  private boolean isErased(PositionBatch rows, int row) {
    long time = rows.timeMillis(row);
    long millis = time == Position.ABSENT ? rows.receivedAtMillis(row) : time;
    return millis != Position.ABSENT
        && millis < endMillis
        && erased.of(rows.keys(), rows.offset(row)).stream()
            .map(Erased.Logged::order)
            .filter(Erasure::takesRows)
            .anyMatch(order -> millis >= order.fromMillis() && millis < order.endMillis());
  }
}
