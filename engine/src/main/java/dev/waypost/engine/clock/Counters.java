package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Epochs.Kind;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Gaps;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// Gives each position its epoch and `seq`, whatever the device's counter and clock do, and hands
/// it to the [Ordering]. Wherever new positions stop going up in order, a new epoch begins.
///
/// | A position that does not go on from the highest | Is kept | Until |
/// |---|---|---|
/// | Is timed later, or leaps: a stray | Here | Three show a restart, or a counter that is no use |
/// | Has the same `seq` and time | By [Repeats] | Three at different places show both to be stuck |
/// | Seems old | By [Repeats] | Five show a [Relapse] |
public final class Counters {
  /// The stage that follows.
  public interface Ordering {
    /// Handles the position right after the last.
    void passNext(Device device, Fix fix);

    /// Handles a position whose place in the sequence is known.
    void place(Device device, Fix fix);

    /// Takes out the held positions, to be sorted again.
    List<Fix> unhold(Device device);
  }

  private static final int UNUSUAL =
      Device.GAPS
          | Device.STRAYS
          | Device.EPOCHS
          | Device.REPEATS
          | Device.BY_TIME
          | Device.SET_ASIDE;

  /// How far a counter may jump that is not known to go up by one, besides a step each millisecond.
  private static final long PLAUSIBLE_SPARSE_JUMP = 1 << 20;

  private final World world;
  private final Ordering ordering;

  public Counters(World world, Ordering ordering) {
    this.world = world;
    this.ordering = ordering;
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
    if (isNext(device, fix)) {
      fix.epoch = device.epoch();
      ordering.passNext(device, fix);
    } else if (isPlainlyAwaited(device, fix)) {
      fix.epoch = device.epoch();
      ordering.place(device, fix);
    } else if (!device.has(Device.SET_ASIDE)) {
      sort(device, fix);
    }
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
    long epoch = epochOf(device, fix, top);
    if (world.isV1() || !takesRepeat(device, fix, epoch, top)) {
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
        && device.epochs().countsSteadily(fix.seq)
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
      if (Mark.compare(former, fix.seq, top.epoch(), top.seq()) < 0) {
        placeAsOld(device, fix, former, top);
      } else {
        world.count(Counter.DUPLICATES);
        reconsider(device, fix, top, false);
      }
      return true;
    }
    if (epoch != top.epoch()) {
      return false;
    }
    if (!Repeats.ties(fix, top)) {
      return catchesUp(device, fix, top);
    }
    List<Fix> distinct = Repeats.tie(device, fix, top);
    world.count(Counter.DUPLICATES, distinct.isEmpty() ? 1 : 0);
    for (Fix each : distinct) {
      each.floor = ABSENT;
      adopt(device, List.of(each), Kind.TIE, device.top());
    }
    return true;
  }

  /// Judges a new position after those that it shows to have been new too, if there are any.
  private boolean catchesUp(Device device, Fix fix, Mark top) {
    List<Fix> run = Relapse.leadingTo(device, fix, top);
    if (run.isEmpty()) {
      return false;
    }
    Repeats.takeBack(device, run);
    sortByCounter(device, run.getFirst(), top.epoch(), top);
    run.subList(1, run.size()).forEach(each -> sort(device, each));
    sort(device, fix);
    return true;
  }

  private void sortByCounter(Device device, Fix fix, long epoch, Mark top) {
    int order = Mark.compare(epoch, fix.seq, top.epoch(), top.seq());
    if (order < 0
        && epoch == top.epoch()
        && wraps(device, fix, top)
        && !restartsWithStrays(device, fix)) {
      beginEpoch(device, fix, Kind.RESTART, top);
      place(device, fix, epoch + 1);
    } else if (order > 0 && epoch == top.epoch() && leaps(device, fix, top)) {
      if (isOlder(fix, top)) {
        world.count(Counter.DUPLICATES);
        reconsider(device, fix, top, false);
      } else {
        stray(device, fix, top);
      }
    } else if (order <= 0 && mayRestart(device, fix, epoch, top)) {
      stray(device, fix, top);
    } else if (order < 0 && mayRestartBeforeHeld(device, fix, epoch, top)) {
      stray(device, fix, device.lastMark());
    } else if (order <= 0) {
      placeAsOld(device, fix, epoch, top);
    } else if (epoch == top.epoch() && goesOnFromStrays(device, fix, top)) {
      List<Fix> run = new ArrayList<>(device.strays());
      run.add(fix);
      adopt(device, run, Kind.RESTART, top);
    } else {
      place(device, fix, epoch);
    }
  }

  /// Whether a position goes on from strays, so that it is no wrap even if it had time to be one.
  private boolean restartsWithStrays(Device device, Fix fix) {
    return !world.isV1()
        && device.has(Device.STRAYS)
        && device.strays().stream().anyMatch(stray -> stray.seq < fix.seq && agree(stray, fix));
  }

