package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Epochs.Kind;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.Gaps;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Gives each position its epoch and `seq`, whatever the device's counter and clock do, and hands
/// it to the [Ordering]. Wherever new positions stop going up in order, a new epoch begins.
///
/// | A position that does not go on from the highest | Is kept | Until |
/// |---|---|---|
/// | Is timed later, or leaps: a stray | By [Strays] | Three show a restart, or a counter that is no use |
/// | Has the same `seq` and time | By [Repeats] | Three at different places show both to be stuck |
/// | Seems old | By [Repeats] | Five show a [Relapse] |
public final class Counters {
  /// The stage that follows.
  public interface Ordering {
    /// Handles the position right after the last.
    void passNext(Device device, Fix fix);

    /// Handles a position whose place in the sequence is known.
    void place(Device device, Fix fix);

    /// Keeps a position if it is late backlog that is numbered beyond its outage. One that shows
    /// our time may be from a corrected clock, so it must keep the old count's rhythm exactly.
    boolean takeOverrun(Device device, Fix fix, boolean onTime);

    /// Takes out the held positions, to be sorted again.
    List<Fix> unhold(Device device);
  }

  private static final int UNUSUAL =
      Device.GAPS | Device.STRAYS | Device.EPOCHS | Device.REPEATS | Device.BY_TIME;

  private final World world;
  private final Ordering ordering;
  private final Strays aside;

  public Counters(World world, Ordering ordering) {
    this.world = world;
    this.ordering = ordering;
    aside = new Strays(world);
  }

  /// Whether a position follows the device's last, with nothing unusual in the way.
  public static boolean isNext(Device device, Fix fix) {
    int flags = device.flags() & (UNUSUAL | Device.STARTED);
    boolean follows =
        flags == Device.STARTED
            ? fix.seq == device.seq() + 1
            : flags == (Device.STARTED | Device.BY_TIME) && isNextByTime(device, fix);
    return follows && (fix.epoch == ABSENT || fix.epoch == device.epoch());
  }

  private static boolean isNextByTime(Device device, Fix fix) {
    long step = fix.seq - device.seq();
    return fix.byTime
        && step > 0
        && step <= Limits.HOUR
        && !device.isV1()
        && Habits.isTimely(device, step);
  }

  public void arrive(Device device, Fix fix) {
    if ((fix.byTime || device.has(Device.BY_TIME))
        && Timeline.isBlind(device, fix)
        && !isInOutage(device, fix)) {
      world.count(Counter.UNUSABLE); // Its time would be its place in the sequence.
      Habits.noteNoFix(device, fix);
    } else if (wouldStartBlind(device, fix)) {
      world.count(Counter.UNUSABLE);
    } else if (takesOverrun(device, fix)) {
      reconsider(device, fix, device.top(), null); // Its clock may have been set back instead.
    } else if (isNext(device, fix)) {
      fix.epoch = device.epoch();
      if (fix.timeMillis <= device.timeMillis()
          && fix.ownTime
          && !world.isBeforeV3()
          && !Timeline.isBlind(device, fix)) {
        Repeats.noteNew(device, fix);
      }
      ordering.passNext(device, fix);
    } else if (isPlainlyAwaited(device, fix)) {
      fix.epoch = device.epoch();
      ordering.place(device, fix);
    } else {
      sort(device, fix);
    }
  }

  /// Whether a position with no fix and no date would go before all that wait to be the device's
  /// first. Its `seq` may as well be that of a later count.
  private static boolean wouldStartBlind(Device device, Fix fix) {
    return !device.has(Device.STARTED)
        && device.has(Device.GAPS)
        && fix.epoch == ABSENT
        && Timeline.isBlind(device, fix)
        && fix.seq < device.gaps().held.lowest().seq()
        && Times.isWild(fix.timeMillis, device.top().timeMillis());
  }

