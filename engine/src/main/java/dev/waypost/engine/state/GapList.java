package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Mark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A device's open gaps, in sequence. Most devices have one, and a backlog nearly always fills the
/// first, so that one is kept apart, and a tree is made only for the others.
final class GapList {
  private @Nullable Gap first;
  private @Nullable TreeMap<Mark, Gap> restByEnd;

  @Nullable Gap first() {
    return first;
  }

  int size() {
    return (first == null ? 0 : 1) + (restByEnd == null ? 0 : restByEnd.size());
  }

  /// The gap that a place falls in.
  @Nullable Gap around(Mark mark) {
    Gap gap = first;
    if (gap != null && gap.before().compareTo(mark) <= 0) {
      Map.Entry<Mark, Gap> next = restByEnd == null ? null : restByEnd.higherEntry(mark);
      gap = next == null ? null : next.getValue();
    }
    return gap != null && gap.after().compareTo(mark) < 0 ? gap : null;
  }

  /// Adds a gap that overlaps no other.
  void add(Gap gap) {
    Gap later = gap;
    if (first == null || gap.before().compareTo(first.before()) < 0) {
      later = first;
      first = gap;
    }
    if (later != null) {
      restByEnd = restByEnd == null ? new TreeMap<>() : restByEnd;
      restByEnd.put(later.before(), later);
    }
  }

  /// Puts what is left of a gap in its place.
  void replace(Gap gap, @Nullable Gap lower, @Nullable Gap upper) {
    Gap left = lower == null ? upper : lower;
    if (first != null && first.before().compareTo(gap.before()) == 0) {
      Map.Entry<Mark, Gap> next =
          left != null || restByEnd == null ? null : restByEnd.pollFirstEntry();
      first = next == null ? left : next.getValue();
    } else if (restByEnd != null) {
      restByEnd.remove(gap.before());
      if (left != null) {
        add(left);
      }
    }
    if (lower != null && upper != null) {
      add(upper);
    }
  }

  void remove(Gap gap) {
    replace(gap, null, null);
  }

  List<Gap> toList() {
    return Stream.concat(
            Stream.ofNullable(first), restByEnd == null ? Stream.of() : restByEnd.values().stream())
        .toList();
  }
}
