package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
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

  private final PriorityQueue<Block> blocks = new PriorityQueue<>(1, Block.ORDER);
  private @Nullable Tail tail;
  private int size;

  /// The block being filled. A lone position, which is the usual case, is not encoded.
  private static final class Tail {
    final Fix first;
    Fix last;
    long lowestEpoch;
    long lowestSeq;
    long lowestMillis;
    long lowestSerial;

    @Nullable ByteWriter rest;
    int size = 1;

    Tail(Fix fix) {
      first = fix.copy();
      last = first;
      setLowest(fix);
    }

    private void setLowest(Fix fix) {
      lowestEpoch = fix.epoch;
      lowestSeq = fix.seq;
      lowestMillis = fix.timeMillis;
      lowestSerial = fix.serial;
    }

    long heapBytes() {
      return 64L + Fix.HEAP_BYTES + (rest == null ? 0 : Fix.HEAP_BYTES + 40 + rest.array().length);
    }

    Block seal(Spill spill) {
      return new Block(
          new Mark(lowestEpoch, lowestSeq, lowestMillis), lowestSerial, spill.seal(encode()));
    }

    void add(Fix fix) {
      if (rest == null) {
        rest = new ByteWriter(384);
        last = first.copy();
      }
      fix.writeAfter(last, rest);
      last.set(fix);
      if (Mark.compare(fix.epoch, fix.seq, lowestEpoch, lowestSeq) < 0) {
        setLowest(fix);
      }
      size++;
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter(rest == null ? 48 : 48 + rest.size());
      first.writeTo(out);
      return (rest == null ? out : out.raw(rest.array(), 0, rest.size())).toByteArray();
    }

    List<Fix> decode(SpareFixes spare) {
      return rest == null
          ? Arrays.asList(first)
          : decodeAfter(first, new ByteReader(rest.array(), 0, rest.size()), spare);
    }
  }

  public int size() {
    return size;
  }

  /// One of its earlier positions, if it has any.
  public @Nullable Fix sample() {
    Block block = blocks.peek();
    return block != null
        ? Fix.readFrom(new ByteReader(block.bytes.open()))
        : tail == null ? null : tail.first;
  }

  /// Whether it is known to hold a position with the `seq`, time and place of another. Only the
  /// likeliest blocks are opened, which will do unless its positions came in disorder.
  public boolean hasCopyOf(Fix fix) {
    Block nearest = null;
    Block next = null;
    for (Block block : blocks) {
      if (block.lowest.seq() <= fix.seq && (next == null || Block.ORDER.compare(block, next) > 0)) {
        boolean isNearer = nearest == null || Block.ORDER.compare(block, nearest) > 0;
        next = isNearer ? nearest : block;
        nearest = isNearer ? block : nearest;
      }
    }
    var spare = new SpareFixes();
    long hash = Recent.hash(fix);
    return Stream.concat(
            Stream.of(nearest, next)
                .filter(Objects::nonNull)
                .map(block -> decode(block.bytes.open(), spare)),
            Stream.ofNullable(tail).map(open -> open.decode(spare)))
        .anyMatch(fixes -> fixes.stream().anyMatch(held -> Recent.hash(held) == hash));
  }

  /// An estimate.
  public long heapBytes() {
    return 80 + (tail == null ? 0 : tail.heapBytes()) + 200L * blocks.size();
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
    blocks.addAll(other.blocks);
    size += other.size;
    if (other.tail != null) {
      other.tail.decode(new SpareFixes()).forEach(fix -> append(fix, spill));
    }
  }

  private void append(Fix fix, Spill spill) {
    if (tail == null) {
      tail = new Tail(fix);
      return;
    }
    tail.add(fix);
    if (tail.size == BLOCK_POSITIONS) {
      blocks.add(tail.seal(spill));
      tail = null;
    }
  }

  /// Takes out positions in sequence, and copies in their order of arrival, until `enough` says so.
  /// If `action` throws, the positions after its own stay.
  public void release(BooleanSupplier enough, Consumer<Fix> action, Spill spill) {
    release(enough, action, spill, new SpareFixes());
  }

  /// The same, for an action that gives each position to `spare` when it is done with it.
  public void release(BooleanSupplier enough, Consumer<Fix> action, Spill spill, SpareFixes spare) {
    Merge open = new Merge();
    if (tail != null) {
      open.add(tail.decode(spare));
      tail = null;
    }
    try {
      while (size > 0 && !enough.getAsBoolean()) {
        Fix next = open.peek();
        Block block = blocks.peek();
        if (block != null && (next == null || next.compareTo(block.lowest) >= 0)) {
          open.add(decode(blocks.remove().bytes.open(), spare));
        } else {
          size--;
          action.accept(open.remove());
        }
      }
    } finally {
      while (open.peek() != null) {
        append(open.remove(), spill);
      }
    }
  }

  private static List<Fix> decode(byte[] block, SpareFixes spare) {
    ByteReader in = new ByteReader(block);
    return decodeAfter(Fix.readFrom(in), in, spare);
  }

  private static List<Fix> decodeAfter(Fix first, ByteReader in, SpareFixes spare) {
    List<Fix> fixes = new ArrayList<>(in.hasMore() ? BLOCK_POSITIONS : 1);
    fixes.add(first);
    while (in.hasMore()) {
      fixes.add(Fix.readAfter(fixes.getLast(), in, spare.take()));
    }
    return fixes;
  }

  public void writeTo(StateWriter out) {
    out.bytes.varint(size);
    out.each(
        blocks.stream().sorted(Block.ORDER).toList(),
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
            backlog.blocks.add(
                new Block(
                    Mark.readFrom(bytes), bytes.varint(), in.spill().seal(in.blocks().next()))));
    if (bytes.bool()) {
      decode(bytes.blob(), new SpareFixes()).forEach(fix -> backlog.append(fix, in.spill()));
    }
    return backlog;
  }
}