  /// Deals with a position that is timed within a given-up outage although its `seq` is higher, as
  /// when the counter restarted in that outage and has yet to pass the old one.
  private boolean takesOverrun(Device device, Fix fix) {
    if (!device.has(Device.OUTAGES)
        || world.isBeforeV3()
        || fix.epoch != ABSENT
        || fix.timeMillis >= device.timeMillis()
        || Timeline.isBlind(device, fix)) {
      return false;
    }
    Fix placed = fix.copy();
    placed.epoch = device.epoch();
    return ordering.takeOverrun(device, placed, isOnTime(fix));
  }

  /// Whether a position with no `seq` is timed within an outage whose backlog is awaited.
  private static boolean isInOutage(Device device, Fix fix) {
    if (!fix.byTime || !device.has(Device.BY_TIME) || !device.has(Device.GAPS)) {
      return false;
    }
    Gap gap = device.gaps().around(new Mark(device.epoch(), fix.seq, fix.timeMillis));
    return gap != null && gap.kind().isOutage() && gap.before().epoch() == gap.after().epoch();
  }

  /// Whether a position lies between the last and the highest by both its `seq` and its time, as a
  /// backlog's do, with nothing else unusual in the way.
  private static boolean isPlainlyAwaited(Device device, Fix fix) {
    if ((device.flags() & (UNUSUAL | Device.STARTED)) != (Device.GAPS | Device.STARTED)) {
      return false;
    }
    Gaps gaps = device.gaps();
    return fix.epoch == ABSENT
        && fix.ownTime
        && gaps.top.epoch() == device.epoch()
        && fix.seq > device.seq()
        && fix.seq < gaps.top.seq()
        && !fix.byTime
        && fix.timeMillis <= gaps.top.timeMillis()
        && Epochs.missingAcrossWrap(gaps.top.seq(), fix.seq, 0) < 0;
  }

  private void sort(Device device, Fix fix) {
    Mark top = device.top();
    if (!world.isV1()) {
      Repeats.noteFirst(device, fix);
    }
    if (top.isOrigin()) {
      place(device, fix, fix.epoch == ABSENT ? 0 : fix.epoch);
      return;
    }
    if (hasRecovered(device, fix, top)) {
      adopt(device, List.of(fix), Kind.RECOVERY, top);
      return;
    }
    if (isOfSkippedCount(device, fix, top)) {
      restartBeforeHeld(device, fix, top);
      return;
    }
    Mark overtaken = overtakenBy(device, fix);
    if (overtaken != null) {
      restartAtHeld(device, overtaken);
      top = device.top();
    }
    long epoch = epochOf(device, fix, top);
    if (world.isV1() || !takesRepeat(device, fix, epoch, top)) {
      sortByCounter(device, fix, epoch, top);
    }
  }

  /// The first of the held positions into whose numbers a backlog counts on, if it is timed well
  /// before them. They are then of a later count.
  private @Nullable Mark overtakenBy(Device device, Fix fix) {
    Gap gap = device.has(Device.GAPS) && !world.isBeforeV3() ? device.gaps().firstRestart() : null;
    boolean overtakes =
        gap != null
            && fix.ownTime
            && !fix.byTime
            && fix.epoch == ABSENT
            && device.top().epoch() == gap.after().epoch()
            && device.gaps().held.lowest().compareTo(gap.before()) <= 0
            && fix.seq >= gap.before().seq()
            && fix.timeMillis > gap.after().timeMillis()
            && fix.timeMillis < gap.before().timeMillis()
            && gap.after().isInRhythmWith(fix, device.usualIntervalMillis(), Limits.MINUTE)
            && !Timeline.isBlind(device, fix);
    return gap != null && overtakes ? gap.before() : null;
  }

  private void restartAtHeld(Device device, Mark first) {
    List<Fix> later = placeHeldBefore(device, first);
    later.getFirst().epoch = ABSENT;
    adopt(device, later.subList(0, 1), Kind.RESTART, device.top());
    sortAgain(device, later.subList(1, later.size()));
  }

  /// Takes out the held positions from `first` on, and returns them.
  private List<Fix> placeHeldBefore(Device device, Mark first) {
    List<Fix> later = new ArrayList<>();
    for (Fix each : ordering.unhold(device)) {
      each.floor = ABSENT;
      if (each.compareTo(first) < 0) {
        ordering.place(device, each);
      } else {
        later.add(each);
      }
    }
    return later;
  }

