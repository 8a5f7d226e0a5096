package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Runs;

/// What disorder is charged to an operator's `Meter`, whose unit takes about 100 ns. A sound
/// device's few runs are free. `journal/garbage-is-metered.md` has the measurements.
final class Effort {
  /// For each position of a [Tangle].
  static final int OF_TAKING_APART = 12;

  private static final int FREE_RUNS = 12;

  private Effort() {}

  /// For finding where one position belongs.
  static long ofTaking(Ledger ledger) {
    int runs = ledger.judged.size() + ledger.spent.size() + lookedAt(ledger.held.count());
    return 4L * Math.max(0, runs - FREE_RUNS);
  }

  /// For one look at runs that do not simply follow each other.
  static long ofFinding(int positions) {
    return 4L + positions / 1_024;
  }

  static long ofSorting(int runs) {
    return (long) lookedAt(runs) * lookedAt(runs) / 4;
  }

  /// For a [Placement] that has looked at so many costs.
  static long ofPlacing(int costs) {
    return costs / 2;
  }

  /// For the [LateOrder] of a backlog.
  static long ofOrdering(Runs late) {
    return late.areFew() ? 4L * late.count() * (late.count() - 1) : 0;
  }

  /// For a [Way] that has weighed so many steps, and tried them so often.
  static long ofSearching(int weighed, int tried) {
    return 4L * weighed + tried;
  }

  private static int lookedAt(int runs) {
    return Math.min(runs, Runs.FEW);
  }
}
