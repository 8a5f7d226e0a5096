package dev.waypost.model;

import java.util.List;
import java.util.stream.IntStream;

/// The slots from `from` up to but not including `to`. A shard is one such range.
public record SlotRange(int from, int to) implements Comparable<SlotRange> {
  public static final int SLOTS = 65_536;
  public static final SlotRange ALL = new SlotRange(0, SLOTS);

  public SlotRange {
    if (from < 0 || to <= from || to > SLOTS) {
      throw new MalformedException("not a range of slots: " + from + "-" + to);
    }
  }

  /// Cuts this range into `parts` ranges of nearly equal size.
  public List<SlotRange> split(int parts) {
    return IntStream.range(0, parts)
        .mapToObj(i -> new SlotRange(boundary(i, parts), boundary(i + 1, parts)))
        .toList();
  }

  private int boundary(int i, int parts) {
    return from + (int) ((long) size() * i / parts);
  }

  public int size() {
    return to - from;
  }

  public boolean contains(int slot) {
    return slot >= from && slot < to;
  }

  public boolean contains(SlotRange other) {
    return other.from >= from && other.to <= to;
  }

  /// This range, cut off at `end` if it goes further.
  public SlotRange endingBy(int end) {
    return new SlotRange(from, Math.min(to, end));
  }

  /// The slots that are also in `other`, which must overlap this range.
  public SlotRange shared(SlotRange other) {
    return new SlotRange(Math.max(from, other.from), Math.min(to, other.to));
  }

  public boolean overlaps(SlotRange other) {
    return other.from < to && from < other.to;
  }

  public void writeTo(ByteWriter out) {
    out.varint(from).varint(to);
  }

  public static SlotRange readFrom(ByteReader in) {
    return new SlotRange(in.count(), in.count());
  }

  @Override
  public int compareTo(SlotRange other) {
    return from != other.from ? Integer.compare(from, other.from) : Integer.compare(to, other.to);
  }

  @Override
  public String toString() {
    return from + "-" + to;
  }
}
