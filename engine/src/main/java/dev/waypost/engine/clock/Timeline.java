package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.engine.tick.Limits.WILD_TIME_MILLIS;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DoubtfulSteps;
import dev.waypost.engine.state.Extras;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Leap;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Takes positions in sequence, makes sense of their times and accounts for the gaps between them,
/// then hands them to the [Tracker]. What it does depends on that sequence alone, not on how or
/// when the positions arrived, unless the position after a [Leap] fails to come.
public final class Timeline {
  /// Told of each hole that is given up, before the position that follows it is judged.
  public interface OutageListener {
    void givenUp(Device device, Fix next, Link link);
  }

  /// A counter below this can restart and reach its number again within a small gap.
  private static final long YOUNG_SEQ = 48;

  /// A clock that has been behind for no longer than this may be so by a passing fault.
  private static final int BRIEF_INTERVALS = 12;

  /// The size of a step of the clock is a guess, which a change of rate can put out by this much.
  private static final long GUESSED_MILLIS = 5 * Limits.MINUTE;

  /// A live position can get here this much sooner than those before it did.
  private static final long EARLY_MILLIS = 5 * Limits.SECOND;

  private final World world;
  private final Tracker tracker;
  private final OutageListener outages;

  public Timeline(World world, Tracker tracker, OutageListener outages) {
    this.world = world;
    this.tracker = tracker;
    this.outages = outages;
  }

  /// Whether a time falls between the device's last two, whose distance is known to 0.1%.
  private static boolean isInLastStep(Device device, Fix fix) {
    return device.timeMillis() - fix.timeMillis < Intervals.newestMillis(device.intervals(), true);
  }

  /// Takes the position right after the last if its time is plain, and returns whether it was.
  public boolean passIfPlain(Device device, Fix fix) {
    boolean plain = takeNext(device, fix);
    if (plain) {
      tracker.offer(device, fix);
    }
    return plain;
  }

  /// The rest of that, after [#takeNext].
  public void offerNext(Device device, Fix fix) {
    tracker.offer(device, fix);
  }

  /// A step or, if our clock saw far more time pass, that time.
  private static long longerIfUnheard(Device device, Fix fix, long step) {
    long unheard = fix.arrivedAt - device.heardAt();
    return unheard - step > Limits.SMALL_GAP_SPAN_MILLIS ? unheard : step;
  }

  /// Does what [#passIfPlain] does before it calls the tracker, if the position's time is plain.
  /// Otherwise it changes nothing, and returns false.
  public static boolean takeNext(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    long longestStep = fix.vouched ? WILD_TIME_MILLIS : CLOCK_TOLERANCE_MILLIS;
    if (step <= 0
        || step > longestStep
        || fix.refuted
        || device.has(Device.DOUBT | Device.LEAP | Device.BLIND)
        || isBlind(device, fix)) {
      return false;
    }
    if (step > CLOCK_TOLERANCE_MILLIS && Unobserved.isSilence(device, step)) {
      return false;
    }
    if ((step >= Limits.SMALL_GAP_SPAN_MILLIS || fix.seq < YOUNG_SEQ)
        && !fix.byTime
        && step > 3 * device.usualIntervalMillis() / 2
        && Habits.rhythm(device).hasTimeToCountTo(fix.seq, longerIfUnheard(device, fix, step))) {
      return false;
    }
    fix.epoch = device.epoch();
    device.set(Device.STEADY, !fix.byTime);
    Missed.note(device, fix, 0);
    device.setSeq(fix.seq);
    device.setTimeMillis(fix.timeMillis);
    device.setIntervals(Intervals.push(device.intervals(), step));
    device.setPace(Pace.join(device.pace(), paceOf(device, fix), step));
    fix.trusted = true;
    Unobserved.stamp(device, fix);
    if (device.has(Device.WATCHED)) {
      follow(device, fix);
      Retraces.follow(device, fix, step);
    }
    return true;
  }

  private static void follow(Device device, Fix fix) {
    if (device.has(Device.WATCHED) && !GapNotes.has(device) && !Tracker.isUnusable(device, fix)) {
      device.outages().follow(fix);
    }
  }

  /// Whether a position is unusable, so that its time says little of the device's clock. A receiver
  /// with no fix often has no date either.
  private static boolean isBlind(Device device, Fix fix) {
    return Tracker.isUnusable(device, fix)
        && (fix.ownTime || device.follows(Provision.ROWS_WITH_NO_NEWS_CHANGE_NOTHING));
  }

