package dev.waypost.legacy.frozen.sequence;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/// Hands out the positions of several lists in sequence, and copies in their order of arrival.
///
/// A backlog comes in long stretches that rise or fall. Sorting a list of those takes one
/// comparison a position, and so does staying with one list for as long as it is the lowest.
final class Merge {
  private static final class Run implements Comparable<Run> {
    final List<Fix> fixes;
    int at;

    Run(List<Fix> fixes) {
      this.fixes = fixes;
    }

    Fix head() {
      return fixes.get(at);
    }

    @Override
    public int compareTo(Run other) {
      return inSequence(head(), other.head());
    }
  }

  private final PriorityQueue<Run> others = new PriorityQueue<>(2);
  private @Nullable Run lowest;

  /// Takes over a list that is not empty.
  void add(List<Fix> fixes) {
    fixes.sort(Merge::inSequence);
    if (lowest != null) {
      others.add(lowest);
    }
    others.add(new Run(fixes));
    lowest = others.remove();
  }

  @Nullable Fix peek() {
    return lowest == null ? null : lowest.head();
  }

  Fix remove() {
    Run run = requireNonNull(lowest);
    Fix fix = run.fixes.get(run.at++);
    if (run.at == run.fixes.size()) {
      lowest = others.poll();
    } else if (!others.isEmpty() && others.element().compareTo(run) < 0) {
      others.add(run);
      lowest = others.remove();
    }
    return fix;
  }

  private static int inSequence(Fix a, Fix b) {
    int order = Mark.compare(a.epoch, a.seq, b.epoch, b.seq);
    return order != 0 ? order : Long.compare(a.serial, b.serial);
  }
}
