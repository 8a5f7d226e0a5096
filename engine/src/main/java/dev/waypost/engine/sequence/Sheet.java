package dev.waypost.engine.sequence;

import dev.waypost.model.ByteReader;
import java.util.Arrays;
import java.util.List;

/// The positions of one block of a [Backlog], decoded. Filling it again makes no object and stores
/// no reference, each of which would cost the collector's write barrier.
final class Sheet implements Comparable<Sheet> {
  private Fix[] fixes = {new Fix()};
  private int size;

  /// That of the next in sequence.
  private int at;

  /// 1, or -1 if they came newest first.
  private int step;

  /// Replaces the contents by a whole block.
  Sheet read(byte[] block) {
    return read(block, block.length);
  }

  /// The same by a copy of one position.
  Sheet read(Fix lone) {
    fixes[0].set(lone);
    size = 1;
    return this;
  }

  Sheet read(byte[] block, int length) {
    var in = new ByteReader(block, 0, length);
    Fix.readFrom(in, fixes[0]);
    for (size = 1; in.hasMore(); size++) {
      if (size == fixes.length) {
        fixes = Arrays.copyOf(fixes, 2 * size);
      }
      if (fixes[size] == null) {
        fixes[size] = new Fix();
      }
      Fix.readAfter(fixes[size - 1], in, fixes[size]);
    }
    return this;
  }

  /// In the order in which they were written, until [#sort].
  List<Fix> fixes() {
    return Arrays.asList(fixes).subList(0, size);
  }

  /// Makes the lowest the [#head]. A backlog mostly rises or falls, and then nothing moves.
  void sort() {
    int rises = 0;
    for (int i = 1; i < size; i++) {
      rises += inSequence(fixes[i - 1], fixes[i]) <= 0 ? 1 : 0;
    }
    if (rises > 0 && rises < size - 1) {
      Arrays.sort(fixes, 0, size, Sheet::inSequence);
    }
    step = rises == 0 ? -1 : 1;
    at = rises == 0 ? size - 1 : 0;
  }

  Fix head() {
    return fixes[at];
  }

  /// Goes on to the next in sequence, and returns whether there is one.
  boolean advance() {
    at += step;
    return at >= 0 && at < size;
  }

  @Override
  public int compareTo(Sheet other) {
    return inSequence(head(), other.head());
  }

  /// Copies are in their order of arrival.
  private static int inSequence(Fix a, Fix b) {
    int order = Mark.compare(a.epoch, a.seq, b.epoch, b.seq);
    return order != 0 ? order : Long.compare(a.serial, b.serial);
  }
}
