package dev.waypost.engine.sequence;

import dev.waypost.engine.recall.Verdict;
import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/// The positions of a device that are set aside until each has been looked up, as they came.
/// Look-ups can fall minutes behind, so only the two ends of a long queue are on the heap.
public final class Doubted {
  /// The heap that an [Entry] takes.
  static final long ENTRY_BYTES = 144;

  private static final int BLOCK_ENTRIES = 16;

  /// @param hash see [Recent#hash(Fix)]. Its `seq` may have been ignored since
  public record Entry(Fix fix, long floor, long hash) {
    public static Entry of(Fix fix, long hash) {
      return new Entry(fix.copy(), fix.floor, hash);
    }

    void writeTo(StateWriter out) {
      fix.writeTo(out.bytes);
      out.bytes.i64(floor).i64(hash);
    }

    static Entry readFrom(StateReader in) {
      return new Entry(Fix.readFrom(in.bytes()), in.bytes().i64(), in.bytes().i64());
    }
  }

  // In order. The head is empty only if all are, and the tail only if there is no block.
  private final Deque<Entry> head = new ArrayDeque<>(0);
  private final Deque<Sealed> blocks = new ArrayDeque<>(0);
  private final List<Entry> tail = new ArrayList<>(0);

  /// Those on the first of them, once they have been looked up.
  public final Deque<Verdict> verdicts = new ArrayDeque<>(0);

  /// How many have left, which tells one question from the next.
  public long gone;

  public int size() {
    return head.size() + BLOCK_ENTRIES * blocks.size() + tail.size();
  }

  public Fix first() {
    return head.getFirst().fix;
  }

  public Fix last() {
    return (tail.isEmpty() ? head.getLast() : tail.getLast()).fix;
  }

  public Stream<Entry> entries() {
    return Stream.concat(
        Stream.concat(head.stream(), blocks.stream().flatMap(block -> decode(block).stream())),
        tail.stream());
  }

  public void add(Entry entry, Spill spill) {
    if (tail.size() == BLOCK_ENTRIES) {
      StateWriter block = new StateWriter();
      block.each(tail, each -> each.writeTo(block));
      blocks.add(spill.seal(block.bytes.toByteArray()));
      tail.clear();
    }
    (head.isEmpty() ? head : tail).add(entry);
  }

  public Entry removeFirst() {
    Entry first = head.remove();
    if (head.isEmpty() && blocks.isEmpty()) {
      head.addAll(tail);
      tail.clear();
    } else if (head.isEmpty()) {
      head.addAll(decode(blocks.remove()));
    }
    return first;
  }

  private static List<Entry> decode(Sealed block) {
    List<Entry> entries = new ArrayList<>(BLOCK_ENTRIES);
    StateReader in = StateReader.of(block.open());
    in.each(() -> entries.add(Entry.readFrom(in)));
    return entries;
  }

  /// An estimate.
  long heapBytes() {
    return 200
        + ENTRY_BYTES * (head.size() + tail.size())
        + 56L * blocks.size()
        + 6L * verdicts.size();
  }

  /// Whether they wait for an answer.
  public boolean areAsked() {
    return verdicts.isEmpty() && !head.isEmpty();
  }

  void writeTo(StateWriter out) {
    out.each(head, entry -> entry.writeTo(out));
    out.each(blocks, out.blocks::add);
    out.each(tail, entry -> entry.writeTo(out));
    out.each(verdicts, verdict -> out.bytes.u8(verdict.ordinal()));
    out.bytes.varint(gone);
  }

  static Doubted readFrom(StateReader in) {
    var doubted = new Doubted();
    in.each(() -> doubted.head.add(Entry.readFrom(in)));
    in.each(() -> doubted.blocks.add(in.spill().seal(in.blocks().next())));
    in.each(() -> doubted.tail.add(Entry.readFrom(in)));
    in.each(() -> doubted.verdicts.add(Verdict.values()[in.bytes().u8()]));
    doubted.gone = in.bytes().varint();
    return doubted;
  }
}
