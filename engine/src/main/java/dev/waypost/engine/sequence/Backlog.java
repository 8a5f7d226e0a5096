package dev.waypost.engine.sequence;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Positions of one device that are not yet judged. They are appended in any order, as differences,
/// in blocks that go to the [Spill] when full. They are sorted only on the way out, and only the
/// blocks that are due are opened.
public final class Backlog {
  private static final int BLOCK_POSITIONS = 64;

  /// `serial` is that of the lowest position, which makes the order total.
  private record Block(Mark lowest, long serial, Sealed bytes) {
    static final Comparator<Block> ORDER =
        Comparator.comparing(Block::lowest).thenComparingLong(Block::serial);
  }

  /// Null until it has one, as most never do.
  private @Nullable PriorityQueue<Block> blocks;

  private @Nullable Tail tail;
  private int size;

  public int size() {
    return size;
  }

  /// One of its earlier positions, if it has any.
  public @Nullable Fix sample() {
    Block block = lowestBlock();
    return block != null
        ? Fix.readFrom(new ByteReader(block.bytes.open()))
        : tail == null ? null : tail.first();
  }

  private @Nullable Block lowestBlock() {
    return blocks == null ? null : blocks.peek();
  }

  private Collection<Block> blocks() {
    return blocks == null ? List.of() : blocks;
  }

  private void add(Block block) {
    if (blocks == null) {
      blocks = new PriorityQueue<>(2, Block.ORDER);
    }
    blocks.add(block);
  }

  /// Whether it is known to hold a position with the `seq`, time and place of another. Only the
  /// likeliest blocks are opened, which will do unless its positions came in disorder.
  public boolean hasCopyOf(Fix fix) {
    Block nearest = null;
    Block next = null;
    for (Block block : blocks()) {
      if (block.lowest.seq() <= fix.seq && (next == null || Block.ORDER.compare(block, next) > 0)) {
        boolean isNearer = nearest == null || Block.ORDER.compare(block, nearest) > 0;
        next = isNearer ? nearest : block;
        nearest = isNearer ? block : nearest;
      }
    }
    long hash = Recent.hash(fix);
    return Stream.concat(
            Stream.of(nearest, next)
                .filter(Objects::nonNull)
                .map(block -> new Sheet().read(block.bytes.open())),
            Stream.ofNullable(tail).map(open -> open.decode(new Sheet())))
        .anyMatch(sheet -> sheet.fixes().stream().anyMatch(held -> Recent.hash(held) == hash));
  }

  /// Reads what lies so many references away, on the way to its next position. See `ReadAhead`.
  long touch(int depth) {
    return depth == 0 || tail == null ? size : tail.touch(depth - 1);
  }

  /// An estimate.
  public long heapBytes() {
    return 24 + (tail == null ? 0 : tail.heapBytes()) + (blocks == null ? 0 : 200L * blocks.size());
  }

  /// `turn` is its number in the order of arrival.
  public void add(Fix fix, long turn, Spill spill) {
    fix.serial = turn;
    size++;
    append(fix, spill);
  }

  /// Returns one that holds the positions of both, neither of which is to be used again.
  public Backlog join(Backlog other, Spill spill) {
    if (other.size > size) {
      return other.join(this, spill);
    }
    addAll(other, spill);
    return this;
  }

  /// One that shares its blocks.
  public Backlog copy(Spill spill) {
    Backlog copy = new Backlog();
    copy.addAll(this, spill);
    return copy;
  }

  private void addAll(Backlog other, Spill spill) {
    other.blocks().forEach(this::add);
    size += other.size;
    if (other.tail != null) {
      other.tail.decode(new Sheet()).fixes().forEach(fix -> append(fix, spill));
    }
  }

  private void append(Fix fix, Spill spill) {
    if (tail == null) {
      tail = new Tail(fix);
      return;
    }
    tail.add(fix);
    if (tail.size() == BLOCK_POSITIONS) {
      add(new Block(tail.lowest(), tail.lowestSerial(), spill.seal(tail.encode())));
      tail = null;
    }
  }

  /// Takes out positions in sequence, and copies in their order of arrival, until `enough` says so.
  /// If `action` throws, the positions after its own stay.
  public void release(BooleanSupplier enough, Consumer<Fix> action, Spill spill) {
    release(enough, action, spill, SpareSheets.NONE);
  }

  /// The same, for an action that keeps no position.
  public void release(
      BooleanSupplier enough, Consumer<Fix> action, Spill spill, SpareSheets spare) {
    Merge open = new Merge(spare);
    if (tail != null) {
      open.add(tail.decode(spare.take()));
      tail = null;
    }
    try {
      while (size > 0 && !enough.getAsBoolean()) {
        Fix next = open.peek();
        Block block = lowestBlock();
        if (block != null && (next == null || next.compareTo(block.lowest) >= 0)) {
          open.add(spare.take().read(requireNonNull(blocks).remove().bytes.open()));
        } else {
          size--;
          open.remove(action);
        }
      }
    } finally {
      while (open.peek() != null) {
        open.remove(fix -> append(fix, spill));
      }
    }
  }

  public void writeTo(StateWriter out) {
    out.bytes.varint(size);
    out.each(
        blocks().stream().sorted(Block.ORDER).toList(),
        block -> {
          block.lowest.writeTo(out.bytes);
          out.bytes.varint(block.serial);
          out.blocks.add(block.bytes);
        });
    out.optional(tail, open -> out.bytes.blob(open.encode()));
  }

  public static Backlog readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Backlog backlog = new Backlog();
    backlog.size = bytes.count();
    in.each(
        () ->
            backlog.add(
                new Block(
                    Mark.readFrom(bytes), bytes.varint(), in.spill().seal(in.blocks().next()))));
    if (bytes.bool()) {
      new Sheet().read(bytes.blob()).fixes().forEach(fix -> backlog.append(fix, in.spill()));
    }
    return backlog;
  }
}