  /// Whether backlog shows another count before the newest, of which nothing has been judged yet.
  /// One that counts on from the highest may be live, from a clock that was set back.
  private boolean isOfSkippedCount(Device device, Fix fix, Mark top) {
    return !world.isBeforeV3()
        && device.has(Device.EPOCHS)
        && device.has(Device.STARTED)
        && top.epoch() == device.epoch() + 1
        && fix.epoch == ABSENT
        && !fix.byTime
        && device.epochs().kindOf(top.epoch()) == Kind.RESTART
        && device.epochs().hidesCountOf(fix)
        && (fix.seq <= top.seq() || fix.seq > top.seq() + RESET_POSITIONS)
        && !Timeline.isBlind(device, fix)
        && !device.has(Device.STRAYS | Device.DOUBT | Device.LEAP)
        && !Repeats.mayHaveGoneBack(device, fix);
  }

  /// Gives a position the newest count's epoch, and that count the next.
  private void restartBeforeHeld(Device device, Fix fix, Mark top) {
    List<Fix> later = placeHeldBefore(device, new Mark(top.epoch(), 0, 0));
    device.epochs().undo();
    world.count(Counter.RESTARTS, -1);
    fix.floor = ABSENT;
    adopt(device, List.of(fix), Kind.RESTART, device.top());
    later.getFirst().epoch = ABSENT;
    adopt(device, later.subList(0, 1), Kind.RESTART, device.top());
    later.subList(1, later.size()).forEach(each -> place(device, each, top.epoch() + 1));
  }

  /// The same as [#sort], for a position that has proved to be new.
  private void sortAsNew(Device device, Fix fix) {
    if (world.isBeforeV3()) {
      sort(device, fix);
      return;
    }
    Mark top = device.top();
    long epoch = epochOf(device, fix, top);
    if (epoch == top.epoch() && Repeats.ties(fix, top)) {
      takeTie(device, fix, top);
    } else {
      sortByCounter(device, fix, epoch, top);
    }
  }

  /// Whether a counter that was no use has gone up for long enough to be used again.
  private static boolean hasRecovered(Device device, Fix fix, Mark top) {
    return device.has(Device.EPOCHS)
        && device.has(Device.BY_TIME)
        && !fix.byTime
        && fix.ownTime
        && fix.timeMillis > top.timeMillis()
        && device
            .epochs()
            .countsSteadily(fix.seq, device.isBeforeV3() ? Long.MAX_VALUE : Epochs.SPARSE_JUMP)
        && !device.has(Device.GAPS | Device.STRAYS)
        && fix.timeMillis - top.timeMillis() <= Repeats.reachMillis(device)
        && Repeats.formerEpoch(device, fix, top.epoch(), top) < 0;
  }

  /// Deals with a position if it is known, or from before the device went back, or a tie.
  private boolean takesRepeat(Device device, Fix fix, long epoch, Mark top) {
    if (fix.epoch != ABSENT && epoch > top.epoch()) {
      return false;
    }
    if (Repeats.recognises(device, fix, top)) {
      world.count(Counter.DUPLICATES);
      return true;
    }
    long former = Repeats.formerEpoch(device, fix, epoch, top);
    if (former >= 0) {
      Mark end = world.isBeforeV3() ? top : device.repeats().runStart;
      if (Mark.compare(former, fix.seq, end.epoch(), end.seq()) < 0) {
        placeAsOld(device, fix, former, top);
      } else {
        world.count(Counter.DUPLICATES);
        reconsider(device, fix, top, null);
      }
      return true;
    }
    if (epoch != top.epoch()) {
      return false;
    }
    if (!Repeats.ties(fix, top)) {
      return catchesUp(device, fix, top);
    }
    takeTie(device, fix, top);
    return true;
  }