  /// Takes a device's first position.
  public void begin(Device device, Fix fix) {
    device.set(Device.BLIND, isBlind(device, fix));
    device.set(Device.STARTED, true);
    device.setEpoch(fix.epoch);
    device.setSeq(fix.seq);
    device.setMissed(-1);
    trust(device, fix, fix.timeMillis);
    offer(device, fix, 0, -1);
  }

  /// Has a twin take a position whose time and count are known to go on from its last.
  public void retake(Device twin, Fix fix) {
    long missing = fix.seq - twin.seq() - 1;
    long step = fix.timeMillis - twin.timeMillis();
    twin.setSeq(fix.seq);
    twin.setTimeMillis(fix.timeMillis);
    offer(twin, fix, missing, step);
  }

  /// Takes a position beyond the last. Whatever lies between them is given up.
  public void pass(Device device, Fix fix, Link link) {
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
    if (!link.isClosed() && !GapNotes.has(device)) {
      outages.givenUp(device, fix, link);
      Retraces.giveUp(world, device, fix, link);
    }
    long missing = Math.max(link.missing(), link.rebooted() ? 1 : 0);
    long skipped =
        fix.byTime || fix.epoch != device.epoch()
            ? missing
            : Math.max(0, fix.seq - device.seq() - 1);
    Missed.note(device, fix, skipped);
    device.set(Device.STEADY, !fix.byTime && skipped <= Limits.SMALL_GAP_POSITIONS);
    device.setEpoch(fix.epoch);
    device.setSeq(fix.seq);
    boolean setBack = link.kind() == Link.Kind.RELAPSES && fix.timeMillis < device.timeMillis();
    missing = withTimeFor(device, fix, missing);
    if (ignored) {
      passBlind(device, fix, missing);
    } else if (fix.ownTime
        && (setBack
            || Times.isFirstDated(fix.timeMillis, device.timeMillis())
            || (fix.byTime && isSetOn(device, fix))
            || isSetRightAgain(device, fix, missing))) {
      offer(device, fix, missing, followNewClock(device, fix, missing));
    } else if ((Leap.isShownBy(world, device, fix, missing)
            || (fix.ownTime && isSetOn(device, fix) && leavesOurTime(device, fix)))
        && !agreesWithDoubted(device, fix)) {
      device.extras(Device.LEAP).leap = Leap.of(world, device, fix, missing);
    } else {
      offer(device, fix, missing, settleTime(device, fix));
    }
  }

  /// Whether a position shows our time, and goes on from before the times that are in question.
  private static boolean endsDoubt(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    return device.has(Device.DOUBT | Device.LEAP)
        && fix.ownTime
        && fix.vouched
        && step > 0
        && step <= Habits.rhythm(device).reachMillis();
  }

