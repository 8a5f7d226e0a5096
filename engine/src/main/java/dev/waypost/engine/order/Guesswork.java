package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Guess;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Checks what became of positions beside a fault, and names the stretch where that does not add
/// up. It decides nothing and knows nothing of how the order was found, so it also catches the
/// mistakes that no rule of the search foresees. `journal/naming-guesses.md` has what each check
/// catches.
record Guesswork(World world) {
  /// For a position that is judged next. Where its clock steps, all rests on the rest fitting. A
  /// counter must not skip more than our clock saw time for. With none, a clock that goes back, or
  /// leaves no time for the way, must have lasted long enough to be no wild time among the others.
  void checkStep(Device device, Run front, Run position, Link link, Rhythm rhythm) {
    long stepMillis = link.stepMillis();
    if (position.byTime) {
      boolean goesBack = stepMillis < 0 && -stepMillis < Neighbours.WILD_MILLIS;
      // What came at one moment has no rows of two clocks, so a jump from it is only a glitch.
      boolean mayMixClocks =
          front.arrivedAt - front.firstArrivedAt >= Rhythm.BURST_MILLIS
              && Trail.isTooSoon(front, position, rhythm);
      if ((goesBack || mayMixClocks)
          && rhythm.missingIn(front.toMillis - front.fromMillis) + 2 < Patience.RELAPSE_POSITIONS) {
        name(device, Guess.Cause.ORDER, front.times(), position);
      }
      return;
    }
    boolean restartsAhead =
        link.kind() == Link.Kind.RESTARTS
            && Pace.isLive(front.pace)
            && stepMillis > rhythm.reachMillis();
    long skipped = stepMillis < 0 ? link.missing() : restartsAhead ? position.firstSeq - 1 : 0;
    if (skipped > Limits.SMALL_GAP_POSITIONS
        && world.hasTrueClock
        && rhythm.missingIn(position.cameAfterMillis(front)) == 0) {
      name(device, Guess.Cause.ORDER, endOf(front), position);
    }
  }

  /// For the next position of a late backlog. With no `seq`, only places show the way across a
  /// clock that goes back, so they must be a step apart. What is missing may be by either clock.
  void checkLateStep(Device device, @Nullable Run last, Run position, Link link) {
    if (last != null
        && position.byTime
        && link.stepMillis() < 0
        && last.metersTo(position)
            > Trail.JITTER_METERS + Trail.ordinaryMeters(Habits.rhythm(device))) {
      long reachMillis = Habits.rhythm(device).reachMillis();
      LongStream beside =
          LongStream.of(last.toMillis + reachMillis, position.fromMillis - reachMillis);
      name(device, Guess.Cause.ORDER, beside, position);
    }
  }

  /// For a gap in a late backlog. If another clock has had those times too, the rows that seem to
  /// be missing may have come, and passed for copies.
  void checkLateGap(Device device, Run last, Run position) {
    if (position.byTime
        && device.has(Device.LEDGER)
        && device.ledger().judged.stream()
            .anyMatch(
                run -> run.fromMillis < position.fromMillis && run.toMillis > last.toMillis)) {
      name(device, Guess.Cause.ORDER, endOf(last), position);
    }
  }

  /// For a run that is put in a hole. If it had come by the time that the hole was left, and a
  /// fault lies there, then it was passed over by mistake either then or now.
  void checkLate(Device device, Ledger ledger, Run run, @Nullable Run before, Run after) {
    Costs costs = Costs.of(world, device, ledger);
    if (before != null
        && !run.seen
        && !run.isBlind()
        && costs.hasArrivals()
        && run.firstArrivedAt < after.firstArrivedAt + Limits.SMALL_GAP_WAIT_MILLIS
        && !(costs.goesOn(before, after)
            && costs.goesOn(before, run)
            && costs.goesOn(run, after))) {
      name(device, Guess.Cause.ORDER, endOf(before), run);
    }
  }

  /// For a run that is dropped as wild. A few positions may well be, but no more.
  void checkWild(Device device, Run run) {
    if (!run.isBlind()
        && run.size >= (run.byTime ? Patience.RELAPSE_POSITIONS : Limits.RESET_POSITIONS)) {
      name(device, Guess.Cause.LEFT_OUT, LongStream.empty(), run);
    }
  }

  private static LongStream endOf(Run run) {
    return run.times().skip(1);
  }

  private void name(Device device, Guess.Cause cause, LongStream beside, Run run) {
    world.guesses.name(device, LongStream.concat(beside, run.times()), cause);
  }
}