  private void takeTie(Device device, Fix fix, Mark top) {
    List<Fix> distinct = Repeats.tie(device, fix, top);
    world.count(Counter.DUPLICATES, distinct.isEmpty() ? 1 : 0);
    if (distinct.isEmpty() && !world.isBeforeV3()) {
      weighStale(device, top, false);
    }
    for (Fix each : distinct) {
      each.floor = ABSENT;
      adopt(device, List.of(each), Kind.TIE, device.top());
    }
  }

  /// Judges a new position after those that it shows to have been new too, if there are any.
  private boolean catchesUp(Device device, Fix fix, Mark top) {
    List<Fix> run = Relapse.leadingTo(device, fix, top);
    if (run.isEmpty()) {
      return false;
    }
    Repeats.takeBack(device, run);
    if (world.isBeforeV3()) {
      sortByCounter(device, run.getFirst(), top.epoch(), top);
    } else {
      sortAsNew(device, run.getFirst());
    }
    run.subList(1, run.size()).forEach(each -> sortAsNew(device, each));
    if (world.isBeforeV3() || !Repeats.recognises(device, fix, device.top())) {
      sortAsNew(device, fix);
    }
    return true;
  }

  private void sortByCounter(Device device, Fix fix, long epoch, Mark top) {
    int order = Mark.compare(epoch, fix.seq, top.epoch(), top.seq());
    if (order < 0
        && epoch == top.epoch()
        && wraps(device, fix, top)
        && !aside.areContinuedBy(device, fix)) {
      beginEpoch(device, fix, Kind.RESTART, top);
      place(device, fix, epoch + 1);
    } else if (order > 0 && epoch == top.epoch() && leaps(device, fix, top)) {
      if (isOlder(fix, top) && !followsCorrection(device, fix)) {
        world.count(Counter.DUPLICATES);
        reconsider(device, fix, top, null);
      } else {
        stray(device, fix, top);
      }
    } else if (order <= 0 && mayRestart(device, fix, epoch, top)) {
      stray(device, fix, top);
    } else if (order < 0 && mayRestartBeforeHeld(device, fix, epoch, top)) {
      stray(device, fix, device.lastMark());
    } else if (order < 0 && isTooLateForItsGap(device, fix, epoch, top)) {
      world.count(Counter.DUPLICATES);
      reconsider(device, fix, top, null);
    } else if (order <= 0) {
      placeAsOld(device, fix, epoch, top);
    } else if (epoch == top.epoch() && aside.areCompletedBy(device, fix, top)) {
      List<Fix> run = new ArrayList<>(device.strays());
      run.add(fix);
      adopt(device, run, Kind.RESTART, top);
    } else {
      place(device, fix, epoch);
    }
  }

  private void place(Device device, Fix fix, long epoch) {
    Mark top = device.top();
    fix.epoch = epoch;
    if (device.has(Device.STRAYS)) {
      aside.dropDisproved(device, fix, top);
    }
    handOn(device, fix);
  }

  private void handOn(Device device, Fix fix) {
    if (!world.isV1() && fix.compareTo(device.top()) > 0) {
      Repeats.noteNew(device, fix);
    }
    ordering.place(device, fix);
  }

  private void placeAsOld(Device device, Fix fix, long epoch, Mark top) {
    long sendersEpoch = fix.epoch;
    Mark mark = new Mark(epoch, fix.seq, fix.timeMillis);
    boolean taken =
        Mark.compare(epoch, fix.seq, device.lastMark().epoch(), device.seq()) <= 0
            || (!fix.byTime && isHeld(device, mark));
    place(device, fix, epoch);
    if (taken && !world.isV1()) {
      Outage outage = Repeats.outageOf(device, fix, top);
      fix.epoch = sendersEpoch;
      reconsider(device, fix, top, outage);
    }
  }

