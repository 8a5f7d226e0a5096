package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Guess;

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

  /// For a run that is judged since it has not run out in time. A long replay looks the same, up to
  /// the last time that was judged, so all of that is named.
  static void nameIfUnproven(World world, Device device, Ledger ledger, Run run, Costs costs) {
    if (mayBeReplay(ledger, run, costs)) {
      long lastMillis = Math.max(run.toMillis, ledger.judged.getLast().toMillis);
      world.guesses.name(device, run.fromMillis, lastMillis, Guess.Cause.MAY_BE_A_REPLAY);
    }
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
