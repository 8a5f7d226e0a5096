package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import java.util.ArrayList;
import java.util.List;

/// A lone position with another place, but with a number and a time that have been judged. It is
/// held in case counter and clock have both gone back, which would bring more of its kind. Until
/// they come it is no part of any other count, however well its number or its place fits there.
final class DifferingCopy {
  private DifferingCopy() {}

  /// Two that came apart may have been chained by their numbers.
  static boolean mayBe(Ledger ledger, Run run) {
    return (run.size == 1 || (run.size == 2 && run.lastTurn - run.firstTurn > 1))
        && !run.byTime
        && run.isTimed()
        && ledger.judged.stream().anyMatch(judged -> isOnBeatOf(judged, run));
  }

  /// The held positions that are timed before the front, if each may be such a copy, and they could
  /// be mistaken for a count or a part of one. A count's positions come together, and these came
  /// one by one among others.
  static List<Run> inTheWay(Ledger ledger) {
    Run front = ledger.front();
    if (front == null || !front.isTimed()) {
      return List.of();
    }
    List<Run> runs = ledger.nearest();
    List<Run> copies = new ArrayList<>();
    for (Run run : runs) {
      if (run.fromMillis <= front.toMillis) {
        if (!mayBe(ledger, run)
            || copies.stream().anyMatch(other -> Math.abs(other.lastTurn - run.lastTurn) == 1)) {
          return List.of();
        }
        copies.add(run);
      }
    }
    return runs.size() > 1 || copies.stream().anyMatch(copy -> copy.firstSeq > front.lastSeq)
        ? copies
        : List.of();
  }

  /// Whether a counted run had a position's number at about its time.
  private static boolean isOnBeatOf(Run run, Run position) {
    if (run.byTime || !run.isTimed() || run.toSeq <= run.fromSeq || !run.spans(position)) {
      return false;
    }
    double stepMillis = (double) (run.toMillis - run.fromMillis) / (run.toSeq - run.fromSeq);
    double dueMillis = (position.firstSeq - run.fromSeq) * stepMillis;
    return Math.abs(position.fromMillis - run.fromMillis - dueMillis) < stepMillis / 2;
  }
}
