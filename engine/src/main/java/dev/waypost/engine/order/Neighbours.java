package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The runs of a set that another goes on from, lies within, or leads up to.
record Neighbours(@Nullable Run below, @Nullable Run around, @Nullable Run above) {
  static final long WILD_MILLIS = 30 * Limits.MINUTE;

  static Neighbours of(Run run, Runs runs, Rhythm rhythm) {
    Run below = null;
    Run around = null;
    Run above = null;
    boolean wary = rhythm.measured() && (run.byTime || runs.count() > 1);
    for (Run other : runs.near(run)) {
      if (rhythm.adjoins(other, run)) {
        boolean better = below == null || isBetter(other, below, run);
        below = better && !(wary && Trail.parts(other, run, rhythm)) ? other : below;
      } else if (rhythm.fits(other, run)) {
        around = other;
      } else if (rhythm.adjoins(run, other)) {
        boolean better = above == null || isBetter(other, above, run);
        above = better && !(wary && Trail.parts(run, other, rhythm)) ? other : above;
      }
    }
    return new Neighbours(below, around, above);
  }

  /// The one that is nearer in time or else came last. With no counter to say that the clock is the
  /// same, the one that came last.
  private static boolean isBetter(Run other, Run best, Run run) {
    long furtherMillis =
        run.byTime || !run.isTimed() ? 0 : apartMillis(other, run) - apartMillis(best, run);
    return furtherMillis < 0 || (furtherMillis == 0 && other.lastTurn > best.lastTurn);
  }

  private static long apartMillis(Run one, Run run) {
    return one.isTimed()
        ? Math.max(run.fromMillis - one.toMillis, one.fromMillis - run.toMillis)
        : Limits.DAY;
  }

  /// Whether a run has the next number of the one below.
  boolean countsOn(Run run) {
    return below != null
        && below.lastSeq < run.firstSeq
        && (!run.timeless
            || below.lastSeq + 1 == run.firstSeq
            || run.cameAfterMillis(below) >= Rhythm.BURST_MILLIS);
  }

  boolean isEmpty() {
    return below == null && around == null && above == null;
  }

  Neighbours only(Predicate<Run> wanted) {
    return new Neighbours(
        below != null && wanted.test(below) ? below : null,
        around != null && wanted.test(around) ? around : null,
        above != null && wanted.test(above) ? above : null);
  }

  Neighbours withBelow(@Nullable Run other) {
    return new Neighbours(other, around, above);
  }

  Neighbours withAround(@Nullable Run other) {
    return new Neighbours(below, other, above);
  }

  /// Adds the run to the set, as one with these, and returns the result. That keeps the gap before
  /// the lowest of them that was in the set.
  Run join(Run run, Runs runs, Rhythm rhythm, Spill spill) {
    Run host = around != null ? around : below != null ? below : above;
    if (host == null) {
      runs.add(run);
      return run;
    }
    runs.extend(host, run, rhythm.intervalMillis(), spill);
    if (host == below && above != null && !Trail.parts(host, above, rhythm)) {
      runs.remove(above);
      runs.extend(host, above, rhythm.intervalMillis(), spill);
    }
    return host;
  }

  /// Makes one run of a position whose time alone is wrong and the two runs on either side of it.
  /// Returns whether there was such a one. It is added to `spent`, so that its copies are known.
  static boolean bridgeWildTime(Runs runs, List<Run> spent, Rhythm rhythm, Spill spill) {
    List<Run> some = runs.count() < 3 ? List.of() : runs.outermost(null);
    for (Run wild : some) {
      for (int i = 1; wild.isLone() && !wild.byTime && i < some.size(); i++) {
        Run before = some.get(i - 1);
        Run after = some.get(i);
        if (rhythm.isNext(before, wild)
            && rhythm.isNext(wild, after)
            && isOneApart(before, after, rhythm)
            && !Trail.breaks(before, wild)
            && !Trail.breaks(wild, after)
            && !Trail.liesOffTheWay(before, wild, after)
            && (wild.firstSeq > Limits.RESET_POSITIONS
                || before.firstTurn < wild.firstTurn == wild.firstTurn < after.firstTurn)
            && isFarOut(wild, before, some)) {
          runs.remove(wild);
          runs.remove(after);
          if (wild.isTimed()) {
            spent.add(wild.ends());
          }
          wild.forgetTimes();
          runs.extend(before, wild, rhythm.intervalMillis(), spill);
          runs.extend(before, after, rhythm.intervalMillis(), spill);
          return true;
        }
      }
    }
    return false;
  }

  /// Whether a position is timed well outside all longer runs, and so is of no other count.
  private static boolean isFarOut(Run wild, Run before, List<Run> runs) {
    List<Run> longer =
        runs.stream().filter(run -> (!run.isLone() || run == before) && run.isTimed()).toList();
    return !wild.isTimed()
        || longer.stream().allMatch(run -> wild.toMillis < run.fromMillis - WILD_MILLIS)
        || longer.stream().allMatch(run -> wild.toMillis > run.toMillis + WILD_MILLIS);
  }

  private static boolean isOneApart(Run before, Run after, Rhythm rhythm) {
    Link link = rhythm.link(before, after);
    return link.isPlain()
        && link.hole() == Link.Hole.NONE
        && link.stepMillis() <= rhythm.reachMillis();
  }
}
