package dev.waypost.engine.sequence;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Positions of one device that are not yet judged. They are appended in any order, as differences,
/// in blocks that go to the [Spill] when full. They are sorted only on the way out, and only the
/// blocks that are due are opened.
public final class Backlog {
  private static final int BLOCK_POSITIONS = 64;
  private static final int LONG_POSITIONS = 16;
  private static final int VERY_LONG_POSITIONS = 10_000;

  /// `serial` is that of the lowest position, which makes the order total.
  private record Block(Mark lowest, long serial, MemorySegment bytes) {
    static final Comparator<Block> ORDER =
        Comparator.comparing(Block::lowest).thenComparingLong(Block::serial);
  }

  private final PriorityQueue<Block> blocks = new PriorityQueue<>(1, Block.ORDER);
  private @Nullable Tail tail;
  private Mark lowest = Mark.END;
  private long serials;
  private int size;

  /// The block being filled. A lone position, which is the usual case, is not encoded.
  private static final class Tail {
    final Fix first;
    Fix last;
    Mark lowest;
    long lowestSerial;
    @Nullable ByteWriter rest;
    int size = 1;

    Tail(Fix fix) {
      first = fix.copy();
      last = first;
      lowest = fix.mark();
      lowestSerial = fix.serial;
    }

    void add(Fix fix) {
      if (rest == null) {
        rest = new ByteWriter(128);
        last = first.copy();
      }
      fix.writeAfter(last, rest);
      last.set(fix);
      if (fix.compareTo(lowest) < 0) {
        lowest = fix.mark();
        lowestSerial = fix.serial;
      }
      size++;
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter(rest == null ? 48 : 48 + rest.size());
      first.writeTo(out);
      return (rest == null ? out : out.raw(rest.array(), 0, rest.size())).toByteArray();
    }

    List<Fix> decode() {
      return rest == null
          ? Arrays.asList(first)
          : decodeAfter(first, new ByteReader(rest.array(), 0, rest.size()));
    }
  }

  /// An empty one, whose positions count as having come after all of these.
  public Backlog sequel() {
    Backlog sequel = new Backlog();
    sequel.serials = serials;
    return sequel;
  }

  public int size() {
    return size;
  }

  /// Whether it holds more than a live device gathers behind a gap.
  public boolean isLong() {
    return size > LONG_POSITIONS;
  }

  /// Whether a short one is known to hold a position at this one's place in the sequence.
  public boolean holdsCopyOf(Fix fix) {
    Mark mark = fix.mark();
    return !isLong()
        && tail != null
        && tail.decode().stream().anyMatch(other -> other.compareTo(mark) == 0);
  }

  /// An estimate. A very long one counts as it would if [#takeAll] were called.
  public long heapBytes() {
    return 400L
        + (tail == null || tail.rest == null ? 0 : 2L * tail.rest.array().length)
        + 200L * blocks.size()
        + 128L * Math.max(0, size - VERY_LONG_POSITIONS);
  }

  public void add(Fix fix, Spill spill) {
    fix.serial = serials++;
    size++;
    append(fix, spill);
    if (fix.compareTo(lowest) < 0) {
      lowest = findLowest();
    }
  }

  private void append(Fix fix, Spill spill) {
    if (tail == null) {
      tail = new Tail(fix);
      return;
    }
    tail.add(fix);
    if (tail.size == BLOCK_POSITIONS) {
      blocks.add(new Block(tail.lowest, tail.lowestSerial, spill.keep(tail.encode())));
      tail = null;
    }
  }

  /// The first place in sequence that is held, or [Mark#END].
  public Mark lowest() {
    return lowest;
  }

  private Mark findLowest() {
    Mark inBlocks = blocks.isEmpty() ? Mark.END : blocks.peek().lowest;
    return tail != null && tail.lowest.compareTo(inBlocks) < 0 ? tail.lowest : inBlocks;
  }

