package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.engine.tick.Limits.WILD_TIME_MILLIS;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Extras;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Leap;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import org.jspecify.annotations.Nullable;

/// Takes positions in sequence, makes sense of their times and accounts for the gaps between them,
/// then hands them to the [Tracker]. What it does depends on that sequence alone, not on how or
/// when the positions arrived, unless the position after a [Leap] fails to come.
public final class Timeline {
  /// Told of each outage that is given up, before the position that follows it is judged.
  public interface OutageListener {
    void givenUp(Device device, Mark after, Fix next);
  }

  private static final long GPS_ROLLOVER_MILLIS = 1024 * 7 * Limits.DAY;

  private final World world;
  private final Tracker tracker;
  private final OutageListener outages;

  public Timeline(World world, Tracker tracker, OutageListener outages) {
    this.world = world;
    this.tracker = tracker;
    this.outages = outages;
  }

  /// For a device with no `seq`: whether a time before `top` shows a reset clock rather than an old
  /// position. It does if the week number rolled over, or if the device leapt into our future and
  /// this is a time that it leapt over.
  static boolean showsClockReset(Device device, Fix fix, Mark top, long wallMillis) {
    long rolledBack = fix.seq + GPS_ROLLOVER_MILLIS - top.seq();
    if (rolledBack > 0 && rolledBack < WILD_TIME_MILLIS) {
      return true;
    }
    boolean leaptOver =
        top.timeMillis() < top.seq()
            ? fix.seq > top.timeMillis()
            : Times.isWild(fix.seq, top.seq())
                ? !device.hasSeenTime(fix.seq)
                : isInLastStep(device, fix, device.isBeforeV3());
    return leaptOver
        && fix.compareTo(device.lastMark()) < 0
        && top.seq() > wallMillis + Limits.HOUR
        && fix.seq <= wallMillis + CLOCK_TOLERANCE_MILLIS;
  }

  /// Whether a time falls between the device's last two, whose distance is known to 0.1%.
  private static boolean isInLastStep(Device device, Fix fix, boolean ifUnsure) {
    return device.timeMillis() - fix.timeMillis
        < Intervals.newestMillis(device.intervals(), ifUnsure);
  }

  /// The same as [#pass], for the position right after the last.
  public void passNext(Device device, Fix fix) {
    if (takeNext(device, fix)) {
      tracker.offer(device, fix);
    } else {
      pass(device, fix);
    }
  }

  /// Does what [#passNext] does before it calls the tracker, if the position's time is plain.
  /// Otherwise it changes nothing, and returns false.
  public static boolean takeNext(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    long longestStep = fix.vouched ? WILD_TIME_MILLIS : CLOCK_TOLERANCE_MILLIS;
    if (step < 0
        || step > longestStep
        || fix.refuted
        || device.has(Device.DOUBT | Device.LEAP | Device.BLIND)
        || isBlind(device, fix)) {
      return false;
    }
    if (step == 0
        ? !device.isV1()
        : (step > CLOCK_TOLERANCE_MILLIS && Unobserved.isSilence(device, step))) {
      return false;
    }
    if (step >= Limits.SMALL_GAP_SPAN_MILLIS && mayHideRestart(device, fix)) {
      return false;
    }
    fix.epoch = device.epoch();
    boolean counted = !fix.byTime || device.isV1();
    device.set(Device.STEADY, counted);
    device.setSeq(fix.seq);
    device.setTimeMillis(fix.timeMillis);
    device.setIntervals(Intervals.push(device.intervals(), step));
    device.setMissed(counted ? Missed.afterNext(device.missed()) : device.missed());
    follow(device, fix);
    fix.trusted = true;
    Unobserved.stamp(device, fix);
    return true;
  }

  /// Whether the device had time to restart and count up to its next number again.
  private static boolean mayHideRestart(Device device, Fix fix) {
    return !device.isBeforeV3()
        && !fix.byTime
        && fix.mark().mayBeCountedUpToSince(device.timeMillis(), device.usualIntervalMillis());
  }

  private static void follow(Device device, Fix fix) {
    if (device.has(Device.OUTAGES) && !device.isBeforeV3() && !Tracker.isUnusable(device, fix)) {
      device.outages().follow(fix);
    }
  }

  /// Whether a position is unusable, so that its time says little of the device's clock. A receiver
  /// with no fix often has no date either.
  static boolean isBlind(Device device, Fix fix) {
    return Tracker.isUnusable(device, fix) && fix.ownTime && !device.isBeforeV3();
  }

