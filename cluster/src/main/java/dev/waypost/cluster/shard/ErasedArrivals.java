package dev.waypost.cluster.shard;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Erased;
import java.util.List;

/// Drops the positions that come after their period has been erased. Immutable.
public final class ErasedArrivals {
  /// An entry, and its rows from the reader's position on.
  record Rows(Entry entry, ByteReader rows) {}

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

  /// An encoded entry without such rows, so that they never reach a disk.
  public byte[] sift(byte[] entry) {
    if (endMillis == Long.MIN_VALUE) {
      return entry;
    }
    var in = new ByteReader(entry);
    var all = new Rows(Entry.readFrom(in), in);
    Rows left = sift(all);
    if (left.equals(all)) {
      return entry;
    }
    var out = new ByteWriter(entry.length);
    left.entry.writeTo(out);
    return out.raw(left.rows.array(), left.rows.position(), left.rows.remaining()).toByteArray();
  }

  Rows sift(Rows all) {
    List<Command> commands = all.entry.commands().stream().map(this::siftImported).toList();
    return siftLive(new Rows(all.entry.with(commands), all.rows));
  }

  private Command siftImported(Command command) {
    if (!(command instanceof Command.Import(byte[] rows))) {
      return command;
    }
    var kept = new ByteWriter(rows.length);
    for (var row = PositionCursor.over(rows); row.next(); ) {
      if (!isErased(row)) {
        kept.raw(rows, row.offset(), row.length());
      }
    }
    return new Command.Import(kept.toByteArray());
  }

  private Rows siftLive(Rows all) {
    byte[] bytes = all.rows.array();
    int end = all.rows.position() + all.rows.remaining();
    Tick.Portion backlog = all.entry.backlog();
    int backlogBytes = backlog.rowBytes();
    var kept = new ByteWriter(0);
    int next = all.rows.position();
    for (var row = new PositionCursor().wrap(bytes, next, end - next); row.next(); ) {
      if (isErased(row)) {
        kept.raw(bytes, next, row.offset() - next);
        next = row.offset() + row.length();
        backlogBytes -= row.offset() >= end - backlog.rowBytes() ? row.length() : 0;
      }
    }
    if (next == all.rows.position()) {
      return all;
    }
    return new Rows(
        all.entry.with(new Tick.Portion(backlogBytes, backlog.heldPositions())),
        new ByteReader(kept.raw(bytes, next, end - next).toByteArray()));
  }

  private boolean isErased(PositionCursor row) {
    long millis = row.timeMillis() == Position.ABSENT ? row.receivedAtMillis() : row.timeMillis();
    return millis != Position.ABSENT
        && millis < endMillis
        && erased.of(row.array(), row.offset()).stream()
            .map(Erased.Logged::order)
            .filter(Erasure::takesRows)
            .anyMatch(order -> millis >= order.fromMillis() && millis < order.endMillis());
  }
}
