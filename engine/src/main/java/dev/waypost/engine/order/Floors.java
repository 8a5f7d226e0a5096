package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.model.Provision;
import java.util.List;

/// A `floor` is a number of one count. Where the counter has wrapped or restarted in a gap, it says
/// nothing of the other count's numbers, however they compare.
final class Floors {
  /// A floor that is so far above its own position is from before a 16-bit wrap, or a 32-bit one.
  private static final long HALF_A_COUNT = 1 << 15;

  private Floors() {}

  /// Takes the floor off a position that has just come, unless it can be of the latest count.
  static void dropIfOfOtherCount(Device device, Ledger ledger, Fix fix) {
    Run front = ledger.front();
    if (fix.floor == ABSENT || fix.byTime || front == null || !areByCount(device)) {
      return;
    }
    Rhythm rhythm = Habits.rhythm(device);
    Run position = Front.runOf(device, fix, 0);
    Link.Kind kind = rhythm.link(front, position).kind();
    boolean isOfNewCount = kind == Link.Kind.ROLLS_OVER || kind == Link.Kind.RESTARTS;
    SoundPast sound = kind == Link.Kind.RELAPSES ? SoundPast.of(ledger, rhythm) : null;
    if (fix.floor <= 1
        || (isOfNewCount && mayBeOfOldCount(front, fix.floor, fix.seq))
        || (!rhythm.skips() && fix.floor - fix.seq > HALF_A_COUNT)
        || (sound != null && !sound.isWhole() && position.toMillis < sound.sinceMillis())) {
      fix.floor = ABSENT;
    }
  }

  /// For a floor that came with a position of a later count than the front's.
  private static boolean mayBeOfOldCount(Run front, long floor, long seq) {
    return floor > front.lastSeq && floor != seq;
  }

  /// Whether the floor of a position that was judged or dropped bears on the first held run.
  static boolean reachesFromFront(Device device, Ledger ledger, Run next) {
    Run front = ledger.front();
    return front == null
        || !areByCount(device)
        || Habits.rhythm(device).link(front, next).keepsEpoch();
  }

  /// Whether the sender has said that nothing more will come before the first run of a line. One of
  /// a later count says so if nothing is to come before itself.
  static boolean endWait(Device device, Ledger ledger, List<Run> line) {
    Run next = line.getFirst();
    for (Run run : line) {
      if (run.floor != ABSENT && endsWait(device, ledger, next, run)) {
        return true;
      }
    }
    return false;
  }

  private static boolean endsWait(Device device, Ledger ledger, Run next, Run run) {
    if (!areByCount(device) || run.byTime) {
      return run.floor >= next.firstSeq || run.firstSeq < next.firstSeq;
    }
    return run.floor >= Math.min(run.firstSeq, next.firstSeq)
        && (reachesFromFront(device, ledger, run)
            || !mayBeOfOldCount(ledger.judged.getLast(), run.floor, run.lastSeq));
  }

  private static boolean areByCount(Device device) {
    return device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
  }
}
