package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A lone position with another place, but with a number and a time that have been judged. It is
/// held in case counter and clock have both gone back, which would bring more of its kind. Until
/// they come it is no part of any other count, however well its number or its place fits there.
final class DifferingCopy {
  private DifferingCopy() {}

  static boolean mayBe(Ledger ledger, Run run) {
    return run.size == 1
        && !run.byTime
        && run.isTimed()
        && ledger.judged.stream().anyMatch(judged -> isOnBeatOf(judged, run));
  }

  /// The only held position that is timed before the front, if it may be such a copy, and could be
  /// mistaken for a part of a later count.
  static @Nullable Run inTheWay(Ledger ledger) {
    Run front = ledger.front();
    if (front == null || !front.isTimed()) {
      return null;
    }
    List<Run> runs = ledger.nearest();
    Run copy = null;
    for (Run run : runs) {
      if (run.fromMillis <= front.toMillis) {
        if (copy != null || !mayBe(ledger, run)) {
          return null;
        }
        copy = run;
      }
    }
    return copy != null && (runs.size() > 1 || copy.firstSeq > front.lastSeq) ? copy : null;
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