  /// Takes a position beyond the last. Whatever lies between them is given up.
  public void pass(Device device, Fix fix) {
    follow(device, fix);
    boolean blind = isBlind(device, fix);
    boolean ignored = blind && !endsDoubt(device, fix);
    if (!ignored) {
      endLeap(device, fix);
      takeBackBlindTime(device, fix);
    } else if (fix.seq != device.seq() + 1 || fix.epoch != device.epoch()) {
      endLeap(device, null);
    }
    device.set(Device.BLIND, blind);
    Mark last = device.lastMark();
    Mark mark = fix.mark();
    boolean measurable = last.isOrigin() || Gap.kindOf(device, last, mark) != Gap.Kind.UNMEASURED;
    long skipped = measurable ? Gap.skipped(device, last, mark) : 0;
    if (skipped > 0 && !fix.byTime && last.epoch() == fix.epoch && !world.isV1()) {
      Habits.noteSkip(device, skipped, fix.timeMillis - last.timeMillis());
    }
    long missing = measurable ? Gap.missing(device, last, mark) : 0;
    device.setMissed(Missed.after(device.missed(), last, fix, skipped));
    if (missing > 0
        ? Gap.kindOf(device, last, mark) == Gap.Kind.OUTAGE
            || (fix.ownTime && Gap.mayHideOutage(device, last, mark))
        : fix.ownTime
            && !blind
            && Gap.mayHideUncounted(device, last, mark, fix.arrivedAt - device.heardAt())) {
      outages.givenUp(device, last, fix);
    }
    device.setEpoch(fix.epoch);
    device.setSeq(fix.seq);
    if (last.isOrigin()) {
      device.set(Device.STARTED, true);
      trust(device, fix, fix.timeMillis);
      offer(device, fix, 0, -1);
      return;
    }
    device.set(Device.STEADY, !fix.byTime && skipped <= Limits.SMALL_GAP_POSITIONS);
    boolean setBack =
        Gap.resetBetween(device, last, mark) == Epochs.Kind.SET_BACK
            && fix.timeMillis < device.timeMillis();
    if (ignored) {
      passBlind(device, fix, missing);
    } else if (fix.ownTime
        && (setBack
            || Times.isFirstDated(fix.timeMillis, device.timeMillis())
            || (fix.byTime && isSetRight(device, fix)))) {
      offer(device, fix, missing, followNewClock(device, fix));
    } else if (Leap.isShownBy(world, device, fix, missing) && !agreesWithDoubted(device, fix)) {
      device.extras(Device.LEAP).leap = Leap.of(world, device, fix, missing);
    } else {
      offer(device, fix, missing, settleTime(device, fix));
    }
  }

  /// Whether a position shows our time, and goes on from before the times that are in question.
  private static boolean endsDoubt(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    return device.has(Device.DOUBT | Device.LEAP)
        && fix.vouched
        && step > 0
        && step <= Repeats.reachMillis(device);
  }

  /// Takes an unusable position's time only if it is the one that was due, or our own.
  private void passBlind(Device device, Fix fix, long missing) {
    long step = fix.timeMillis - device.timeMillis();
    long likely = Intervals.likelyMillis(device.intervals());
    boolean due = step <= (missing + 1.5) * (likely == 0 ? CLOCK_TOLERANCE_MILLIS : likely);
    boolean ours = fix.vouched && fix.timeMillis <= world.wallMillis && step <= WILD_TIME_MILLIS;
    if (step >= 0 && (due || ours) && !device.has(Device.DOUBT | Device.LEAP)) {
      trust(device, fix, fix.timeMillis);
      offer(device, fix, missing, step);
    } else {
      offer(device, fix, missing, -1);
    }
  }

  /// Lets a usable position be earlier than the unusable ones before it.
  private static void takeBackBlindTime(Device device, Fix fix) {
    if (device.has(Device.BLIND) && fix.timeMillis < device.timeMillis()) {
      long usableMillis =
          device.has(Device.SUSPECTS)
              ? device.suspect(device.suspectCount() - 1, new Fix()).timeMillis
              : device.believedTimeMillis();
      device.setTimeMillis(Math.min(device.timeMillis(), Math.max(usableMillis, fix.timeMillis)));
    }
  }

  /// Rules on the device's [Leap], if it has one, by the position after it or for want of any.
  public void endLeap(Device device, @Nullable Fix next) {
    if (!device.has(Device.LEAP)) {
      return;
    }
    Leap leap = device.leap();
    Fix fix = leap.fix();
    device.drop(Device.LEAP);
    long step = fix.timeMillis - device.timeMillis();
    if (next != null && leap.isUndoneBy(next, device.timeMillis())) {
      long estimate = device.timeMillis() + (leap.missing() + 1) * device.usualIntervalMillis();
      doubt(device, fix);
      distrust(fix, Math.max(device.timeMillis(), Math.min(estimate, next.timeMillis)));
      step = -1;
    } else if (leap.missing() == 0 && isSetRight(device, fix)) {
      step = followNewClock(device, fix);
    } else if (next == null && !world.isV1() && leap.isTooFarToGoAlone(device)) {
      step = settleLoneLeap(device, fix);
    } else if (step <= WILD_TIME_MILLIS || next == null || !leap.isBorneOutBy(next)) {
      step = settleTime(device, fix);
    } else if (step <= Times.LONGEST_SILENCE_MILLIS && isInOurPast(fix)) {
      trust(device, fix, fix.timeMillis);
    } else {
      step = followNewClock(device, fix);
    }
    if (fix.corrected && step >= 0) {
      // The clock may have been set right all the same, so a jump need not be a device that wakes.
      TrackFilter.noteUnbroken(device.row(), device.filterAt());
    }
    offer(device, fix, leap.missing(), step);
  }

