package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Leap;
import dev.waypost.engine.state.LonePositions;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;

/// The commonest gap: a live device that is [InStep] skips a few numbers, and nothing more comes
/// within the wait but those. Its one held position then needs no ledger. If anything else befalls
/// the device, opening its ledger [enters][#enter] the position there.
final class LoneGap {
  private final World world;
  private final Timeline timeline;
  private final SmallGaps smallGaps;
  private final LonePositions held;
  private final Fix next = new Fix();

  LoneGap(World world, Timeline timeline, SmallGaps smallGaps) {
    this.world = world;
    this.timeline = timeline;
    this.smallGaps = smallGaps;
    held = world.rows.lonePositions;
  }

  /// Holds a position that opens such a gap, or judges the first that it lacks. Returns whether it
  /// did.
  boolean take(Device device, Fix fix) {
    if (!isLive(device, fix)) {
      return false;
    }
    if (device.has(Device.GAPS)) {
      held.get(device, next);
      return fix.seq == device.seq() + 1
          && keepStep(device, next.seq - fix.seq, next.timeMillis - fix.timeMillis)
          && timeline.passIfPlain(device, fix);
    }
    Habits.forgetSkipsIfSteady(device);
    device.set(Device.SWEEP_SOON, false);
    held.hold(device, fix);
    world.count(Counter.HELD);
    world.count(Counter.WAITED);
    return true;
  }

  /// For a position that [InStep#mayTake].
  private static boolean isLive(Device device, Fix fix) {
    long pace = Pace.of(fix.timeMillis, fix.wallMillis);
    return fix.vouched
        && !device.has(Device.BUSY | Device.BEHIND_BACKLOG | Device.FORMER_TIMES)
        && !device.operator().watched
        && keepStep(device, fix.seq - device.seq(), fix.timeMillis - device.timeMillis())
        && Pace.slowerMillis(device.pace(), pace) <= Limits.SMALL_GAP_WAIT_MILLIS
        && Trait.TIMELESS.of(device) == 0
        && Trait.SENDERS_EPOCH.of(device) == Ledgers.tagOf(fix.epoch)
        && (fix.epoch == ABSENT || fix.epoch == device.epoch());
  }

  private static boolean keepStep(Device device, long steps, long millis) {
    return steps > 0
        && steps <= Limits.SMALL_GAP_POSITIONS + 1
        && Trail.isOneBeat(millis / steps, device.usualIntervalMillis());
  }

  /// When the wait of a device with such a gap ends.
  static long deadline(Device device) {
    Fix next = device.rows.lonePositions.peek(device);
    return next.seq == device.seq() + 1
        ? Limits.LONG_AGO
        : device.waitStart(next.arrivedAt) + Limits.SMALL_GAP_WAIT_MILLIS;
  }

  /// Judges the held position, unless that needs the ledger. Returns whether it did.
  boolean release(Device device) {
    held.get(device, next);
    long missing = next.seq - device.seq() - 1;
    if (missing > 0 ? !giveUp(device, missing) : !Timeline.takeNext(device, next)) {
      return false;
    }
    if (missing == 0) {
      letGo(device);
      timeline.offerNext(device, next);
    }
    world.meter.chargeHeld(device);
    return true;
  }

  private boolean giveUp(Device device, long missing) {
    long stepMillis = next.timeMillis - device.timeMillis();
    Link link = new Link(Link.Kind.COUNTS_ON, missing, stepMillis, Link.Hole.NONE);
    if (!keepStep(device, missing + 1, stepMillis)
        || Leap.isShownBy(world, device, next, missing)
        || !smallGaps.mayNote(device, next, link)) {
      return false;
    }
    letGo(device);
    Habits.noteSkip(device, missing, stepMillis);
    next.epoch = device.epoch();
    smallGaps.note(device, next, Ledgers.loosen(device), Ledgers.liveArrivalMillis(device));
    timeline.pass(device, next, link);
    return true;
  }

  private void letGo(Device device) {
    held.letGo(device);
    world.count(Counter.HELD, -1);
    world.releasable--;
  }

  /// Puts a device's lone position in its ledger, as [InStep] would have when it came.
  static void enter(Device device, Ledger ledger) {
    long deadline = deadline(device);
    Fix fix = device.rows.lonePositions.get(device, new Fix());
    device.rows.lonePositions.letGo(device);
    device.set(Device.GAPS, true);
    Run position = Front.runOf(device, fix, ++ledger.turns);
    position.hiddenGapAt = fix.arrivedAt;
    position.gap = new Gap(Gap.Kind.SMALL, fix.arrivedAt, false);
    position.keep(fix, Spill.HEAP);
    ledger.held.add(position);
    ledger.awaited = Ledger.Awaited.SMALL_GAP;
    ledger.awaitedSeq = fix.seq;
    ledger.waitEnd = deadline;
    ledger.deadline = deadline;
    ledger.waiting = 1;
    ledger.unheard.heardMillis = fix.wallMillis;
  }
}
