package dev.waypost.engine.state;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// The work that the [Meter] has put off for one operator, and what that operator may still spend.
public final class Arrears {
  /// Rows are queued in pieces of about this size, since a piece is decoded whole.
  private static final int PIECE_BYTES = 16 << 10;

  /// What waits in the queue.
  public sealed interface Job {}

  /// Rows as they were logged, with all that judging them needs to know of that tick.
  ///
  /// @param price see `Allowance.prices`
  public record Queued(
      byte[] rows, int count, long wallMillis, long version, boolean backlog, int price)
      implements Job {
    /// The same with other rows.
    Queued with(byte[] otherRows, int otherCount) {
      return new Queued(otherRows, otherCount, wallMillis, version, backlog, price);
    }
  }

  /// An order to retire the device with this key, once what came before it has been judged.
  ///
  /// @param ordered null in earlier rules, which go by the moment when its turn comes
  public record Retire(byte[] key, @Nullable Moment ordered) implements Job {}

  /// Our clock and the catalog's version.
  public record Moment(long wallMillis, long version) {}

  // How a snapshot marks each kind of job.
  private static final int RETIRE = 0;
  private static final int ROWS = 1;
  private static final int DATED_RETIRE = 2;

  /// The devices whose timers fell due, by number. They go before the queue.
  public final BitSet overdue = new BitSet(0);

  /// The work that is left in the tick numbered [#tick]. Below 0 it is a debt, which later ticks
  /// pay off first.
  public long credit;

  long tick = -1;

  /// What [#credit] was when a [SharedMeter] last gave or counted it.
  long granted;

  /// This tick's terms. See `Allowance`.
  int price;

  boolean overfull;

  private final ArrayDeque<Job> queue = new ArrayDeque<>(0);
  private long positions;
  private long rowBytes;
  private int retirements;

  /// The piece that rows are being added to, and its terms.
  private @Nullable Queued open;

  private ByteWriter openRows = new ByteWriter(0);
  private int openCount;

  public boolean hasQueue() {
    return !queue.isEmpty();
  }

  boolean isClear() {
    return credit >= 0 && !hasWork();
  }

  boolean hasWork() {
    return !queue.isEmpty() || !overdue.isEmpty();
  }

  void grant(long work) {
    credit = work;
    granted = work;
  }

  public long positions() {
    return positions;
  }

  long rowBytes() {
    return rowBytes;
  }

  public int retirements() {
    return retirements;
  }

  /// Adds a row of the present tick. [#seal] must follow before the tick ends.
  public void addRow(PositionBatch batch, int row, World world, boolean backlog) {
    if (open != null && (open.backlog != backlog || openRows.size() >= PIECE_BYTES)) {
      seal();
    }
    if (open == null) {
      open = new Queued(Rows.NO_KEY, 0, world.wallMillis, world.version, backlog, price);
    }
    batch.copyRow(row, openRows);
    openCount++;
  }

  public void seal() {
    if (open != null) {
      add(open.with(openRows.toByteArray(), openCount));
      open = null;
      openRows = new ByteWriter(0);
      openCount = 0;
    }
  }

  public void add(Job job) {
    queue.addLast(job);
    count(job, 1);
  }

  public Job first() {
    return queue.getFirst();
  }

  public void removeFirst() {
    count(queue.removeFirst(), -1);
  }

  /// Removes some rows from the front of the first job, up to an offset in its array.
  public void removeRows(int count, int endOffset) {
    Queued first = (Queued) first();
    removeFirst();
    if (count < first.count) {
      addFirst(
          first, Arrays.copyOfRange(first.rows, endOffset, first.rows.length), first.count - count);
    }
  }

  /// Puts some rows of a job back at the front.
  public void addFirst(Queued job, byte[] rows, int count) {
    queue.addFirst(job.with(rows, count));
    count(queue.getFirst(), 1);
  }

  private void count(Job job, int sign) {
    switch (job) {
      case Queued queued -> {
        positions += (long) sign * queued.count;
        rowBytes += (long) sign * queued.rows.length;
      }
      case Retire _ -> retirements += sign;
    }
  }

  /// Gives the retirements that earlier rules left here the latest moment that they can have had.
  public void dateRetirements(Moment now) {
    for (int left = queue.size(); left > 0; left--) {
      Job job = queue.removeFirst();
      queue.addLast(job instanceof Retire retire ? new Retire(retire.key, now) : job);
    }
  }

  /// Forgets the jobs of devices outside a range of slots.
  public void narrow(SlotRange keep) {
    keepOnly((_, row) -> keep.contains(row.slot()), keep);
  }

  /// Forgets some of the queued rows.
  public void dropRows(BiPredicate<Queued, PositionCursor> unwanted) {
    keepOnly(unwanted.negate(), SlotRange.ALL);
  }

  /// Keeps the rows that are wanted, and the retirements in a range of slots.
  private void keepOnly(BiPredicate<Queued, PositionCursor> wanted, SlotRange keep) {
    for (int left = queue.size(); left > 0; left--) {
      Job job = first();
      removeFirst();
      switch (job) {
        case Queued queued -> addRowsOf(queued, wanted);
        case Retire retire -> {
          if (keep.contains(DeviceKey.slot(DeviceKey.hash(retire.key, 0)))) {
            add(retire);
          }
        }
      }
    }
  }

  private void addRowsOf(Queued queued, BiPredicate<Queued, PositionCursor> wanted) {
    ByteWriter kept = new ByteWriter(queued.rows.length);
    int count = 0;
    for (PositionCursor row = PositionCursor.over(queued.rows); row.next(); ) {
      if (wanted.test(queued, row)) {
        kept.raw(queued.rows, row.offset(), row.length());
        count++;
      }
    }
    if (count > 0) {
      add(queued.with(kept.toByteArray(), count));
    }
  }

  /// Leaves out [#overdue], which the devices' rows tell.
  void writeTo(StateWriter out) {
    ByteWriter bytes = out.bytes;
    bytes.varint(Math.max(0, -credit));
    out.each(
        queue,
        job -> {
          switch (job) {
            case Queued queued -> {
              bytes.u8(ROWS).blob(queued.rows).varint(queued.count).signed(queued.wallMillis);
              bytes.varint(queued.version).bool(queued.backlog).varint(queued.price);
            }
            case Retire(byte[] key, Moment ordered) -> {
              bytes.u8(ordered == null ? RETIRE : DATED_RETIRE).blob(key);
              if (ordered != null) {
                bytes.signed(ordered.wallMillis).varint(ordered.version);
              }
            }
          }
        });
  }

  void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    credit = -bytes.varint();
    in.each(() -> add(readJob(bytes)));
  }

  private static Job readJob(ByteReader in) {
    int kind = in.u8();
    return kind == ROWS
        ? new Queued(in.blob(), in.count(), in.signed(), in.varint(), in.bool(), in.count())
        : new Retire(in.blob(), kind == DATED_RETIRE ? new Moment(in.signed(), in.varint()) : null);
  }
}
