package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Reading;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;

/// Puts the runs of a late backlog in order, and gives their positions places in the sequence.
/// Those must lie between the two ends of the outage, which were judged without knowing of any
/// restart within it. So a count that has no epoch of its own borrows numbers from the one before.
final class LateOrder {
  /// A backlog in more runs than this has gaps as a rule, and is not looked at for being whole.
  private static final int FEW_RUNS = 8;

  private LateOrder() {}

  /// The runs in order, or none if they are many.
  static List<Run> few(Outage outage, Rhythm rhythm) {
    return outage.late.count() <= FEW_RUNS && outage.to != null
        ? sorted(outage, rhythm)
        : List.of();
  }

  private static List<Run> sorted(Outage outage, Rhythm rhythm) {
    List<Run> runs = outage.late.all();
    Run to = requireNonNull(outage.to);
    return runs.size() > 1 && outage.late.areFew() && !rises(outage, rhythm)
        ? Placement.between(outage.from, runs, to, new Costs(rhythm, null, false, 0))
        : runs;
  }

  /// Whether numbers and times rise from one end of the outage to the other, which leaves no other
  /// order to look for.
  static boolean rises(Outage outage, Rhythm rhythm) {
    List<Run> runs = outage.late.all();
    runs.add(requireNonNull(outage.to));
    return rhythm.rules().has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)
        && (outage.from == null || SoundPast.precedes(outage.from, runs.getFirst()))
        && SoundPast.rise(runs);
  }

  /// Whether the runs are few, and reach both ends of the outage.
  static boolean mayBeWhole(Outage outage, Rhythm rhythm) {
    boolean begun = outage.from == null;
    boolean ended = false;
    for (Run run : outage.late.count() <= FEW_RUNS ? outage.late.all() : List.<Run>of()) {
      begun = begun || isClosed(requireNonNull(outage.from), run, rhythm);
      ended = ended || isClosed(run, requireNonNull(outage.to), rhythm);
    }
    return begun && ended;
  }

  /// Whether the runs join up, from one end of the outage to the other.
  static boolean isWhole(Outage outage, Rhythm rhythm) {
    return joinUp(outage, sorted(outage, rhythm), rhythm);
  }

  private static boolean joinUp(Outage outage, List<Run> runs, Rhythm rhythm) {
    Run before = outage.from;
    for (Run run : runs) {
      if (before == null ? run.byTime || run.firstSeq > 1 : !isClosed(before, run, rhythm)) {
        return false;
      }
      before = run;
    }
    return before != null && isClosed(before, requireNonNull(outage.to), rhythm);
  }

  /// Where only times tell, a backlog that was taken faster than usual is measured by its own.
  private static boolean isClosed(Run before, Run after, Rhythm rhythm) {
    Link link = rhythm.link(before, after);
    long ownMillis = (after.rows == null ? before : after).intervalMillis();
    boolean estimated = after.byTime || rhythm.skips();
    boolean inStep =
        after.isFoundAfter(before)
            || Trail.areInStep(before, after, rhythm)
            || (rhythm.rules().has(Provision.LATE_BACKLOG_IS_WHOLE_ACROSS_A_WRAP)
                && rhythm.wraps(before, after)
                && link.stepMillis() > 0
                && rhythm.missingIn(link.stepMillis()) == 0)
            || before.metersTo(after) <= Trail.NOISE_METERS
            || (link.stepMillis() >= 0
                && rhythm.missingIn(link.stepMillis()) == 0
                && !Trail.breaks(before, after));
    return link.isClosed() && inStep && (!estimated || 2 * link.stepMillis() <= 3 * ownMillis);
  }

  /// Whether what seems an outage between two positions is only a step of the clock. The places or
  /// a counter's stride show that, or else our own clock, which saw the whole outage last so much
  /// less.
  static boolean isClockStep(Outage outage, Run before, Run after, Rhythm rhythm) {
    if (after.isFoundAfter(before)) {
      return true;
    }
    Link link = rhythm.link(before, after);
    boolean mayHaveRestarted =
        link.kind() == Link.Kind.ROLLS_OVER
            && link.missing() > Limits.SMALL_GAP_POSITIONS
            && rhythm.rules().has(Provision.OUR_CLOCK_SHOWS_AN_OUTAGE_BEFORE_A_RESTART);
    if (!after.byTime && rhythm.stride() > 0 && !mayHaveRestarted) {
      return link.missing() <= Limits.SMALL_GAP_POSITIONS;
    }
    Fix previous = outage.previous;
    if (previous == null) {
      return false;
    }
    long unheardMillis = outage.next.arrivedAt - previous.arrivedAt;
    long setMillis = outage.next.timeMillis - previous.timeMillis - unheardMillis;
    return unheardMillis > rhythm.intervalMillis()
        && link.stepMillis() > setMillis
        && rhythm.missingIn(link.stepMillis() - setMillis) <= Limits.SMALL_GAP_POSITIONS;
  }

  /// Starts to read a backlog, which keeps its positions since more may come.
  static Reading begin(Outage outage, Rhythm rhythm, long version, Spill spill) {
    List<Run> runs = sorted(outage, rhythm);
    Reading reading = new Reading(version);
    reading.whole =
        joinUp(outage, runs, rhythm) && runs.stream().noneMatch(run -> run.byTime || run.loose);
    reading.last = outage.from;
    reading.lastMark = outage.after;
    long epoch = outage.next.epoch;
    Run after = requireNonNull(outage.to);
    int breaks = 0;
    for (Run run : runs.reversed()) {
      breaks += rhythm.link(run, after).keepsEpoch() ? 0 : 1;
      Run part = run.ends();
      part.rows = requireNonNull(run.rows).copy(spill);
      part.judgedEpoch = breaks;
      reading.rest.addFirst(part);
      after = run;
    }
    // So far each has the number of breaks after it.
    long first = outage.from == null ? epoch : outage.after.epoch();
    int most =
        breaks + (outage.from == null || rhythm.link(outage.from, after).keepsEpoch() ? 0 : 1);
    for (Run part : reading.rest) {
      long later = part.judgedEpoch;
      part.judgedEpoch =
          later == 0 ? epoch : Math.max(first, Math.min(first + most - later, epoch - 1));
    }
    return reading;
  }

  /// The place of a position after the last. Its own `seq` is kept if that is in order.
  static Mark place(Outage outage, Mark last, long epoch, Fix fix) {
    boolean bounded = epoch == outage.next.epoch;
    long seq = fix.seq;
    if (epoch == last.epoch()) {
      boolean moves = !bounded || last.compareTo(outage.after) == 0;
      seq = Math.max(seq, last.seq() + (moves ? 1 : 0));
    }
    long most =
        Math.max(outage.next.seq - 1, epoch == last.epoch() ? last.seq() : Math.min(0, seq));
    return new Mark(epoch, bounded ? Math.min(seq, most) : seq, fix.timeMillis);
  }
}