  /// Whether a device leapt to our time while it was reporting at its own pace.
  private static boolean isSetRight(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    return fix.corrected
        && Pace.isLive(device)
        && device.usualIntervalMillis() > 0
        && step > Repeats.reachMillis(device)
        && step > fix.arrivedAt - device.heardAt() + CLOCK_TOLERANCE_MILLIS;
  }

  /// A time that nothing bears out stands unless it is in our future, but it proves no linger.
  private long settleLoneLeap(Device device, Fix fix) {
    fix.refuted =
        world.hasTrueClock && fix.timeMillis > world.wallMillis + Limits.FUTURE_TIME_MILLIS;
    long step = settleTime(device, fix);
    fix.trusted = false;
    return step;
  }

  /// A leap of years that lands on our present or beyond is a clock being set, not a recording.
  private boolean isInOurPast(Fix fix) {
    return !world.hasTrueClock || fix.timeMillis < world.wallMillis - Limits.HOUR;
  }

  /// Hands on a position that was taken `step` after the last, or at an unknown time if that is -1.
  private void offer(Device device, Fix fix, long missing, long step) {
    world.count(Counter.GAPS_GIVEN_UP, missing > 0 ? 1 : 0);
    if (missing > 0 || Unobserved.isSilence(device, step)) {
      Unobserved.add(device, fix.timeMillis, step);
    }
    if (step >= (world.isV1() ? 0 : 1) && (missing == 0 || fix.byTime)) {
      device.setIntervals(Intervals.push(device.intervals(), step));
    }
    Unobserved.stamp(device, fix);
    tracker.offer(device, fix);
  }

  /// Gives the position a time that does not go back or leap. Returns how long after the previous
  /// one it was taken, or -1 if that is unknown.
  private long settleTime(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    boolean doubted = device.has(Device.DOUBT);
    if (!fix.ownTime && step < 0) {
      trust(device, fix, device.timeMillis());
      return -1;
    }
    long longestStep = fix.vouched && !doubted ? Times.LONGEST_SILENCE_MILLIS : WILD_TIME_MILLIS;
    boolean refuted = fix.refuted && step > Limits.FUTURE_TIME_MILLIS;
    if (step >= -CLOCK_TOLERANCE_MILLIS && step <= longestStep && !refuted) {
      long unheard =
          doubted ? step - device.extras(Device.DOUBT).doubts * device.usualIntervalMillis() : 0;
      if (Unobserved.isSilence(device, unheard)) {
        Unobserved.add(device, fix.timeMillis, unheard);
      }
      trust(device, fix, Math.max(fix.timeMillis, device.timeMillis()));
      return doubted || step < 0 ? -1 : step;
    }
    if (step < 0 && !doubted && isInLastStep(device, fix, true)) {
      resetClock(device, fix, 0); // It was the previous position that ran ahead.
      return -1;
    }
    int doubts = doubt(device, fix);
    long estimate = device.timeMillis() + doubts * device.usualIntervalMillis();
    boolean backFromFuture =
        step < 0
            && device.timeMillis() > world.wallMillis + WILD_TIME_MILLIS
            && fix.timeMillis <= world.wallMillis + CLOCK_TOLERANCE_MILLIS;
    if (doubts == RESET_POSITIONS || backFromFuture) {
      goOver(device, fix, estimate);
    } else {
      distrust(fix, estimate);
    }
    return -1;
  }

  /// Notes a doubted time, and returns how many in a row now agree with each other.
  private static int doubt(Device device, Fix fix) {
    boolean agrees = agreesWithDoubted(device, fix);
    Extras extras = device.extras(Device.DOUBT);
    extras.doubts = agrees ? extras.doubts + 1 : 1;
    extras.doubtedMillis = fix.timeMillis;
    return extras.doubts;
  }

  /// Whether a position repeats one of the last, whose times are doubted.
  static boolean isDoubted(Device device, Fix fix) {
    return device.has(Device.DOUBT)
        && fix.seq > device.seq() - device.extras(Device.DOUBT).doubts
        && fix.timeMillis <= device.extras(Device.DOUBT).doubtedMillis;
  }