  /// Whether a position is the third of a new count, which has just passed a short old one.
  private boolean goesOnFromStrays(Device device, Fix fix, Mark top) {
    return !world.isV1()
        && device.has(Device.STRAYS)
        && !fix.byTime
        && device.strays().size() == RESET_POSITIONS - 1
        && device.strays().stream()
            .allMatch(
                stray ->
                    stray.seq <= top.seq()
                        && stray.seq >= fix.seq - RESET_POSITIONS
                        && stray.timeMillis < fix.timeMillis)
        && allAgree(device, device.strays(), top);
  }

  private void place(Device device, Fix fix, long epoch) {
    Mark top = device.top();
    fix.epoch = epoch;
    if (device.has(Device.STRAYS)) {
      dropDisprovedStrays(device, fix, top);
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
    boolean judged = Mark.compare(epoch, fix.seq, device.lastMark().epoch(), device.seq()) <= 0;
    place(device, fix, epoch);
    if (judged && !world.isV1()) {
      boolean backlog = Repeats.isBacklog(device, fix, top);
      fix.epoch = sendersEpoch;
      reconsider(device, fix, top, backlog);
    }
  }

  /// Begins an epoch with a position that seemed old and those before it, if they prove to be new.
  private void reconsider(Device device, Fix fix, Mark top, boolean backlog) {
    if (world.isV1() || !Repeats.keepsStale(device, fix, top, backlog)) {
      return;
    }
    List<Fix> run = Relapse.find(world, device, top);
    if (!run.isEmpty()) {
      Repeats.takeBack(device, run);
      startOver(device, run, Kind.SET_BACK, top);
    }
  }

  /// Begins an epoch with the first of these positions, and sorts the others afresh.
  private void startOver(Device device, List<Fix> run, Kind kind, Mark top) {
    run.forEach(each -> each.floor = ABSENT);
    adopt(device, run.subList(0, 1), kind, top);
    run.subList(1, run.size()).forEach(each -> sort(device, each));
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
    if (!world.isV1() && Timeline.isDoubted(device, fix)) {
      return false;
    }
    boolean awaited =
        device.has(Device.GAPS)
            && device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis)) != null;
    boolean next = device.has(Device.STARTED) && fix.seq == device.seq() + 1;
    return !(awaited && (next || Times.isWild(fix.timeMillis, top.timeMillis())));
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

  private void stray(Device device, Fix fix, Mark top) {
    List<Fix> strays = device.strays();
    if (strays.stream()
        .anyMatch(
            other ->
                other.seq == fix.seq
                    && agree(other, fix)
                    && (world.isV1() || fix.byTime || !fix.ownTime || !areTied(other, fix)))) {
      world.count(Counter.DUPLICATES);
      return;
    }
    boolean ahead = isAhead(device, fix, top);
    int before = strays.size();
    strays.removeIf(
        other ->
            (isAhead(device, other, top) != ahead || !agree(other, fix))
                && !canBeOrderedByTime(device, other, fix, top));
    world.count(Counter.WILD, before - strays.size());
    Fix kept = fix.copy();
    kept.floor = fix.floor;
    strays.add(kept);
    boolean sane = !Times.isWild(fix.timeMillis, top.timeMillis()) && !fix.byTime;
    if (!world.isV1() && !allAgree(device, strays, top)) {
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
  }

  /// Whether two strays that no counter explains are both new by their times.
  private boolean canBeOrderedByTime(Device device, Fix a, Fix b, Mark top) {
    return !world.isV1()
        && a.ownTime
        && b.ownTime
        && !(a.byTime || b.byTime)
        && Math.min(a.timeMillis, b.timeMillis)
            > Math.max(top.timeMillis(), device.top().timeMillis())
        && !Times.isWild(a.timeMillis, b.timeMillis);
  }

  private static boolean allAgree(Device device, List<Fix> strays, Mark top) {
    boolean ahead = isAhead(device, strays.getFirst(), top);
    return strays.stream()
        .allMatch(
            a ->
                isAhead(device, a, top) == ahead
                    && strays.stream().allMatch(b -> agree(a, b) && !areTied(a, b)));
  }

  /// Whether two positions have one `seq` and time, and different places.
  private static boolean areTied(Fix a, Fix b) {
    return a.seq == b.seq
        && a.timeMillis == b.timeMillis
        && (a.latE7 != b.latE7 || a.lonE7 != b.lonE7);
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
    return (bySeq == byTime || byTime == 0) && !Times.isWild(a.timeMillis, b.timeMillis);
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
                || (advances && !world.isV1() && isInOurFuture(stray) && !isInOurFuture(fix))
                || (stray.byTime ? advances : Times.isWild(stray.timeMillis, top.timeMillis())));
    world.count(Counter.WILD, before - strays.size());
    if (strays.isEmpty()) {
      device.drop(Device.STRAYS);
    }
  }

  private boolean isInOurFuture(Fix fix) {
    return world.hasTrueClock && fix.timeMillis > world.wallMillis + CLOCK_TOLERANCE_MILLIS;
  }

  /// Whether a position that will be held could be of the same new count as a stray.
  private static boolean precedes(Fix stray, Fix fix, Device device) {
    return device.has(Device.GAPS)
        && fix.seq > device.seq() + 1
        && stray.timeMillis < device.gaps().top.timeMillis()
        && stray.seq <= device.seq();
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
