package dev.waypost.engine;

import static dev.waypost.engine.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.Limits.RESET_POSITIONS;
import static dev.waypost.model.Position.ABSENT;

import java.util.List;

/// Puts each device's positions in sequence for the [Timeline], once each.
///
/// A position is one of four things. It is next, and goes straight on. It is ahead, and waits in
/// [Gaps]. It is behind: a duplicate, or late. Or it is a stray, which fits the counter neither
/// way, and is kept aside until others show that the counter was reset, or that it was wild.
final class Sequencer {
  private static final int UNUSUAL =
      Device.GAPS | Device.STRAYS | Device.EPOCHS | Device.BY_TIME | Device.SET_ASIDE;

  /// How far a counter may jump that is not known to go up by one, besides a step each millisecond.
  private static final long PLAUSIBLE_SPARSE_JUMP = 1 << 20;

  private final World world;
  private final Timeline timeline;
  private final LateVisits lateVisits;

  Sequencer(World world, Timeline timeline, LateVisits lateVisits) {
    this.world = world;
    this.timeline = timeline;
    this.lateVisits = lateVisits;
  }

  /// Whether a position follows the device's last, with nothing unusual in the way.
  static boolean isNext(Device device, Fix fix) {
    return (device.flags() & (UNUSUAL | Device.STARTED)) == Device.STARTED
        && fix.seq == device.seq() + 1
        && (fix.epoch == ABSENT || fix.epoch == device.epoch());
  }

  void arrive(Device device, Fix fix) {
    if (isNext(device, fix)) {
      fix.epoch = device.epoch();
      timeline.passNext(device, fix);
    } else if (!device.has(Device.SET_ASIDE)) {
      sort(device, fix);
    }
  }

  private void sort(Device device, Fix fix) {
    Mark top = top(device);
    if (top.isOrigin()) {
      fix.epoch = fix.epoch == ABSENT ? 0 : fix.epoch;
      place(device, fix);
      return;
    }
    long epoch = epochOf(device, fix, top);
    int order = Mark.compare(epoch, fix.seq, top.epoch(), top.seq());
    if (order < 0 && epoch == top.epoch() && wraps(device, fix, top)) {
      beginEpoch(device, fix, top);
      epoch++;
    } else if (order > 0 && epoch == top.epoch() && leaps(device, fix, top)) {
      if (isOlder(fix, top)) {
        world.count(Counter.DUPLICATES);
      } else {
        stray(device, fix, top);
      }
      return;
    } else if (order <= 0 && mayRestart(device, fix, epoch, top)) {
      stray(device, fix, top);
      return;
    } else if (order < 0 && mayRestartBeforeHeld(device, fix, epoch, top)) {
      stray(device, fix, device.lastMark());
      return;
    }
    fix.epoch = epoch;
    if (device.has(Device.STRAYS)) {
      dropDisprovedStrays(device, fix, top);
    }
    place(device, fix);
  }

  private static Mark top(Device device) {
    return device.has(Device.GAPS) ? device.gaps().top : device.lastMark();
  }

  private static long epochOf(Device device, Fix fix, Mark top) {
    if (device.has(Device.EPOCHS)) {
      return device.epochs().epochOf(fix, top);
    }
    return fix.epoch == ABSENT ? top.epoch() : fix.epoch;
  }

  private static boolean isOlder(Fix fix, Mark top) {
    return fix.ownTime && fix.timeMillis < top.timeMillis() - CLOCK_TOLERANCE_MILLIS;
  }

  /// The time that the device's own clock shows to have passed since `top`, if it is sane.
  private static long elapsedMillis(Fix fix, Mark top) {
    boolean sane = fix.ownTime && !Timeline.isWild(fix.timeMillis, top.timeMillis());
    return sane ? Math.max(0, fix.timeMillis - top.timeMillis()) : 0;
  }

  private static boolean wraps(Device device, Fix fix, Mark top) {
    long sureMillis = device.has(Device.GAPS) ? device.gaps().sureMillis() : top.timeMillis();
    return !fix.byTime
        && !(fix.ownTime && fix.timeMillis < sureMillis)
        && Epochs.missingAcrossWrap(top.seq(), fix.seq, elapsedMillis(fix, top)) >= 0;
  }

  /// Whether a higher `seq` is further on than the device can have counted.
  private boolean leaps(Device device, Fix fix, Mark top) {
    if (fix.byTime && device.has(Device.BY_TIME)) {
      return (Timeline.isWild(fix.seq, top.seq()) && !Timeline.isFirstDated(fix.seq, top.seq()))
          || (fix.refuted && fix.seq > top.seq() + Limits.FUTURE_TIME_MILLIS);
    }
    long jump = fix.seq - top.seq();
    long elapsed = elapsedMillis(fix, top);
    if (world.hasTrueClock && device.has(Device.KEEPS_TIME)) {
      elapsed =
          Math.clamp(world.wallMillis + CLOCK_TOLERANCE_MILLIS - top.timeMillis(), 0, elapsed);
    }
    return jump
        > (device.has(Device.STEADY)
            ? Epochs.plausibleJump(elapsed)
            : PLAUSIBLE_SPARSE_JUMP + elapsed);
  }

