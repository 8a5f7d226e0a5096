package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import org.jspecify.annotations.Nullable;

/// Tells when positions may be missing though no gap shows. With no `seq`, only a steady beat rules
/// that out. Any other position waits as for a small gap.
final class HiddenGaps {
  /// A step is on the beat if it is right to one part in so many.
  private static final int BEAT_PARTS = 8;

  /// No more runs than this are kept apart for the sake of their own waits.
  private static final int MOST_RUNS = 8;

  private HiddenGaps() {}

  /// Marks a position that has just come, if others may lie between it and the run before.
  static void note(Device device, @Nullable Run before, Run position, Costs costs) {
    if (before != null && mayLieBetween(device, before, position, costs)) {
      position.hiddenGapAt = position.arrivedAt;
    }
  }

  private static boolean mayLieBetween(Device device, Run before, Run position, Costs costs) {
    return position.byTime
        && costs.hasArrivals()
        && position.firstSeq > before.lastSeq + 1
        && !before.isBlind()
        && !position.isBlind()
        && mayLieIn(
            device, position.fromMillis - before.toMillis, position.cameAfterMillis(before));
  }

  private static boolean isOnBeat(long stepMillis, long beatMillis) {
    return beatMillis == 0 || Math.abs(stepMillis - beatMillis) <= beatMillis / BEAT_PARTS;
  }

  /// For a step with no `seq` that took so long by the device's clock, and by ours. The rows of a
  /// recording or a batch come faster than they were taken, and only the first of them waits.
  static boolean mayLieIn(Device device, long stepMillis, long seenMillis) {
    long beatMillis = Intervals.shortestMillis(device.intervals());
    long storedMillis = seenMillis - stepMillis;
    boolean keepsBeat =
        isOnBeat(stepMillis, device.usualIntervalMillis())
            && (isOnBeat(stepMillis, beatMillis)
                || isOnBeat(stepMillis, Intervals.newestMillis(device.intervals(), false)));
    return !keepsBeat
        && (4 * stepMillis > 7 * beatMillis
            || 4 * stepMillis < 3 * beatMillis
            || storedMillis > Math.min(beatMillis, Limits.SECOND)
            || !device.has(Device.MOVING))
        && 2 * seenMillis > stepMillis
        && device.usualIntervalMillis() > 0
        && device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED);
  }

  /// Whether joining a held run would cut a position's own wait short.
  static boolean needsOwnWait(Ledger ledger, Neighbours near, Run position) {
    Run held = near.below();
    return held != null
        && near.above() == null
        && position.mayHideGap()
        && position.arrivedAt - held.firstArrivedAt >= Rhythm.BURST_MILLIS
        && ledger.waitEnd <= position.arrivedAt + Limits.SMALL_GAP_WAIT_MILLIS
        && !held.seen
        && ledger.held.count() < MOST_RUNS;
  }
}
