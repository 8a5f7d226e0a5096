package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Rhythm;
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

  /// The held positions that are such copies for now. A count or a clock of their own would show by
  /// two that came in a row, or by a longer run that is not ahead of the front.
  static List<Run> among(Ledger ledger, Costs costs) {
    Run front = ledger.front();
    if (front == null) {
      return List.of();
    }
    List<Run> copies = new ArrayList<>();
    for (Run run : ledger.nearest()) {
      if (isOne(ledger, run, costs)) {
        if (copies.stream().anyMatch(other -> Math.abs(other.lastTurn - run.lastTurn) == 1)) {
          return List.of();
        }
        copies.add(run);
      } else if (!run.isBlind() && run.fromMillis <= front.toMillis && !costs.goesOn(front, run)) {
        return List.of();
      }
    }
    return copies;
  }

  /// Whether a run is a lone position whose time and number are taken.
  static boolean isOne(Ledger ledger, Run run, Costs costs) {
    return mayBe(ledger, run)
        || (run.size == 1 && isTaken(ledger, run, costs) && !mayBeLive(ledger, run, costs));
  }

  /// Whether a position came in place of the front's next or after a silence, or later ones share
  /// its clock.
  private static boolean mayBeLive(Ledger ledger, Run position, Costs costs) {
    Run before = ledger.judged.getLast();
    for (Run run : ledger.nearest()) {
      if (run != position && Strays.shareNewClock(position, run, costs)) {
        return true;
      }
      before =
          run.firstTurn < position.firstTurn && run.arrivedAt > before.arrivedAt ? run : before;
    }
    return position.isTimed()
        && (costs.cameInTurn(before, position)
            || position.cameAfterMillis(before) > 2 * costs.rhythm().intervalMillis());
  }

  /// Whether its device had its time and number when it came. The ends of a judged run show that
  /// only roughly, so they count only where no steady counter would show a gap for it.
  private static boolean isTaken(Ledger ledger, Run position, Costs costs) {
    Run front = ledger.front();
    if (front == null || position.isBlind()) {
      return false;
    }
    for (Run held : ledger.held.near(position)) {
      if (StatedOrder.hadTimeOf(held, position)) {
        return true;
      }
    }
    Rhythm rhythm = costs.rhythm();
    return (position.byTime || rhythm.skips() || !rhythm.steady())
        && (position.reported || position.lastTurn > front.lastTurn)
        && ledger.judged.stream().anyMatch(judged -> judged.spans(position))
        && !costs.goesOn(front, position);
  }

  /// Keeps a position that is no such copy from joining one, unless they show a new clock. With no
  /// times, any number of repeats are kept apart so.
  static Neighbours keepApart(Ledger ledger, Run position, Neighbours near, Costs costs) {
    return near.only(
        other ->
            (other.size > 1 && !(other.seen && other.timeless))
                || !isTaken(ledger, other, costs)
                || isTaken(ledger, position, costs)
                || Strays.shareNewClock(other, position, costs));
  }

  /// Whether a later request has been judged without it. One on the beat of its count gets longer.
  static boolean isPassed(Ledger ledger, Run copy) {
    Run front = ledger.judged.getLast();
    return !mayBe(ledger, copy)
        && front.lastTurn > copy.lastTurn
        && front.arrivedAt - copy.arrivedAt >= Rhythm.BURST_MILLIS;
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
