package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import org.jspecify.annotations.Nullable;

/// The rest of an upload whose last row was taken [InStep], while some positions are held. Rows
/// that count on from it, up or down and on the beat, only make its run longer. They change no
/// wait, and allocate nothing.
///
/// It is forgotten with the tick, so nothing here is saved.
final class SteadyUpload {
  private final World world;
  private final Front front;

  private @Nullable Ledger ledger;
  private int deviceIndex;
  private long tick;
  private long seq;
  private long timeMillis;

  /// The run of the last row, once the next has shown which way it grows.
  private @Nullable Run run;

  /// 1 or -1.
  private int direction;

  /// The gap that it grows into, unless it is the newest run and rises.
  private @Nullable Gap gap;

  // The nearest number and time on the other side of that gap, or else the latest that may come.
  private long endSeq;
  private long endMillis;

  SteadyUpload(World world, Front front) {
    this.world = world;
    this.front = front;
  }

  /// Notes a position that has just been taken in step, with the time that it was sent with.
  void begin(Device device, Ledger own, long firstSeq, long firstMillis) {
    ledger = device.has(Device.GAPS) && own.interrupted == null ? own : null;
    deviceIndex = device.index();
    world.pasts.pin(deviceIndex);
    tick = world.meter.tick();
    seq = firstSeq;
    timeMillis = firstMillis;
    run = null;
  }

  /// For when anything else works on a ledger.
  void end() {
    ledger = null;
  }

  /// Takes a position if it goes on from the last in this way. Otherwise it changes no state.
  boolean goesOn(Device device, Fix fix) {
    Ledger own = ledger;
    if (own == null
        || device.index() != deviceIndex
        || tick != world.meter.tick()
        || Math.abs(fix.seq - seq) != 1) {
      return false;
    }
    Run growing = run == null ? find(device, own, (int) (fix.seq - seq)) : run;
    long sentMillis = fix.timeMillis;
    if (growing == null || !isNext(device, growing, fix)) {
      return false;
    }
    if (growing.rows != null) {
      hold(device, own, growing, fix);
    } else if (!front.takeNext(device, own, fix)) {
      return false;
    }
    if (gap != null && gap.kind() == Gap.Kind.FILLING) {
      own.fillMillis = 0;
    }
    seq += direction;
    timeMillis = sentMillis;
    return true;
  }

  /// The last few positions of a gap may change its wait, so they go the longer way.
  private boolean isNext(Device device, Run growing, Fix fix) {
    return fix.seq == seq + direction
        && direction * (endSeq - fix.seq) > Limits.SMALL_GAP_POSITIONS + 1
        && direction * (endMillis - fix.timeMillis) > 0
        && Trail.isOneBeat(direction * (fix.timeMillis - timeMillis), device.usualIntervalMillis())
        && fix.epoch == growing.epoch
        && InStep.isPlain(device, fix);
  }

  private void hold(Device device, Ledger own, Run growing, Fix fix) {
    device.noteExtrasChanged();
    InStep.lengthen(world, device, own, growing, fix);
    own.awaitedSeq = own.awaitedSeq == seq ? growing.firstSeq : own.awaitedSeq;
    own.waiting++;
    world.count(Counter.HELD);
    world.count(Counter.WAITED);
  }

  /// The run that ends with the last row, if that has done to the wait all that the next would.
  private @Nullable Run find(Device device, Ledger own, int sign) {
    if (!device.has(Device.GAPS)
        || device.ledger() != own
        || !own.held.areFew()
        || Bundles.areHeld(own)
        || Patience.mayProveLoss(device, own)) {

      return null;
    }
    direction = sign;
    Run before = null;
    Run each = own.judged.getLast();
    Run after = own.held.first();
    while (each.lastSeq < seq && after != null) {
      before = each;
      each = after;
      after = own.held.after(each);
    }
    if (sign < 0 && before != null && each.firstSeq == seq) {
      gap = each.gap;
      endSeq = before.lastSeq;
      endMillis = before.toMillis;
    } else if (sign > 0 && each.lastSeq == seq) {
      gap = after == null ? null : after.gap;
      endSeq = after == null ? Long.MAX_VALUE : after.firstSeq;
      endMillis = after == null ? latestMillis(own.judged.getLast(), each) : after.fromMillis;
    } else {
      return null;
    }
    run = gap == null || isNoted(gap, device.arrivalAt()) ? each : null;
    return run;
  }

  private boolean isNoted(Gap filled, long arrivedAt) {
    return filled.kind() == Gap.Kind.SMALL
        || (filled.kind() == Gap.Kind.FILLING
            && filled.has(direction > 0 ? Gap.BELOW : Gap.ABOVE)
            && filled.narrowedAt() == arrivedAt);
  }

  /// A later time would be in our future, or in that of a live run's clock.
  private long latestMillis(Run last, Run newest) {
    if (!world.hasTrueClock) {
      return timeMillis + Limits.WILD_TIME_MILLIS;
    }
    long lagMillis = 0;
    for (long pace : new long[] {last.pace, newest.pace}) {
      if (Pace.isLive(pace)) {
        lagMillis = Math.max(lagMillis, Pace.lagMillis(pace, world.wallMillis - timeMillis));
      }
    }
    return world.wallMillis - lagMillis + Limits.SMALL_GAP_WAIT_MILLIS;
  }
}
