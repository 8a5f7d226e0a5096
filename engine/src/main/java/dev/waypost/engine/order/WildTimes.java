package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.storage.Spill;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds the positions whose time alone is wrong. Left as it is, such a one would pay for a step of
/// the clock, which sound runs could then be put behind for nothing.
final class WildTimes {
  private WildTimes() {}

  /// Dates a held one whose number and arrival agree on when it was taken, or forgets the time of
  /// one at the front. Returns whether there was any. Its row keeps the time that it was sent with.
  static boolean dateOne(Ledger ledger, Costs costs) {
    if (!canTell(ledger.front(), costs)) {
      return false;
    }
    if (forgetFront(ledger, costs)) {
      return true;
    }
    Run front = ledger.judged.getLast();
    for (Run wild : ledger.nearest()) {
      if (wild.isLone() && areFarApart(front, wild)) {
        for (Run after : ledger.held.near(wild)) {
          if (areFarApart(wild, after)
              && (wild.toMillis > after.fromMillis || wild.toMillis < front.toMillis)
              && costs.goesOn(front, after)
              && dateBy(after, wild, ledger, costs)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /// Forgets the time of one at the front, and returns whether there was one.
  static boolean forgetFront(Ledger ledger, Costs costs) {
    return canTell(ledger.front(), costs)
        && ledger.judged.getLast().isLone()
        && forgetLastByHeld(ledger, costs.rhythm());
  }

  private static boolean canTell(@Nullable Run front, Costs costs) {
    return front != null && front.isTimed() && costs.hasArrivals() && costs.rhythm().measured();
  }

  /// A held run counts only if its counter and its clock agree on how much is missing.
  private static boolean forgetLastByHeld(Ledger ledger, Rhythm rhythm) {
    Run last = ledger.judged.getLast();
    Run before = ledger.judged.get(Math.max(0, ledger.judged.size() - 2));
    for (Run run :
        before.isTimed() && areFarApart(before, last) ? ledger.nearest() : List.<Run>of()) {
      Link link = rhythm.link(before, run);
      if (link.missing() > last.size
          && link.missing() == rhythm.missingIn(link.stepMillis())
          && forgetLast(ledger, run, rhythm)) {
        return true;
      }
    }
    return false;
  }

  /// Takes the last judged position into the run before it, if a later run shows that only its time
  /// was wild. Returns whether it does.
  static boolean forgetLast(Ledger ledger, Run later, Rhythm rhythm) {
    List<Run> runs = ledger.judged;
    Run last = runs.getLast();
    if (runs.size() < 2
        || last.fromSeq != last.toSeq
        || last.byTime
        || last.outage != 0
        || !last.isTimed()) {
      return false;
    }
    Run before = runs.get(runs.size() - 2);
    boolean wild =
        rhythm.isNext(before, last)
            && later.isTimed()
            && (last.toMillis < before.toMillis || last.toMillis > later.fromMillis)
            && later.fromMillis > before.toMillis
            && (last.lastSeq < later.firstSeq
                || rhythm.link(before, later).kind() == Link.Kind.ROLLS_OVER);
    if (wild) {
      runs.removeLast();
      ledger.spent.add(last.ends());
      last.forgetTimes();
      before.absorb(last, rhythm.intervalMillis(), Spill.HEAP);
    }
    return wild;
  }

  private static boolean areFarApart(Run before, Run after) {
    return after.isTimed()
        && !after.byTime
        && Math.abs(after.fromMillis - before.toMillis) > Neighbours.WILD_MILLIS;
  }

  private static boolean dateBy(Run after, Run wild, Ledger ledger, Costs costs) {
    Link link = costs.rhythm().link(wild, after);
    long intervalMillis = costs.rhythm().intervalMillis();
    long steps = link.missing() + 1 + wild.lastSeq - wild.toSeq + after.fromSeq - after.firstSeq;
    long dueMillis = after.fromMillis - steps * intervalMillis;
    long cameMillis = wild.toMillis + Pace.slowerMillis(wild.pace, after.pace);
    if ((link.kind() != Link.Kind.COUNTS_ON && link.kind() != Link.Kind.ROLLS_OVER)
        || dueMillis <= ledger.judged.getLast().toMillis
        || dueMillis >= after.fromMillis
        || !(costs.isCurrent(after) || Trail.isInReach(wild, after, steps * intervalMillis))
        || Math.abs(cameMillis - dueMillis) > Pace.slackMillis(intervalMillis)) {
      return false;
    }
    ledger.held.remove(wild);
    ledger.spent.add(wild.ends());
    wild.fromMillis = dueMillis;
    wild.toMillis = dueMillis;
    wild.pace = after.pace;
    ledger.held.add(wild);
    return true;
  }
}
