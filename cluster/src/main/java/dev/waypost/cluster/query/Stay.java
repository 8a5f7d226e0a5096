package dev.waypost.cluster.query;

import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.util.List;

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

  boolean overlaps(Selection selection) {
    return selection.overlaps(first().enteredAtMillis(), last().endMillis());
  }
}