  /// Takes an unusable position's time only if it is the one that was due, or our own.
  private void passBlind(Device device, Fix fix, long missing) {
    long step = fix.timeMillis - device.timeMillis();
    long likely = Intervals.likelyMillis(device.intervals());
    boolean due = step <= (missing + 1.5) * (likely == 0 ? CLOCK_TOLERANCE_MILLIS : likely);
    boolean ours =
        fix.ownTime
            && fix.vouched
            && fix.timeMillis <= world.wallMillis
            && step <= WILD_TIME_MILLIS;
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
      long estimate = estimateMillis(device, fix, leap.missing() + 1);
      doubt(device, fix);
      distrust(fix, Math.max(device.timeMillis(), Math.min(estimate, next.timeMillis)));
      step = -1;
    } else if (isSetOn(device, fix)) {
      step = followNewClock(device, fix, leap.missing());
    } else if (next == null && leap.isTooFarToGoAlone(device)) {
      step = settleLoneLeap(device, fix);
    } else if (step <= WILD_TIME_MILLIS || next == null || !leap.isBorneOutBy(next)) {
      step = settleTime(device, fix);
    } else if (step <= Times.LONGEST_SILENCE_MILLIS && isInOurPast(fix)) {
      trust(device, fix, fix.timeMillis);
    } else {
      step = followNewClock(device, fix, leap.missing());
    }
    if (fix.corrected && step >= 0) {
      // The clock may have been set right all the same, so a jump need not be a device that wakes.
      TrackFilter.noteUnbroken(device.row(), device.filterAt());
    }
    offer(device, fix, leap.missing(), step);
  }

  /// Whether a position is from the future of its device's clock, which has been live. Our clock
  /// then saw no such time pass.
  private boolean isSetOn(Device device, Fix fix) {
    long step = fix.timeMillis - device.timeMillis();
    return world.hasTrueClock
        && !world.aside
        && (Pace.isLive(device.pace()) || showedOurTime(device))
        && device.usualIntervalMillis() > 0
        && (step > Habits.rhythm(device).reachMillis() || leavesOurTime(device, fix))
        && !fix.refuted
        && step <= WILD_TIME_MILLIS
        && Pace.slowerMillis(device.pace(), paceOf(device, fix)) > CLOCK_TOLERANCE_MILLIS;
  }

  /// Whether a live clock that showed our time now shows our future. Any other step that comes
  /// early may only have waited less on its way here.
  private boolean leavesOurTime(Device device, Fix fix) {
    return world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL)
        && isLive(device)
        && Pace.isOurs(device.pace(), CLOCK_TOLERANCE_MILLIS)
        && fix.timeMillis > device.wallAt(fix) + CLOCK_TOLERANCE_MILLIS;
  }

  /// Whether a clock that was set back goes forward by as much again. It need not have been live
  /// for that, but then it must have been set back only just now.
  private boolean isSetRightAgain(Device device, Fix fix, long missing) {
    long behindMillis = -device.clockErrorMillis();
    return behindMillis > 0
        && undoesLastStep(device, fix, missing)
        && (isLive(device) || wasJustSetBack(device, fix) || isBeyondSetBackClock(device, fix))
        && (!world.hasTrueClock
            || Pace.slowerMillis(device.pace(), paceOf(device, fix)) > behindMillis / 2);
  }

  /// Whether a clock that was set back from our time cannot have got to a position's time yet.
  private static boolean isBeyondSetBackClock(Device device, Fix fix) {
    return device.has(Device.LEDGER)
        && fix.timeMillis > device.wallAt(fix) + device.clockErrorMillis() + GUESSED_MILLIS
        && device.ledger().judged.stream()
            .anyMatch(
                run ->
                    run.toMillis > device.timeMillis()
                        && Pace.isOurs(run.pace, CLOCK_TOLERANCE_MILLIS));
  }

  /// Whether its newest position came as it was taken, by our own clock. A device that sends in
  /// batches takes long to show a pace.
  private boolean showedOurTime(Device device) {
    return world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL)
        && Pace.isOurs(device.pace(), Limits.SMALL_GAP_WAIT_MILLIS);
  }

  /// Whether the clock that it left was in use a few positions ago, or our own clock has seen about
  /// as long pass since then as that one has.
  private static boolean wasJustSetBack(Device device, Fix fix) {
    long sinceMillis =
        device.timeMillis()
            - device.clockErrorMillis()
            - BRIEF_INTERVALS * device.usualIntervalMillis();
    return device.has(Device.LEDGER)
        && device.ledger().judged.stream()
            .anyMatch(
                run -> {
                  long seenMillis = fix.arrivedAt - run.arrivedAt;
                  return run.toMillis > sinceMillis
                      || (run.toMillis > device.timeMillis()
                          && run.toMillis + seenMillis > sinceMillis
                          && run.toMillis + seenMillis
                              < fix.timeMillis - device.clockErrorMillis() / 2);
                });
  }

  /// Whether a position goes on from the last by the clock that its device had before this one.
  private boolean undoesLastStep(Device device, Fix fix, long missing) {
    long errorMillis = device.clockErrorMillis();
    long passedMillis = fix.timeMillis - device.timeMillis() + errorMillis;
    return world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL)
        && Math.abs(passedMillis)
            < Math.min(mostPassedMillis(device, fix, missing), Math.abs(errorMillis) / 2);
  }

  private static long mostPassedMillis(Device device, Fix fix, long missing) {
    return Math.max(
            fix.arrivedAt - device.heardAt(),
            fix.byTime ? 0 : Math.min(missing, YOUNG_SEQ) * device.usualIntervalMillis())
        + Habits.rhythm(device).reachMillis()
        + GUESSED_MILLIS;
  }

  /// How many of the positions that seem to be missing a live device can have taken. Where its
  /// counter does not tell, they were reckoned by its own time, which may have leapt.
  private long withTimeFor(Device device, Fix fix, long missing) {
    if (missing <= 1 || !world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL) || !isSetOn(device, fix)) {
      return missing;
    }
    return Math.clamp(Habits.rhythm(device).missingIn(seenMillis(device, fix)), 1, missing);
  }

  /// How long after a live device took its last position another came.
  private static long seenMillis(Device device, Fix fix) {
    long sinceMillis = device.wallAt(fix) - device.timeMillis();
    return sinceMillis - Pace.lagMillis(device.pace(), sinceMillis);
  }

  private static long paceOf(Device device, Fix fix) {
    return Pace.of(fix.timeMillis, device.wallAt(fix));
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
    if ((missing > 0 && Unobserved.isGap(device, fix, step))
        || Unobserved.isSilence(device, step)) {
      Unobserved.add(device, fix.timeMillis, step);
    }
    if (step >= 1 && (missing == 0 || fix.byTime || Habits.measuresGapsByTime(device))) {
      device.setIntervals(Intervals.push(device.intervals(), step));
    }
    Unobserved.stamp(device, fix);
    Retraces.follow(device, fix, step);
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
    if (step < 0
        && !doubted
        && isInLastStep(device, fix)
        && !(world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL) && isLive(device))) {
      resetClock(device, fix, 0); // It was the previous position that ran ahead.
      return -1;
    }
    int doubts = doubt(device, fix);
    long estimate = estimateMillis(device, fix, doubts);
    boolean backFromFuture =
        step < 0
            && device.timeMillis() > world.wallMillis + WILD_TIME_MILLIS
            && fix.timeMillis <= world.wallMillis + CLOCK_TOLERANCE_MILLIS;
    if (undoesLastStep(device, fix, doubts)) {
      goBack(device, fix);
    } else if (doubts == RESET_POSITIONS || backFromFuture) {
      goOver(device, fix, estimate);
    } else {
      distrust(fix, estimate);
    }
    return -1;
  }

  /// When a position was taken, so many steps after the last that was trusted. A live device cannot
  /// have taken it after it came, however seldom it used to report.
  private long estimateMillis(Device device, Fix fix, long steps) {
    long passedMillis = steps * device.usualIntervalMillis();
    if (world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL) && isLive(device)) {
      passedMillis = Math.clamp(seenMillis(device, fix) + EARLY_MILLIS, 0, passedMillis);
    }
    return device.timeMillis() + passedMillis;
  }

  private boolean isLive(Device device) {
    return world.hasTrueClock && !world.aside && Pace.isLive(device.pace());
  }

  /// Notes a doubted time, and returns how many in a row now agree with each other.
  private static int doubt(Device device, Fix fix) {
    boolean agrees = agreesWithDoubted(device, fix);
    Extras extras = device.extras(Device.DOUBT);
    extras.doubts = agrees ? extras.doubts + 1 : 1;
    extras.doubtedMillis = fix.timeMillis;
    return extras.doubts;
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
  private long followNewClock(Device device, Fix fix, long missing) {
    boolean bounded =
        world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL) && world.hasTrueClock && !world.aside;
    // The rest of a batch brings its own times, which must not count twice.
    long storedMillis =
        bounded && device.has(Device.BUSY) ? device.ledger().storedMillis(fix.arrivedAt) : 0;
    long unheardMillis =
        device.has(Device.PLACED) ? fix.arrivedAt - device.heardAt() - storedMillis : 0;
    long step = fix.timeMillis - device.timeMillis();
    if (undoesLastStep(device, fix, missing)) {
      goBack(device, fix);
      return -1;
    }
    long countedMillis =
        (long)
            Math.min((fix.byTime ? 1 : missing + 1.0) * device.usualIntervalMillis(), Limits.DAY);
    // A live position after a silence is timed by our clock, and any other by the usual interval.
    boolean slept =
        world.hasTrueClock
            && !world.aside
            && unheardMillis > countedMillis + Habits.rhythm(device).reachMillis();
    long passedMillis = slept ? unheardMillis : countedMillis;
    if (bounded
        && Pace.isLive(device.pace())
        && !Times.isWild(step, 0)
        && passedMillis > seenMillis(device, fix) + Limits.SMALL_GAP_SPAN_MILLIS) {
      passedMillis = Math.max(0, seenMillis(device, fix));
    }
    passedMillis = step > 0 ? Math.min(passedMillis, step) : passedMillis;
    boolean mayHavePassed =
        step <= WILD_TIME_MILLIS && fix.timeMillis <= world.wallMillis + CLOCK_TOLERANCE_MILLIS;
    if (step > passedMillis && mayHavePassed) {
      DoubtfulSteps.note(device, fix, step - passedMillis);
      world.late.addAfterSilence(device, fix); // A backlog can seem live by chance.
    }
    goOver(device, fix, device.timeMillis() + passedMillis);
    if (slept || (missing > 0 && !fix.byTime)) {
      Unobserved.add(device, fix.timeMillis, passedMillis);
    }
    return -1;
  }

  /// Returns to the clock that the device left, which shows how long it was away.
  private void goBack(Device device, Fix fix) {
    long silenceMillis = fix.timeMillis - device.timeMillis() + device.clockErrorMillis();
    long wokeMillis = firstTimeOnThisClock(device) - device.clockErrorMillis();
    // If it has been live, the time that it was away lies before this clock, and not after it.
    long sleptMillis =
        world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL)
                && isLive(device)
                && Times.isWild(device.clockErrorMillis(), 0)
            ? silenceMillis - Math.max(0, fix.arrivedAt - device.heardAt())
            : 0;
    sleptMillis = Unobserved.isSilence(device, sleptMillis) ? sleptMillis : 0;
    resetClock(device, fix, sleptMillis - device.clockErrorMillis());
    device.setClockErrorMillis(0);
    if (sleptMillis > 0) {
      Unobserved.insertSleep(
          device, wokeMillis + sleptMillis - device.usualIntervalMillis() / 2, sleptMillis);
      silenceMillis -= sleptMillis;
    }
    if (Unobserved.isSilence(device, silenceMillis)) {
      Unobserved.add(device, fix.timeMillis, silenceMillis);
    }
  }

  /// For a clock that is out by years.
  private static long firstTimeOnThisClock(Device device) {
    List<Run> runs = device.has(Device.LEDGER) ? device.ledger().judged.reversed() : List.of();
    return runs.stream()
        .filter(Run::isTimed)
        .mapToLong(run -> run.fromMillis)
        .dropWhile(millis -> Times.isWild(millis, device.timeMillis()))
        .takeWhile(millis -> !Times.isWild(millis, device.timeMillis()))
        .min()
        .orElse(device.timeMillis());
  }

  /// Goes over to the clock of a position that the old clock would have timed at `estimateMillis`.
  private void goOver(Device device, Fix fix, long estimateMillis) {
    long step = fix.timeMillis - device.timeMillis();
    long shiftMillis = fix.timeMillis - estimateMillis;
    long errorMillis = device.clockErrorMillis();
    long silenceMillis = step + errorMillis;
    if (Times.isWild(errorMillis, 0)
        && !Times.isUndated(fix.timeMillis)
        && silenceMillis >= 0
        && silenceMillis <= WILD_TIME_MILLIS) {
      goBack(device, fix);
      return;
    }
    noteClockError(device, fix, shiftMillis);
    resetClock(device, fix, shiftMillis);
  }

  private void noteClockError(Device device, Fix fix, long shiftMillis) {
    boolean wild =
        Times.isWild(shiftMillis, 0) && !Times.isFirstDated(fix.timeMillis, device.timeMillis());
    long errorMillis = device.clockErrorMillis();
    // A small step does not replace the memory of a clock that went plainly wrong.
    boolean plainlyWrong = errorMillis > Limits.FUTURE_TIME_MILLIS || Times.isWild(errorMillis, 0);
    boolean mayBeUndone =
        world.has(Provision.CLOCK_STEPS_ADD_NO_DWELL)
            && !plainlyWrong
            && !Times.isWild(shiftMillis, 0);
    if (wild || fix.refuted || mayBeUndone) {
      device.setClockErrorMillis(shiftMillis);
    } else if (Math.abs(shiftMillis) > Limits.FUTURE_TIME_MILLIS) {
      device.setClockErrorMillis(0);
    }
  }

  /// Goes over to the position's clock, which is `shiftMillis` ahead of the one so far.
  private void resetClock(Device device, Fix fix, long shiftMillis) {
    if (!Times.isWild(shiftMillis, 0)) {
      world.late.addIfOutOfTurn(device, fix);
    }
    tracker.resetClock(device, shiftMillis, fix.timeMillis);
    takeViewBack(device, fix.timeMillis);
    device.set(Device.KEEPS_TIME, false);
    device.setPace(Pace.UNKNOWN);
    trust(device, fix, fix.timeMillis);
  }

  /// A device that has had one position, in no zone, has no pair that could go back in revision. If
  /// that position's date was wild, it starts afresh.
  private void takeViewBack(Device device, long nowMillis) {
    boolean blank =
        device.intervals() == 0
            && device.believedSeq() == device.seq() - 1
            && device.seq() <= 2
            && device.epoch() == 0
            && !device.has(Device.INSIDE | Device.PINS | Device.SUSPECTS);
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
    device.setPace(
        Pace.join(device.pace(), paceOf(device, fix), Intervals.likelyMillis(device.intervals())));
    fix.timeMillis = timeMillis;
    fix.trusted = true;
    device.setTimeMillis(timeMillis);
    device.drop(Device.DOUBT);
  }
}
