package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells when positions may be missing though no gap shows. Any number that a counter skips
/// unevenly may be one. With no `seq`, only a steady beat rules that out. Such a position waits as
/// for a small gap.
final class HiddenGaps {
  /// A step is on the beat if it is right to one part in so many.
  private static final int BEAT_PARTS = 8;

  /// No more runs than this are kept apart for the sake of their own waits.
  private static final int MOST_RUNS = 8;

  /// So many among a device's last steps become its usual interval.
  private static final int MISLEADING_GAPS = 2;

  private HiddenGaps() {}

  /// Marks a position that has just come, if others may lie between it and the run before.
  static void note(Device device, Ledger ledger, @Nullable Run before, Run position, Costs costs) {
    boolean hadSetOff = ledger.setOff;
    ledger.setOff = false;
    if (before == null
        || !costs.hasArrivals()
        || position.firstSeq <= before.lastSeq + 1
        || before.isBlind()
        || position.isBlind()
        || !device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED)) {
      return;
    }
    long stepMillis = position.fromMillis - before.toMillis;
    double meters = before.metersTo(position);
    ledger.setOff =
        position.byTime
            && setsOff(device, meters)
            && (ledger.held.isEmpty() || ledger.held.last() == before);
    // Noise can hide the first step of a slow start.
    boolean mayHurry =
        meters > Trail.JITTER_METERS
            && (hadSetOff || (ledger.setOff && meters <= Rhythm.REST_METERS));
    if (position.byTime
        ? (mayHurry || !keepsBeat(device, stepMillis))
            && isWatched(device, stepMillis, position.cameAfterMillis(before))
        : !device.has(Device.RECORDED) || device.follows(Provision.OVERTAKEN_POSITIONS_ARE_HEARD)) {
      position.hiddenGapAt = position.arrivedAt;
    }
  }

  /// When the wait of the first run of a line ends. A recording that has gone on since shows that
  /// we hold back nothing from before it.
  static long deadline(Device device, List<Run> line) {
    long ownEnd = line.getFirst().hiddenGapAt + Limits.SMALL_GAP_WAIT_MILLIS;
    return device.has(Device.RECORDED)
            && line.getLast().arrivedAt >= ownEnd
            && device.follows(Provision.OVERTAKEN_POSITIONS_ARE_HEARD)
        ? ownEnd
        : device.waitStart(line.getFirst().hiddenGapAt) + Limits.SMALL_GAP_WAIT_MILLIS;
  }

  /// Makes a hole of the front's last step, if a position with no `seq` is timed within that. The
  /// step was on the beat, so nothing waited, but what it overtook can still give late visits.
  /// Where earlier times are held already, the clock may have gone back instead.
  static void reveal(World world, Device device, Ledger ledger, Run position) {
    Run front = ledger.front();
    if (front == null
        || !position.byTime
        || !front.byTime
        || position.fromMillis >= front.toMillis
        || !device.follows(Provision.OVERTAKEN_POSITIONS_ARE_HEARD)) {
      return;
    }
    long fromMillis = front.toMillis - Intervals.newestMillis(device.intervals(), false);
    if (position.fromMillis <= fromMillis
        || fromMillis <= front.fromMillis
        || !cameOutOfTurn(position.cameAfterMillis(front), device.usualIntervalMillis())
        || ledger.nearest().stream().anyMatch(held -> held.fromMillis < front.toMillis)
        || !world.hasTrueClock
        || !device.has(Device.PLACED)
        || device.timeMillis() != front.toMillis) {
      return;
    }
    Run last = splitOffLast(front, fromMillis);
    last.judgedEpoch = device.epoch();
    last.outage = LateVisits.rememberLastStep(device, fromMillis);
    ledger.judged.add(last);
  }

  /// One that came when the next was due may be that, by a clock that was set back.
  private static boolean cameOutOfTurn(long afterMillis, long beatMillis) {
    return afterMillis
        < Math.min(beatMillis - Pace.slackMillis(beatMillis), Limits.OUTAGE_WAIT_MILLIS);
  }

  /// Ends a judged run at the time of its last position but one, and returns the last as a run.
  private static Run splitOffLast(Run run, long endMillis) {
    Run last = run.ends();
    last.size = 1;
    last.firstSeq = run.lastSeq;
    last.fromSeq = run.toSeq;
    last.fromMillis = run.toMillis;
    last.fromPlace = run.toPlace;
    last.firstArrivedAt = run.arrivedAt;
    last.firstDatedMillis = run.datedMillis;
    last.rough = false;
    run.size = Math.max(1, run.size - 1);
    run.lastSeq = endMillis;
    run.toSeq = endMillis;
    run.toMillis = endMillis;
    run.toPlace = Run.NOWHERE;
    return last;
  }

  /// Whether a step with no `seq` is a gap by the interval that its device had before its last few
  /// gaps. Those count as intervals, or a device that slows down could never be learned. Both ends
  /// must have come live, so that our clock saw just that step pass.
  static boolean isAnotherGap(Device device, long stepMillis, long seenMillis) {
    return device.has(Device.WATCHED)
        && Math.abs(seenMillis - stepMillis) <= Limits.SMALL_GAP_WAIT_MILLIS
        && device.hasLiveOutages()
        && device.outages().countFresh() >= MISLEADING_GAPS
        && Intervals.missingIn(Intervals.shortestMillis(device.intervals()), stepMillis)
            > Limits.SMALL_GAP_POSITIONS
        && device.follows(Provision.GAPS_IN_A_ROW_LEAVE_HOLES);
  }

  /// Whether a position with no `seq`, so long after the last, has anything to be noted.
  static boolean mayLieBefore(Device device, Fix fix, long stepMillis) {
    return (isAnotherGap(device, stepMillis, fix.arrivedAt - device.heardAt())
            || (!keepsBeat(device, stepMillis)
                && isWatched(device, stepMillis, fix.arrivedAt - device.heardAt()))
            || (!device.has(Device.MOVING)
                && setsOff(
                    device, Ground.meters(device.lonE7(), device.latE7(), fix.lonE7, fix.latE7))))
        && device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED);
  }

  private static boolean setsOff(Device device, double meters) {
    return !device.has(Device.MOVING) && meters > Trail.JITTER_METERS;
  }

  /// For a step that took so long by the device's clock, and by ours. The rows of a recording or a
  /// batch come faster than they were taken, and only the first of them waits.
  private static boolean isWatched(Device device, long stepMillis, long seenMillis) {
    return 2 * seenMillis > stepMillis && device.usualIntervalMillis() > 0;
  }

  /// Whether a run has to wait for them. A counter with a stride shows any gap that is outside it.
  static boolean areAwaited(Run run, Rhythm rhythm) {
    return run.mayHideGap()
        && (run.byTime
            || rhythm.stride() == 0
            || (run.loose
                && (!rhythm.skips()
                    || run.lastSeq - run.firstSeq > (run.size - 1L) * rhythm.stride())));
  }

  private static boolean keepsBeat(Device device, long stepMillis) {
    return isOnBeat(stepMillis, device.usualIntervalMillis())
        && ((isOnBeat(stepMillis, Intervals.shortestMillis(device.intervals()))
                && isOnBeat(stepMillis, Intervals.longestMillis(device.intervals())))
            || Math.abs(stepMillis - Intervals.newestMillis(device.intervals(), false))
                <= stepMillis / 100);
  }

  static boolean isOnBeat(long stepMillis, long beatMillis) {
    return Math.abs(stepMillis - beatMillis) <= beatMillis / BEAT_PARTS;
  }

  /// Whether a position is kept apart from a held run, whose wait it would put off again and again.
  static boolean needsOwnWait(
      Device device, Ledger ledger, Neighbours near, Run position, Rhythm rhythm) {
    Run held = near.below();
    return held != null
        && near.above() == null
        && areAwaited(position, rhythm)
        && position.arrivedAt - held.firstArrivedAt >= Rhythm.BURST_MILLIS
        && ledger.waitEnd <= device.waitStart(position.arrivedAt) + Limits.SMALL_GAP_WAIT_MILLIS
        && !held.seen
        && ledger.held.count() < MOST_RUNS;
  }
}