  /// Whether a lower `seq` could be the start of a new epoch.
  private boolean mayRestart(Device device, Fix fix, long epoch, Mark top) {
    if (fix.byTime) {
      return epoch == top.epoch() && Timeline.showsClockReset(device, fix, top, world.wallMillis);
    }
    if (!fix.ownTime || fix.timeMillis <= top.timeMillis() || device.hasSeenTime(fix.timeMillis)) {
      return false;
    }
    boolean awaited =
        device.has(Device.GAPS)
            && device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis)) != null;
    boolean next = device.has(Device.STARTED) && fix.seq == device.seq() + 1;
    return !(awaited && (next || Timeline.isWild(fix.timeMillis, top.timeMillis())));
  }

  /// The same if the restart came during an outage, and the new count has passed the old one, so
  /// that the live positions were taken for the old count's and are held.
  private static boolean mayRestartBeforeHeld(Device device, Fix fix, long epoch, Mark top) {
    return device.has(Device.STARTED)
        && fix.ownTime
        && !fix.byTime
        && fix.epoch == ABSENT
        && epoch == top.epoch()
        && epoch == device.epoch()
        && fix.seq <= device.seq()
        && fix.timeMillis > device.timeMillis()
        && !device.hasSeenTime(fix.timeMillis);
  }

  /// Takes out the held positions, to be sorted again.
  private List<Fix> unhold(Device device) {
    world.count(Counter.HELD, -device.gaps().held.size());
    List<Fix> held = device.gaps().held.takeAll(world.spill);
    device.drop(Device.GAPS);
    return held;
  }

  private void stray(Device device, Fix fix, Mark top) {
    List<Fix> strays = device.strays();
    if (strays.stream().anyMatch(other -> other.seq == fix.seq && agree(other, fix))) {
      world.count(Counter.DUPLICATES);
      return;
    }
    boolean ahead = isAhead(device, fix, top);
    int before = strays.size();
    strays.removeIf(other -> isAhead(device, other, top) != ahead || !agree(other, fix));
    world.count(Counter.WILD, before - strays.size());
    strays.add(fix.copy());
    boolean sane = !Timeline.isWild(fix.timeMillis, top.timeMillis()) && !fix.byTime;
    if (strays.size() < (ahead && sane ? 2 : RESET_POSITIONS)) {
      return;
    }
    List<Fix> adopted = strays.stream().sorted((a, b) -> Long.compare(a.seq, b.seq)).toList();
    device.drop(Device.STRAYS);
    List<Fix> misplaced = top.compareTo(top(device)) < 0 ? unhold(device) : List.of();
    if (!ahead) {
      beginEpoch(device, adopted.getFirst(), top);
    }
    for (Fix each : adopted) {
      each.epoch = ahead ? top.epoch() : top.epoch() + 1;
      each.floor = each.seq == fix.seq ? fix.floor : ABSENT;
      place(device, each);
    }
    for (Fix each : misplaced) {
      each.epoch = ABSENT;
      each.floor = ABSENT;
      sort(device, each);
    }
  }

  private static boolean isAhead(Device device, Fix stray, Mark top) {
    return stray.seq > top.seq() && epochOf(device, stray, top) == top.epoch();
  }

  /// Whether two strays can come from one counter: time runs the way that `seq` does.
  private static boolean agree(Fix a, Fix b) {
    if (!a.ownTime || !b.ownTime) {
      return true;
    }
    int bySeq = Long.compare(a.seq, b.seq);
    int byTime = Long.compare(a.timeMillis, b.timeMillis);
    return (bySeq == byTime || byTime == 0) && !Timeline.isWild(a.timeMillis, b.timeMillis);
  }

  /// The old counter is still running, so strays from before this position were wild. A repeat or a
  /// straggler shows nothing about a stray with a sane time.
  private void dropDisprovedStrays(Device device, Fix fix, Mark top) {
    List<Fix> strays = device.strays();
    boolean advances = fix.compareTo(top) > 0;
    int before = strays.size();
    strays.removeIf(
        stray ->
            (stray.timeMillis <= fix.timeMillis && !precedes(stray, fix, device))
                || (stray.byTime ? advances : Timeline.isWild(stray.timeMillis, top.timeMillis())));
    world.count(Counter.WILD, before - strays.size());
    if (strays.isEmpty()) {
      device.drop(Device.STRAYS);
    }
  }

  /// Whether a position that will be held could be of the same new count as a stray.
  private static boolean precedes(Fix stray, Fix fix, Device device) {
    return device.has(Device.GAPS)
        && fix.seq > device.seq() + 1
        && stray.timeMillis < device.gaps().top.timeMillis()
        && stray.seq <= device.seq();
  }

  private void beginEpoch(Device device, Fix first, Mark top) {
    device.epochs().begin(top, first, device.lastMark().epoch());
    world.count(Counter.RESTARTS);
  }

  /// Handles a position whose place in the sequence is known.
  private void place(Device device, Fix fix) {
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

  private void behind(Device device, Fix fix) {
    if (lateVisits.collect(device, fix) || Missed.take(device, fix)) {
      device.countLate();
      world.count(Counter.LATE);
    } else {
      world.count(Counter.DUPLICATES);
    }
  }

  private void ahead(Device device, Fix fix, Mark mark) {
    Gaps gaps = device.gaps();
    long now = device.arrivalAt();
    boolean beyond = mark.compareTo(gaps.top) > 0;
    Gap gap = beyond ? null : gaps.around(mark);
    if (beyond) {
      gaps.extend(device, mark, now);
    } else if (gap != null) {
      gaps.fill(device, gap, mark, now);
    } else if (!fix.byTime && mark.compareTo(gaps.held.lowest()) >= 0) {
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
    if (first != null && holdsOnlyWild(gaps, first, fix)) {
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
        && first.kind() == Gap.Kind.OUTAGE
        && fix.ownTime
        && heldTime < fix.timeMillis
        && !Timeline.isWild(heldTime, fix.timeMillis);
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
        && !Timeline.isFirstDated(fix.seq, device.seq());
  }

  /// Judges the held positions that no longer have to wait at `now`, by the operator's clock.
  void release(Device device, long now) {
    Gaps gaps = device.gaps();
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
