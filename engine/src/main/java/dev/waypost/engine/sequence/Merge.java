package dev.waypost.engine.sequence;

import static java.util.Objects.requireNonNull;

import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Hands out the positions of several [Sheet]s in sequence, and copies in their order of arrival.
///
/// A backlog comes in long stretches that rise or fall. Staying with one sheet for as long as it is
/// the lowest takes one comparison a position.
final class Merge {
  private final PriorityQueue<Sheet> others = new PriorityQueue<>(2);
  private final SpareSheets spare;
  private @Nullable Sheet lowest;

  Merge(SpareSheets spare) {
    this.spare = spare;
  }

  /// Takes over a sheet.
  void add(Sheet sheet) {
    sheet.sort();
    if (lowest != null) {
      others.add(lowest);
    }
    others.add(sheet);
    lowest = others.remove();
  }

  @Nullable Fix peek() {
    return lowest == null ? null : lowest.head();
  }

  /// Takes out the lowest position, and then passes it on.
  void remove(Consumer<Fix> action) {
    Sheet sheet = requireNonNull(lowest);
    Fix fix = sheet.head();
    boolean hasMore = sheet.advance();
    if (!hasMore) {
      lowest = others.poll();
    } else if (!others.isEmpty() && others.element().compareTo(sheet) < 0) {
      others.add(sheet);
      lowest = others.remove();
    }
    action.accept(fix);
    if (!hasMore) {
      spare.give(sheet);
    }
  }
}
