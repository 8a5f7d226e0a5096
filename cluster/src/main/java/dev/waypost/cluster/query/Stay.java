package dev.waypost.cluster.query;

import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// One row of a list of visits: a visit by itself, or several of one device to one zone that are
/// joined, in order.
public record Stay(String operator, List<Visit> visits) {
  public static Stay of(String operator, Visit visit) {
    return new Stay(operator, List.of(visit));
  }

  public Visit first() {
    return visits.getFirst();
  }

  public Visit last() {
    return visits.getLast();
  }

  /// Without the gaps.
  public long dwellMillis() {
    return visits.stream().mapToLong(Visit::dwellMillis).sum();
  }

  public long unobservedMillis() {
    return visits.stream().mapToLong(Visit::unobservedMillis).sum();
  }

  /// The stays that its `wanted` visits make by themselves, as far as the selection has those.
  public Stream<Stay> runsOf(Predicate<Visit> wanted, Selection selection) {
    List<Stay> runs = new ArrayList<>(1);
    for (int from = 0, to = 0; from < visits.size(); from = ++to) {
      while (to < visits.size() && wanted.test(visits.get(to))) {
        to++;
      }
      if (to > from) {
        runs.add(new Stay(operator, visits.subList(from, to)));
      }
    }
    return runs.stream()
        .filter(run -> run.overlaps(selection) && run.visits.stream().anyMatch(selection::picks));
  }

  boolean overlaps(Selection selection) {
    return selection.overlaps(first().enteredAtMillis(), last().endMillis());
  }
}
