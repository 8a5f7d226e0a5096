package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Provision;

/// Some trackers number their reports but not their events. Only the time then orders them all, so
/// it stands in for the counter, as for a [UselessCounter].
final class Unnumbered {
  /// After so many intervals with no number, a device has no counter.
  private static final int UNCOUNTED_INTERVALS = 32;

  private Unnumbered() {}

  /// Notes whether a position that has just come has a `seq`.
  static void note(World world, Device device, Ledger ledger, Fix fix) {
    if (!fix.ownTime || !world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
      return;
    }
    if (ledger.ignoresCounter) {
      if (ledger.isMixed && fix.byTime) {
        ledger.rises = 0;
        ledger.ignoresCounter = !hasNoCounter(device, ledger);
      }
      return;
    }
    ledger.isMixed = isOfOtherKind(device, ledger, fix);
    if (ledger.isMixed) {
      ledger.ignoresCounter = true;
      ledger.rises = 0;
      ledger.ignoredMillis = fix.timeMillis;
      Habits.keepExpectingBacklog(device);
      Run front = ledger.front();
      for (Run run : ledger.held.all()) {
        if (!run.byTime
            && run.isTimed()
            && run.toMillis > fix.timeMillis
            && (front == null || run.fromMillis > front.toMillis)) {
          ledger.held.remove(run);
          ledger.held.add(byTime(world, device, run));
        }
      }
    }
  }

  private static boolean hasNoCounter(Device device, Ledger ledger) {
    Run front = ledger.front();
    long beatMillis = device.usualIntervalMillis();
    return front != null
        && front.byTime
        && beatMillis > 0
        && front.toMillis - ledger.ignoredMillis
            > UNCOUNTED_INTERVALS * Math.max(beatMillis, front.intervalMillis())
        && ledger.held.isEmpty();
  }

  /// Whether it is new, and has a `seq` where the device's newest has none, or the other way round.
  /// Beside a fault of the clock, times would order nothing.
  private static boolean isOfOtherKind(Device device, Ledger ledger, Fix fix) {
    Run front = ledger.front();
    Run newest = ledger.held.isEmpty() ? front : ledger.held.last();
    if (newest == null || !newest.isTimed() || Tracker.isUnusable(device, fix)) {
      return false;
    }
    boolean counts = !newest.byTime || (front != null && !front.byTime) || ledger.rises > 0;
    return fix.byTime == counts
        && ledger.wary == 0
        && (front == null
            || (fix.timeMillis > front.toMillis
                && (newest == front || ledger.held.first().fromMillis > front.toMillis)));
  }

  /// The same positions, with the same wait.
  private static Run byTime(World world, Device device, Run counted) {
    Run run = null;
    for (Fix fix : counted.fixes()) {
      if (Tracker.isUnusable(device, fix)) {
        world.count(Counter.UNUSABLE); // Its time would be its place in the sequence.
        continue;
      }
      fix.epoch = counted.epoch;
      fix.floor = ABSENT;
      fix.ignoreCounter();
      Run position = Front.runOf(device, fix, fix.serial);
      position.keep(fix, world.spill);
      if (run == null) {
        run = position;
      } else {
        run.absorb(position, device.usualIntervalMillis(), world.spill);
      }
    }
    requireNonNull(run).gap = counted.gap;
    run.within = counted.within;
    world.meter.chargeWork(device, (long) Effort.OF_TAKING_APART * run.size);
    return run;
  }
}
