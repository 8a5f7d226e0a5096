package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;

/// Positions with judged times, where a look-up has found no track left to compare them with. A
/// replay runs out, at the latest at the last judged position, and a clock that was set back goes
/// on. So unless they came in the device's turn, they are given time to run out.
final class DroppedTrack {
  private DroppedTrack() {}

  /// Until when a run waits for that.
  static long deadline(Ledger ledger, Run run, Costs costs) {
    return mayBeReplay(ledger, run, costs)
        ? Math.min(run.firstArrivedAt + Limits.LONGEST_WAIT_MILLIS, end(ledger, costs))
        : Limits.LONG_AGO;
  }

  static boolean hasRunOut(Ledger ledger, Run run, Costs costs, long now) {
    return mayBeReplay(ledger, run, costs) && now >= end(ledger, costs);
  }

  private static boolean mayBeReplay(Ledger ledger, Run run, Costs costs) {
    return run.untracked && run.seen && !costs.cameInTurn(ledger.judged.getLast(), run);
  }

  private static long end(Ledger ledger, Costs costs) {
    return costs.rhythm().reachMillis()
        + ledger.nearest().stream()
            .filter(run -> run.seen)
            .mapToLong(run -> run.arrivedAt)
            .max()
            .orElse(Limits.LONG_AGO);
  }
}
