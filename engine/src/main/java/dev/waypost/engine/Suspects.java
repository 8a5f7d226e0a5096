package dev.waypost.engine;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A device's possible glitch and the positions after it, oldest first.
final class Suspects {
  /// Lends them out by number. One position in fourteen is held, and giving each device a new
  /// object made the collector rescan the old array that it was stored in.
  static final class Pool {
    private final List<Suspects> all = new ArrayList<>();
    private final IntArrayList free = new IntArrayList();

    int take() {
      if (free.isEmpty()) {
        all.add(new Suspects());
        return all.size() - 1;
      }
      return free.popInt();
    }

    Suspects get(int number) {
      return all.get(number);
    }

    void giveBack(int number) {
      all.get(number).clear();
      free.add(number);
    }
  }

  /// Grows to at most [Window#CAPACITY]. Those from `first` up to `end` are in use.
  private Fix[] fixes = {new Fix(), new Fix()};

  private int first;
  private int end;

  int size() {
    return end - first;
  }

  boolean isEmpty() {
    return end == first;
  }

  Fix get(int index) {
    return fixes[first + index];
  }

  Fix getFirst() {
    return fixes[first];
  }

  Fix getLast() {
    return fixes[end - 1];
  }

  /// Keeps a copy.
  void add(Fix fix) {
    if (first > 0) {
      for (int i = first; i < end; i++) {
        fixes[i - first].set(fixes[i]);
      }
      end -= first;
      first = 0;
    }
    if (end == fixes.length) {
      fixes = Arrays.copyOf(fixes, end + 1);
      fixes[end] = new Fix();
    }
    fixes[end++].set(fix);
  }

  void addAll(Suspects others) {
    for (int i = 0; i < others.size(); i++) {
      add(others.get(i));
    }
  }

  /// The result is good until the next [#add].
  Fix removeFirst() {
    return fixes[first++];
  }

  private void clear() {
    first = 0;
    end = 0;
  }

  /// See [ReadAhead].
  long touch() {
    return fixes[first].seq + fixes[Math.min(end, fixes.length - 1)].seq;
  }

  void writeTo(ByteWriter out) {
    out.varint(size());
    for (int i = first; i < end; i++) {
      fixes[i].writeTo(out);
    }
  }

  void readFrom(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(Fix.readFrom(in));
    }
  }
}
