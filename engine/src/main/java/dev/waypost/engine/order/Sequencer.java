package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.clock.Counters;
import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.Gaps;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import java.util.List;

/// Puts each device's positions in sequence for the [Timeline], once each, when [Counters] has
/// given them their places. One that is next goes straight on, one that is ahead waits in [Gaps],
/// and one that is behind is a duplicate, or late.
public final class Sequencer implements Counters.Ordering {
  private final World world;
  private final Timeline timeline;
  private final LateVisits lateVisits;

  public Sequencer(World world, Timeline timeline, LateVisits lateVisits) {
    this.world = world;
    this.timeline = timeline;
    this.lateVisits = lateVisits;
  }

  @Override
  public List<Fix> unhold(Device device) {
    world.count(Counter.HELD, -device.gaps().held.size());
    List<Fix> held = device.gaps().held.takeAll(world.spill);
    device.drop(Device.GAPS);
    return held;
  }

  @Override
  public void passNext(Device device, Fix fix) {
    timeline.passNext(device, fix);
  }

  @Override
  public void place(Device device, Fix fix) {
    Mark mark = fix.mark();
    Mark last = device.lastMark();
    long floor = fix.floor;
    if (mark.compareTo(last) <= 0) {
      behind(device, fix);
    } else {
      device.set(Device.BY_TIME, fix.byTime);
      if (!device.has(Device.GAPS) && Gap.missing(device, last, mark) == 0) {
        timeline.pass(device, fix);
        return;
      }
      ahead(device, fix, mark);
    }
    if (device.has(Device.GAPS)) {
      if (floor != ABSENT) {
        device.gaps().raiseFloor(device, new Mark(mark.epoch(), floor, 0));
      }
      release(device, device.now());
    }
  }

  @Override
  public boolean takeOverrun(Device device, Fix fix, boolean onTime) {
    boolean taken = lateVisits.collectOverrun(device, fix, onTime);
    if (taken) {
      countLate(device, fix);
    }
    return taken;
  }

  private void countLate(Device device, Fix fix) {
    world.late.add(device, fix);
    device.countLate();
    world.count(Counter.LATE);
  }

  private void behind(Device device, Fix fix) {
    if (lateVisits.collect(device, fix) || Missed.take(device, fix)) {
      countLate(device, fix);
    } else {
      world.count(Counter.DUPLICATES);
      if (!Missed.wouldRemember(device, fix)) {
        world.late.add(device, fix);
      }
    }
  }

  private void ahead(Device device, Fix fix, Mark mark) {
    Gaps gaps = device.gaps();
    long now = device.arrivalAt();
    boolean beyond = mark.compareTo(gaps.top) > 0;
    Gap gap = beyond ? null : gaps.around(mark);
    if (beyond) {
      gaps.extend(device, mark, now);
      if (!world.isBeforeV3() && !Tracker.isUnusable(device, fix)) {
        device.set(Device.SWEEP_SOON, false);
      }
    } else if (gap != null) {
      gaps.fill(device, gap, mark, now);
    } else if (!fix.byTime
        && gaps.knowsEveryGap(device)
        && mark.compareTo(gaps.held.lowest()) >= 0) {
      world.count(Counter.DUPLICATES);
      return;
    }
    Gap first = gaps.first();
    if ((first != null && mark.compareTo(first.after()) > 0)
        || (gaps.isInterrupted() && mark.compareTo(gaps.held.lowest()) >= 0)) {
      gaps.held.add(fix, world.spill);
      world.count(Counter.WAITED);
      world.count(Counter.HELD);
      return;
    }
    // A wild `seq` comes with the time that was due, and nothing of its gap has come before.
    boolean mayBeWild =
        world.isBeforeV3()
            || (gap != null
                && gap.kind() != Gap.Kind.OUTAGE
                && gap.kind() != Gap.Kind.FIRST_HEARD
                && gap.before().timeMillis() >= gap.after().timeMillis());
    if (first != null && mayBeWild && holdsOnlyWild(gaps, first, fix)) {
      device.drop(Device.GAPS);
      world.count(Counter.WILD);
      world.count(Counter.HELD, -1);
    }
    pass(device, fix);
  }

  /// Hands on a position beyond the last, by the short way if it is the very next.
  private void pass(Device device, Fix fix) {
    boolean next =
        (device.flags() & (Device.STARTED | Device.BY_TIME)) == Device.STARTED
            && !fix.byTime
            && fix.seq == device.seq() + 1
            && fix.epoch == device.epoch();
    if (next) {
      timeline.passNext(device, fix);
    } else {
      timeline.pass(device, fix);
    }
  }

  /// Whether the one position behind an outage was taken before `fix`, which is next in sequence.
  private static boolean holdsOnlyWild(Gaps gaps, Gap first, Fix fix) {
    long heldTime = first.before().timeMillis();
    return gaps.held.size() == 1
        && first.kind().isOutage()
        && fix.ownTime
        && heldTime < fix.timeMillis
        && !Times.isWild(heldTime, fix.timeMillis);
  }

  /// With no `seq`, a wild time sorts itself after all the others. If it is less than a year ahead,
  /// only its arrival among older positions gives it away.
  private static boolean isLoneWildTime(Device device, Gaps gaps, Fix fix) {
    long step = fix.seq - device.seq();
    return fix.byTime
        && device.has(Device.STARTED)
        && fix.epoch == device.epoch()
        && step
            > (gaps.topCameEarly && !fix.vouched
                ? Limits.FUTURE_TIME_MILLIS
                : Limits.WILD_TIME_MILLIS)
        && !Times.isFirstDated(fix.seq, device.seq());
  }

  /// Judges the held positions that no longer have to wait at `now`, by the operator's clock.
  public void release(Device device, long now) {
    Gaps gaps = device.gaps();
    if (gaps.holdsAll(device, now)) {
      return;
    }
    boolean putOff = world.releasable <= 0 && gaps.held.isLong();
    long giveUpBy = putOff ? Limits.LONG_AGO : now;
    gaps.held.release(
        () -> gaps.limit(device, giveUpBy),
        () -> world.meter.isSpent(device.operator()),
        fix -> {
          world.releasable--;
          world.count(Counter.HELD, -1);
          if (fix.compareTo(device.lastMark()) <= 0) {
            world.count(Counter.DUPLICATES);
          } else if (gaps.held.size() == 0 && isLoneWildTime(device, gaps, fix)) {
            world.count(Counter.WILD);
          } else {
            pass(device, fix);
          }
          world.meter.chargeHeld(device);
        },
        world.spill);
    if (gaps.held.size() == 0) {
      device.drop(Device.GAPS);
    } else if (gaps.isInterrupted()) {
      world.meter.putOff(device);
    }
  }
}