  /// Which numbers are missing across a restart is a guess. A position with the newest time is not
  /// one.
  private boolean isTooLateForItsGap(Device device, Fix fix, long epoch, Mark top) {
    if (world.isBeforeV3()
        || !device.has(Device.GAPS)
        || !fix.ownTime
        || fix.timeMillis != top.timeMillis()) {
      return false;
    }
    Gap gap = device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis));
    return gap != null
        && !gap.after().isOrigin()
        && gap.after().epoch() < epoch
        && gap.before().timeMillis() < fix.timeMillis;
  }

  /// Whether a position with this `seq` is waiting behind a gap.
  private boolean isHeld(Device device, Mark mark) {
    Gaps gaps = device.has(Device.GAPS) && !world.isBeforeV3() ? device.gaps() : null;
    return gaps != null
        && gaps.around(mark) == null
        && gaps.knowsEveryGap(device)
        && mark.compareTo(gaps.held.lowest()) >= 0;
  }

  /// Begins an epoch with a position that seemed old and those before it, if they prove to be new.
  private void reconsider(Device device, Fix fix, Mark top, @Nullable Outage outage) {
    if (!world.isV1() && Repeats.keepsStale(device, fix, top, outage)) {
      weighStale(device, top, outage != null && !fix.byTime && !world.isBeforeV3());
    }
  }

  private void weighStale(Device device, Mark top, boolean byPaceAlone) {
    List<Fix> run = Relapse.find(world, device, top, byPaceAlone);
    boolean blind = run.stream().allMatch(each -> Timeline.isBlind(device, each));
    if (!run.isEmpty() && !(blind && (isLateBacklog(device, run, top) || isRetry(run)))) {
      // Strays count towards the proof, and belong to the epoch that it begins or lead up to it.
      boolean keepsStrays = device.has(Device.STRAYS) && !world.isBeforeV3();
      List<Fix> strays = keepsStrays ? List.copyOf(device.strays()) : List.of();
      if (blind) {
        // The clock never left its time, so the old epoch must not reach up to the strays' times.
        device.drop(Device.STRAYS);
      }
      Repeats.takeBack(device, run);
      if (!blind && aside.countUpTo(device, strays, run.getFirst(), top)) {
        strays.forEach(stray -> stray.floor = ABSENT);
        adopt(device, strays, Kind.RESTART, top);
        startOver(device, run, Kind.SET_BACK, device.top());
      } else {
        startOver(device, run, Kind.SET_BACK, top);
        sortAgain(device, strays);
      }
    }
  }

  /// Whether positions came at once, from the middle of a count. A cold start counts afresh.
  private static boolean isRetry(List<Fix> run) {
    return run.getFirst().seq > Relapse.POSITIONS
        && run.getLast().arrivedAt - run.getFirst().arrivedAt < Repeats.BURST_MILLIS;
  }

  /// Whether positions came faster than they were taken, with numbers that an outage left missing.
  private static boolean isLateBacklog(Device device, List<Fix> run, Mark top) {
    Fix first = run.getFirst();
    Fix last = run.getLast();
    return device.has(Device.OUTAGES)
        && last.arrivedAt - first.arrivedAt < (last.timeMillis - first.timeMillis) / 2
        && device.outages().around(new Mark(top.epoch(), first.seq, first.timeMillis)) != null;
  }

  /// Begins an epoch with the first of these positions, and sorts the others afresh.
  private void startOver(Device device, List<Fix> run, Kind kind, Mark top) {
    if (!world.isBeforeV3() && run.stream().anyMatch(each -> each.byTime)) {
      run.stream().filter(each -> each.ownTime).forEach(Fix::ignoreCounter);
    }
    run.forEach(each -> each.floor = ABSENT);
    adopt(device, run.subList(0, 1), kind, top);
    run.subList(1, run.size()).forEach(each -> sortAsNew(device, each));
  }

  static long epochOf(Device device, Fix fix, Mark top) {
    if (device.has(Device.EPOCHS)) {
      return device.epochs().epochOf(fix, top);
    }
    return fix.epoch == ABSENT ? top.epoch() : fix.epoch;
  }

  private boolean isOlder(Fix fix, Mark top) {
    long slack = world.isBeforeV3() ? CLOCK_TOLERANCE_MILLIS : 0;
    return fix.ownTime && fix.timeMillis < top.timeMillis() - slack;
  }

  /// Whether a position far ahead by its `seq` is new although it is timed before the last, as
  /// after an outage in which the clock was corrected. An earlier count's could not show our time,
  /// or a time within the only count that the device has had.
  private boolean followsCorrection(Device device, Fix fix) {
    return !world.isBeforeV3()
        && !fix.byTime
        && !device.has(Device.EPOCHS)
        && (isOnTime(fix)
            || (Fingerprint.hasOrigin(device)
                && fix.timeMillis
                    > Fingerprint.origin(device).seconds() * Limits.SECOND + Limits.SECOND));
  }

  private boolean isOnTime(Fix fix) {
    return world.hasTrueClock
        && Math.abs(fix.timeMillis - world.wallMillis) <= CLOCK_TOLERANCE_MILLIS;
  }

  /// The time that the device's own clock shows to have passed since `top`, if it is sane.
  private static long elapsedMillis(Fix fix, Mark top) {
    boolean sane = fix.ownTime && !Times.isWild(fix.timeMillis, top.timeMillis());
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
      return (Times.isWild(fix.seq, top.seq()) && !Times.isFirstDated(fix.seq, top.seq()))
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
            : Epochs.SPARSE_JUMP + elapsed);
  }

  /// Whether a lower `seq` could be the start of a new epoch.
  private boolean mayRestart(Device device, Fix fix, long epoch, Mark top) {
    if (fix.byTime) {
      return epoch == top.epoch() && Timeline.showsClockReset(device, fix, top, world.wallMillis);
    }
    if (!fix.ownTime || fix.timeMillis <= top.timeMillis() || device.hasSeenTime(fix.timeMillis)) {
      return false;
    }
    if (!world.isV1() && Timeline.isDoubted(device, fix)) {
      return false;
    }
    if (!world.isBeforeV3()
        && (isBlindRepeat(device, fix, top)
            || Holes.isFilledBy(world, device, fix, epoch)
            || Holes.isSentAgain(world, device, fix, epoch))) {
      return false;
    }
    Gap gap =
        device.has(Device.GAPS)
            ? device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis))
            : null;
    if (gap == null) {
      return true;
    }
    boolean next = device.has(Device.STARTED) && fix.seq == device.seq() + 1;
    return !Times.isWild(fix.timeMillis, top.timeMillis())
        && (!next || isNextByChance(device, fix, gap, top));
  }

  /// Whether the first number that a gap lacks may be that of a new count: it goes on from strays,
  /// or is timed just after a whole outage and the positions that wait behind it. A wild `seq`
  /// opens a gap too, but with no time for its numbers.
  private boolean isNextByChance(Device device, Fix fix, Gap gap, Mark top) {
    double countingMillis =
        (gap.before().seq() - gap.after().seq()) / 2.0 * device.usualIntervalMillis();
    return !world.isBeforeV3()
        && (aside.areContinuedBy(device, fix)
            || (gap.kind() == Gap.Kind.SILENCE
                && gap.before().timeMillis() - gap.after().timeMillis() >= countingMillis
                && fix.timeMillis - top.timeMillis() <= Repeats.reachMillis(device)));
  }

  /// Whether an unusable position shows no restart although it is timed after all others, because
  /// we may have ignored that time before.
  private boolean isBlindRepeat(Device device, Fix fix, Mark top) {
    if (!Timeline.isBlind(device, fix)) {
      return false;
    }
    long presentMillis = world.wallMillis + CLOCK_TOLERANCE_MILLIS;
    double countingMillis =
        (fix.seq - Limits.SMALL_GAP_POSITIONS) / 2.0 * device.usualIntervalMillis();
    return (device.has(Device.BLIND) && fix.seq > device.believedSeq())
        || elapsedMillis(fix, top) <= Math.max(0, countingMillis)
        || (fix.timeMillis > presentMillis && top.timeMillis() <= presentMillis);
  }

  /// Whether it could be so if the restart came during an outage, and the new count has passed the
  /// old one, so that the live positions were taken for the old count's and are held.
  private boolean mayRestartBeforeHeld(Device device, Fix fix, long epoch, Mark top) {
    return device.has(Device.STARTED)
        && fix.ownTime
        && !fix.byTime
        && fix.epoch == ABSENT
        && epoch == top.epoch()
        && epoch == device.epoch()
        && (world.isBeforeV3() || !isBlindRepeat(device, fix, device.lastMark()))
        && fix.seq <= device.seq()
        && fix.timeMillis > device.timeMillis()
        && (device.isBeforeV3() || fix.timeMillis < top.timeMillis())
        && !device.hasSeenTime(fix.timeMillis);
  }

  /// Takes the strays of a device that will send no more for a restart, if they count from the
  /// start and are timed after all else.
  public void endStrays(Device device) {
    if (world.isBeforeV3() || !device.has(Device.STRAYS)) {
      return;
    }
    Mark top = device.top();
    List<Fix> strays = device.strays();
    if (aside.allAgree(device, strays, top)
        && strays.stream().allMatch(stray -> aside.mayBeginCount(stray, top))) {
      strays.forEach(stray -> stray.floor = ABSENT); // No snapshot keeps it.
      adopt(device, strays, Kind.RESTART, top);
    }
  }

  private void stray(Device device, Fix fix, Mark top) {
    List<Fix> strays = device.strays();
    if (!aside.add(device, fix, top)) {
      world.count(Counter.DUPLICATES);
      return;
    }
    boolean ahead = Strays.isAhead(device, fix, top);
    boolean sane = !Times.isWild(fix.timeMillis, top.timeMillis()) && !fix.byTime;
    if (!ahead && aside.precedeFirst(device, top)) {
      strays.removeFirst();
      world.count(Counter.WILD);
    } else if (!world.isV1() && !aside.allAgree(device, strays, top)) {
      if (strays.size() >= RESET_POSITIONS) {
        strays.forEach(Fix::ignoreCounter);
        strays.sort(Comparator.comparingLong(stray -> stray.seq));
        startOver(device, List.copyOf(strays), Kind.BY_TIME, device.top());
      }
    } else if (strays.size() >= (ahead && sane ? 2 : RESET_POSITIONS)) {
      boolean setBack =
          fix.byTime && !world.isV1() && fix.timeMillis < Repeats.runStartMillis(device);
      adopt(device, strays, ahead ? Kind.NONE : setBack ? Kind.SET_BACK : Kind.RESTART, top);
    }
    if (device.has(Device.STRAYS) && device.has(Device.REPEATS) && !world.isBeforeV3()) {
      weighStale(device, device.top(), true);
    }
  }

  /// Has the device go on with these positions, in an epoch after `top`'s unless the kind is none.
  /// The last of them has just come.
  private void adopt(Device device, List<Fix> run, Kind kind, Mark top) {
    Fix newest = run.getLast();
    List<Fix> adopted = run.stream().sorted(Comparator.comparingLong(fix -> fix.seq)).toList();
    List<Fix> misplaced = top.compareTo(device.top()) < 0 ? ordering.unhold(device) : List.of();
    if (kind != Kind.NONE) {
      beginEpoch(device, adopted.getFirst(), kind, top);
    }
    device.drop(Device.STRAYS);
    for (Fix each : adopted) {
      each.epoch = kind == Kind.NONE ? top.epoch() : top.epoch() + 1;
      each.floor = each.seq == newest.seq ? newest.floor : ABSENT;
    }
    adopted.forEach(each -> handOn(device, each));
    sortAgain(device, misplaced);
  }

  private void sortAgain(Device device, List<Fix> fixes) {
    for (Fix each : fixes) {
      each.epoch = ABSENT;
      each.floor = ABSENT;
      sort(device, each);
    }
  }

  private void beginEpoch(Device device, Fix first, Kind kind, Mark top) {
    if (!world.isV1()) {
      Repeats.noteReset(device, first, top, kind);
    }
    device
        .epochs()
        .begin(top, first, kind, first.byTime && !world.isV1(), device.lastMark().epoch());
    world.count(Counter.RESTARTS);
  }
}