  /// Takes out positions in sequence, copies in their order of arrival, while they are not beyond
  /// `limit`. The limit is asked for again whenever it is reached. It stops early once `enough`
  /// says so. If `action` throws, the positions after its own stay.
  public void release(
      Supplier<Mark> limit, BooleanSupplier enough, Consumer<Fix> action, Spill spill) {
    Mark upTo = limit.get();
    if (size == 0 || lowest().compareTo(upTo) > 0) {
      return;
    }
    Merge open = new Merge();
    if (tail != null) {
      open.add(tail.decode());
      tail = null;
    }
    try {
      releaseFrom(open, upTo, limit, enough, action);
    } finally {
      while (open.peek() != null) {
        append(open.remove(), spill);
      }
      lowest = findLowest();
    }
  }

  private void releaseFrom(
      Merge open,
      Mark firstLimit,
      Supplier<Mark> limit,
      BooleanSupplier enough,
      Consumer<Fix> action) {
    Mark upTo = firstLimit;
    while (size > 0 && !enough.getAsBoolean()) {
      Fix next = open.peek();
      Block block = blocks.peek();
      boolean blockFirst = block != null && (next == null || next.compareTo(block.lowest) >= 0);
      Mark first = blockFirst ? requireNonNull(block).lowest : requireNonNull(next).mark();
      if (first.compareTo(upTo) > 0) {
        upTo = limit.get();
        if (first.compareTo(upTo) > 0) {
          break;
        }
      }
      if (blockFirst) {
        open.add(decode(blocks.remove().bytes.toArray(ValueLayout.JAVA_BYTE)));
      } else {
        size--;
        action.accept(open.remove());
      }
    }
  }

  /// Drops each position that repeats the place in the sequence and the time of the one before it,
  /// and returns how many such places are held.
  public int dropCopies(Spill spill) {
    Backlog rest = sequel();
    int[] places = {0};
    Mark[] last = {Mark.ORIGIN};
    release(
        () -> Mark.END,
        () -> false,
        fix -> {
          places[0] += fix.compareTo(last[0]) == 0 ? 0 : 1;
          if (!fix.mark().equals(last[0])) {
            rest.add(fix, spill);
          }
          last[0] = fix.mark();
        },
        spill);
    blocks.addAll(rest.blocks);
    tail = rest.tail;
    lowest = rest.lowest;
    serials = rest.serials;
    size = rest.size;
    return places[0];
  }

  /// Takes out everything, in sequence, with only the first copy of each.
  public List<Fix> takeAll(Spill spill) {
    List<Fix> all = new ArrayList<>(size);
    release(
        () -> Mark.END,
        () -> false,
        fix -> {
          if (all.isEmpty() || all.getLast().compareTo(fix.mark()) != 0) {
            all.add(fix);
          }
        },
        spill);
    return all;
  }

  private static List<Fix> decode(byte[] block) {
    ByteReader in = new ByteReader(block);
    return decodeAfter(Fix.readFrom(in), in);
  }

  private static List<Fix> decodeAfter(Fix first, ByteReader in) {
    List<Fix> fixes = new ArrayList<>(in.hasMore() ? BLOCK_POSITIONS : 1);
    fixes.add(first);
    while (in.hasMore()) {
      fixes.add(Fix.readAfter(fixes.getLast(), in));
    }
    return fixes;
  }

  public void writeTo(StateWriter out) {
    out.bytes.varint(serials).varint(size);
    out.each(
        blocks,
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
    backlog.serials = bytes.varint();
    backlog.size = bytes.count();
    in.each(
        () ->
            backlog.blocks.add(
                new Block(
                    Mark.readFrom(bytes), bytes.varint(), in.spill().keep(in.blocks().next()))));
    if (bytes.bool()) {
      decode(bytes.blob()).forEach(fix -> backlog.append(fix, in.spill()));
    }
    backlog.lowest = backlog.findLowest();
    return backlog;
  }
}