  private static boolean agreesWithDoubted(Device device, Fix fix) {
    if (!device.has(Device.DOUBT)) {
      return false;
    }
    long doubtedMillis = device.extras(Device.DOUBT).doubtedMillis;
    return fix.timeMillis >= doubtedMillis && !Times.isWild(fix.timeMillis, doubtedMillis);
  }

  private void distrust(Fix fix, long estimateMillis) {
    world.count(Counter.DOUBTED_TIMES);
    fix.timeMillis = estimateMillis;
    fix.trusted = false;
  }

  /// Takes the position's time as that of a new clock. Returns -1, as the step is unknown.
  private long followNewClock(Device device, Fix fix) {
    goOver(device, fix, device.timeMillis() + device.usualIntervalMillis());
    return -1;
  }

  /// Goes over to the clock of a position that the old clock would have timed at `estimateMillis`.
  private void goOver(Device device, Fix fix, long estimateMillis) {
    long step = fix.timeMillis - device.timeMillis();
    if (fix.byTime ? step > 0 : (step < 0 && world.isV1())) {
      device.rememberTimes();
    }
    long shiftMillis = fix.timeMillis - estimateMillis;
    long errorMillis = device.clockErrorMillis();
    long silenceMillis = step + errorMillis;
    if (Times.isWild(errorMillis, 0)
        && !Times.isUndated(fix.timeMillis)
        && silenceMillis >= 0
        && silenceMillis <= WILD_TIME_MILLIS) {
      // It is back on the clock that it left, which shows how long it was away.
      resetClock(device, fix, -errorMillis);
      device.setClockErrorMillis(0);
      if (Unobserved.isSilence(device, silenceMillis)) {
        Unobserved.add(device, fix.timeMillis, silenceMillis);
      }
      return;
    }
    if (!world.isBeforeV3()) {
      noteClockError(device, fix, shiftMillis);
    }
    resetClock(device, fix, shiftMillis);
  }

  private static void noteClockError(Device device, Fix fix, long shiftMillis) {
    boolean wild =
        Times.isWild(shiftMillis, 0) && !Times.isFirstDated(fix.timeMillis, device.timeMillis());
    if (wild || fix.refuted) {
      device.setClockErrorMillis(shiftMillis);
    } else if (Math.abs(shiftMillis) > Limits.FUTURE_TIME_MILLIS) {
      device.setClockErrorMillis(0);
    }
  }

  /// Goes over to the position's clock, which is `shiftMillis` ahead of the one so far.
  private void resetClock(Device device, Fix fix, long shiftMillis) {
    boolean back = !fix.byTime && fix.timeMillis < device.timeMillis();
    if (back && !world.isV1() && !world.aside && !Repeats.startsRun(device, fix)) {
      long sinceMillis = fix.timeMillis - Repeats.reachMillis(device);
      Repeats.noteGoingBack(device, device.lastMark(), new Mark(fix.epoch, fix.seq, sinceMillis));
    }
    tracker.resetClock(device, shiftMillis, fix.timeMillis);
    if (!world.isBeforeV3()) {
      takeViewBack(device, fix.timeMillis);
    }
    if (device.has(Device.EPOCHS) && !fix.byTime) {
      device.epochs().clockSetBack(fix.timeMillis, world.isBeforeV3() ? Long.MAX_VALUE : fix.epoch);
    }
    device.set(Device.KEEPS_TIME, false);
    Pace.forget(device);
    trust(device, fix, fix.timeMillis);
  }

  /// A device that has had one position, in no zone, has no pair that could go back in revision. If
  /// that position's date was wild, it starts afresh.
  private void takeViewBack(Device device, long nowMillis) {
    boolean blank =
        device.intervals() == 0
            && device.believedSeq() == device.seq() - 1
            && device.seq() <= Fingerprint.HIGH
            && !device.has(Device.INSIDE | Device.PINS | Device.EPOCHS | Device.SUSPECTS);
    boolean wild = device.viewTimeMillis() > nowMillis + WILD_TIME_MILLIS;
    device.takeViewBack(nowMillis);
    if (blank && wild && device.viewTimeMillis() > nowMillis) {
      device.setView(0, 0, nowMillis);
      device.unplace();
    } else if (device.canGiveUpRevisions(nowMillis)) {
      if (device.has(Device.SUSPECTS | Device.TENTATIVE)) {
        tracker.presume(device);
      }
      device.giveUpRevisions(nowMillis);
    }
  }

  private static void trust(Device device, Fix fix, long timeMillis) {
    fix.timeMillis = timeMillis;
    fix.trusted = true;
    device.setTimeMillis(timeMillis);
    device.drop(Device.DOUBT);
  }
}
