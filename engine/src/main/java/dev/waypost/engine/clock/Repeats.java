package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.QUIET_INTERVALS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_POSITIONS;

import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.RepeatMemory;
import dev.waypost.engine.state.Trait;
import dev.waypost.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells a replay from a device that has gone back to times or numbers that it used before, or has
/// stuck at one. Once a device has done that, its recent positions are known by their hashes. Of
/// all others nothing is kept, so this goes by how a replay looks: it begins where an epoch began,
/// comes faster than it was taken, or runs beside the live positions.
final class Repeats {
  /// How many stale positions are kept for [Relapse] to look at.
  private static final int MOST_STALE = 16;

  /// New positions in between show this often that the stale ones are a replay.
  private static final int BESIDE = 3;

  /// A replay that began at the start of an epoch, with nothing new since. It may go anywhere.
  private static final int FROM_START = BESIDE + 1;

  /// Positions that come less than this apart came together.
  static final long BURST_MILLIS = SECOND / 2;

  static final long UNKNOWN_EPOCH = Long.MAX_VALUE;

  private Repeats() {}

  /// Notes a position that may be the device's first in sequence.
  static void noteFirst(Device device, Fix fix) {
    if (!device.has(Device.STARTED)
        && (!device.has(Device.GAPS) || fix.seq < device.gaps().held.lowest().seq())
        && !device.has(Device.EPOCHS)) {
      Fingerprint.of(fix).makeOrigin(device);
    }
  }

  /// Notes the first position of an epoch that follows `top`.
  static void noteReset(Device device, Fix first, Mark top, Epochs.Kind kind) {
    RepeatMemory memory = device.repeats();
    memory.stale.clear();
    if (kind != Epochs.Kind.TIE) {
      memory.addStart(Fingerprint.of(first));
    }
    if (kind == Epochs.Kind.SET_BACK) {
      memory.replayed = null;
      if (first.ownTime) {
        noteTop(device, top);
      }
      noteGoingBack(device, top, new Mark(top.epoch() + 1, first.seq, first.timeMillis));
    }
  }

  /// Begins the hashes with the highest position, if its place is still known.
  private static void noteTop(Device device, Mark top) {
    RepeatMemory memory = device.repeats();
    boolean begun = device.isBeforeV3() ? memory.keepsRecent() : memory.hasRecent();
    if (!begun && top.compareTo(device.believedMark()) == 0) {
      memory.addRecent(hash(top.timeMillis(), device.latE7(), device.lonE7()));
    }
  }

  /// Notes a stray that the device has gone on from. If it began a count, a retry may begin with
  /// it.
  static void noteDropped(Device device, Fix stray) {
    if (stray.seq < Fingerprint.HIGH && !stray.byTime && !device.isBeforeV3()) {
      device.repeats().addStart(Fingerprint.of(stray));
    }
  }

  /// Notes that the device went back from `end` to earlier times or numbers, at `start`.
  static void noteGoingBack(Device device, Mark end, Mark start) {
    RepeatMemory memory = device.repeats();
    long slack = device.isBeforeV3() ? 0 : CLOCK_TOLERANCE_MILLIS;
    long from = Math.min(runStartMillis(device), end.timeMillis()) - slack;
    boolean oneCount = end.epoch() == Math.max(0, memory.runStart.epoch());
    long to = end.timeMillis();
    for (Fix stray : device.has(Device.STRAYS) ? device.strays() : List.<Fix>of()) {
      if (stray.ownTime && stray.timeMillis > to && !Times.isWild(stray.timeMillis, to)) {
        to = stray.timeMillis; // It will never be judged, but it was sent.
        oneCount = false;
      }
    }
    memory.addRun(
        new RepeatMemory.Run(end.epoch(), from, to, oneCount ? end.seq() : Long.MAX_VALUE));
    memory.runStart = start;
    if (device.isBeforeV3()) {
      memory.replayed = null;
    }
  }

  /// Whether the device is known to have gone back at this position.
  static boolean startsRun(Device device, Fix fix) {
    return device.has(Device.REPEATS) && fix.compareTo(device.repeats().runStart) == 0;
  }

  /// Whether the device has gone back, or a position counts on from some that may show it to have.
  static boolean mayHaveGoneBack(Device device, Fix fix) {
    return device.has(Device.REPEATS)
        && (device.repeats().keepsRecent()
            || device.repeats().stale.stream()
                .anyMatch(other -> other.seq < fix.seq && other.timeMillis < fix.timeMillis));
  }

  /// The earliest time since the device last went back.
  static long runStartMillis(Device device) {
    return device.has(Device.REPEATS) && !device.repeats().runStart.isOrigin()
        ? device.repeats().runStart.timeMillis()
        : Fingerprint.origin(device).seconds() * SECOND;
  }

  /// Notes a position beyond the highest. The device goes on, so what seemed old meanwhile was old.
  static void noteNew(Device device, Fix fix) {
    Trait.TOP_PLACE.set(device, Fingerprint.placeHash(fix.latE7, fix.lonE7));
    Mark top = device.top();
    boolean repeatsTime =
        !device.isBeforeV3()
            && fix.ownTime
            && !fix.byTime
            && fix.timeMillis <= top.timeMillis()
            && !Timeline.isBlind(device, fix);
    if (!device.has(Device.REPEATS) && !repeatsTime) {
      return;
    }
    RepeatMemory memory = device.repeats();
    memory.lags = !device.isBeforeV3() && fix.ownTime && fix.timeMillis < top.timeMillis();
    if (repeatsTime) {
      noteTop(device, top);
    }
    memory.proofs = Math.min(memory.proofs, BESIDE);
    if (!memory.stale.isEmpty()) {
      memory.proofs =
          follows(device, memory.stale.getFirst()) ? Math.min(BESIDE, memory.proofs + 1) : 1;
      memory.replayed = memory.stale.getLast();
      memory.stale.clear();
    }
    if (memory.replayed != null
        && fix.arrivedAt - memory.replayed.arrivedAt > reachMillis(device)) {
      memory.replayed = null;
    }
    if (memory.isEmpty() && !repeatsTime) {
      device.drop(Device.REPEATS);
    } else if (memory.keepsRecent() || repeatsTime || memory.hasRecent()) {
      memory.addRecent(hash(fix));
    }
  }

  private static int hash(Fix fix) {
    return hash(fix.ownTime ? fix.timeMillis : fix.seq, fix.latE7, fix.lonE7);
  }

  private static int hash(long key, int latE7, int lonE7) {
    return Long.hashCode(Digest.mix(Digest.mix(key, 1), Fingerprint.placeHash(latE7, lonE7)));
  }

  /// How far apart two of the device's positions can be with no silence between them.
  static long reachMillis(Device device) {
    return CLOCK_TOLERANCE_MILLIS + QUIET_INTERVALS * device.usualIntervalMillis();
  }

  /// Whether a position has the `seq` and the time of `top`.
  static boolean ties(Fix fix, Mark top) {
    return fix.seq == top.seq()
        && (!fix.ownTime || fix.byTime || fix.timeMillis == top.timeMillis());
  }

  /// Whether a position is known to have been taken before, by its hash or as the highest.
  static boolean recognises(Device device, Fix fix, Mark top) {
    RepeatMemory memory = device.has(Device.REPEATS) ? device.repeats() : null;
    boolean isTop = ties(fix, top) && isTopPlace(device, fix, top);
    if (memory == null) {
      return isTop;
    }
    boolean plainlyNew =
        fix.seq > top.seq() && (memory.runOf(fix) == null || fix.timeMillis == top.timeMillis());
    int age = plainlyNew ? -1 : memory.ageOf(hash(fix));
    if (isTop || age == 0) {
      memory.replayed = null; // Any replay has come to its end.
      memory.stale.removeIf(
          other -> other.arrivedAt > fix.arrivedAt - BURST_MILLIS && !ties(other, top));
    } else if (age > 0 && isReplaying(device, fix)) {
      memory.replayed = fix.copy();
    }
    return isTop || age >= 0;
  }

  private static boolean isTopPlace(Device device, Fix fix, Mark top) {
    if (fix.latE7 == device.latE7() && fix.lonE7 == device.lonE7()) {
      return true;
    }
    boolean known =
        top.compareTo(device.believedMark()) == 0
            || (device.has(Device.REPEATS) && device.repeats().keepsRecent());
    return !known
        && Trait.TOP_PLACE.of(device)
            == Trait.TOP_PLACE.fit(Fingerprint.placeHash(fix.latE7, fix.lonE7));
  }

  /// Takes a new place that [#ties], and returns those that are now to be judged. A differing copy
  /// or two are not, but more show that the device sticks, and then every one is.
  static List<Fix> tie(Device device, Fix fix, Mark top) {
    RepeatMemory memory = device.repeats();
    if (memory.sticks) {
      return List.of(fix);
    }
    keep(memory, fix);
    List<Fix> tied = memory.stale.stream().filter(other -> ties(other, top)).toList();
    if (tied.size() < RESET_POSITIONS) {
      return List.of();
    }
    memory.sticks = true;
    memory.addRecent(hash(fix.ownTime ? fix.timeMillis : fix.seq, device.latE7(), device.lonE7()));
    return tied;
  }

  /// The epoch of a position that is taken to be from before the device last went back or stuck,
  /// whatever its `seq` and time say, or [#UNKNOWN_EPOCH]. Otherwise -1.
  static long formerEpoch(Device device, Fix fix, long epoch, Mark top) {
    if (!device.has(Device.REPEATS)) {
      return -1;
    }
    RepeatMemory memory = device.repeats();
    RepeatMemory.Run run = memory.runOf(fix);
    boolean fromStart = memory.proofs == FROM_START && follows(device, fix);
    if (ties(fix, top) && run == null) {
      // A replay that is still on its way to the stuck time, or in mid-burst, has not ended.
      Fix last = memory.replayed;
      boolean underWay =
          last != null && (!ties(last, top) || fix.arrivedAt - last.arrivedAt < BURST_MILLIS);
      return fromStart && underWay && memory.sticks ? UNKNOWN_EPOCH : -1;
    }
    if (run == null) {
      return -1;
    }
    boolean current;
    if (fix.seq >= top.seq() || (fix.ownTime && fix.timeMillis > top.timeMillis())) {
      current =
          continues(device, fix, top)
              && !endsBurst(memory, fix, top)
              && mayCountOn(device, fix, top);
    } else {
      current =
          (device.has(Device.GAPS)
                  && device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis)) != null)
              || isLateInPresentRun(device, fix, epoch);
    }
    if (current && !fromStart && !isStart(device, fix)) {
      return -1;
    }
    boolean certain =
        (run.isOneCount() || fix.byTime)
            && memory.runs.stream().filter(each -> each.holds(fix)).count() == 1;
    return certain && !fromStart ? Math.min(epoch, run.epoch()) : UNKNOWN_EPOCH;
  }

  /// Whether a position with no `seq` fills an outage that came after the device went back. A
  /// replay of the same times by the earlier clock comes into that outage from outside it.
  private static boolean isLateInPresentRun(Device device, Fix fix, long epoch) {
    if (device.isBeforeV3() || !fix.byTime || !device.has(Device.OUTAGES)) {
      return false;
    }
    Outage outage = device.outages().around(new Mark(epoch, fix.seq, fix.timeMillis));
    return outage != null
        && outage.after.compareTo(device.repeats().runStart) >= 0
        && outage.wasSeenToPass()
        && !isReplaying(device, fix)
        && device.repeats().stale.stream().allMatch(outage::spans);
  }

  /// Whether a `seq` is the next of the present count or among the first of a new one.
  private static boolean mayCountOn(Device device, Fix fix, Mark top) {
    return device.isBeforeV3()
        || fix.seq >= top.seq()
        || fix.seq <= SMALL_GAP_POSITIONS
        || device.has(Device.STRAYS);
  }

  /// Whether a position came together with one that seemed old, unless both are ties.
  private static boolean endsBurst(RepeatMemory memory, Fix fix, Mark top) {
    return memory.stale.stream()
        .anyMatch(
            other ->
                fix.arrivedAt - other.arrivedAt < BURST_MILLIS
                    && !(ties(other, top) && ties(fix, top)));
  }

  /// Whether a position is no further beyond `top` than our clock or the device's rhythm explains.
  private static boolean continues(Device device, Fix fix, Mark top) {
    long elapsed = Math.max(0, fix.arrivedAt - device.heardAt());
    long step = fix.ownTime ? fix.timeMillis - top.timeMillis() : 0;
    long usual = Intervals.likelyMillis(device.intervals());
    boolean due = elapsed > 0 && elapsed >= usual / 2;
    long counted = device.isBeforeV3() ? Math.max(step, 0) : 0;
    long furthest =
        due || step > 0 ? Epochs.plausibleJump(counted) + elapsed / SECOND : SMALL_GAP_POSITIONS;
    boolean anyJump = fix.byTime || (due && step > 0 && !device.isBeforeV3());
    return step >= -CLOCK_TOLERANCE_MILLIS
        && step <= elapsed + QUIET_INTERVALS * usual + (due ? CLOCK_TOLERANCE_MILLIS : SECOND)
        && (due || fix.seq >= top.seq())
        && (anyJump || fix.seq - top.seq() <= furthest);
  }

  private static boolean isReplaying(Device device, Fix fix) {
    return follows(device, fix) && device.repeats().proofs >= BESIDE;
  }

  private static boolean follows(Device device, Fix fix) {
    Fix last = device.has(Device.REPEATS) ? device.repeats().replayed : null;
    if (last == null) {
      return false;
    }
    long step = fix.ownTime ? fix.timeMillis - last.timeMillis : 0;
    boolean counts = fix.seq > last.seq || device.isBeforeV3();
    boolean onward = fix.ownTime ? step > 0 || (step == 0 && counts) : fix.seq >= last.seq;
    return (onward || device.repeats().proofs == FROM_START)
        && fix.arrivedAt - last.arrivedAt <= Math.max(0, step) + reachMillis(device);
  }

  /// Whether a position is the first of the device or of one of its epochs.
  private static boolean isStart(Device device, Fix fix) {
    return (Fingerprint.hasOrigin(device) && Fingerprint.origin(device).matches(fix))
        || (device.has(Device.REPEATS)
            && device.repeats().starts.stream().anyMatch(start -> start.matches(fix)));
  }

  /// The outage that a late position fits, if any.
  static @Nullable Outage outageOf(Device device, Fix fix, Mark top) {
    return device.has(Device.OUTAGES) && fix.ownTime && fix.timeMillis != top.timeMillis()
        ? device.outages().holding(fix)
        : null;
  }

  /// Whether a position is surely backlog of the outage that it fits. With no `seq` it must follow
  /// one that is, or be among the outage's first. So must one that has a live position's number.
  /// That says nothing of any that go on beyond it.
  private static boolean isBacklog(Device device, Fix fix, Outage outage) {
    boolean seen = outage.wasSeenToPass() && (outage.spans(fix) || device.isBeforeV3());
    boolean follows = follows(device, fix) && device.repeats().stale.isEmpty();
    if (!fix.byTime) {
      return device.isBeforeV3()
          || (seen
              && (follows || !outage.mayBeLive(fix, device.top(), device.usualIntervalMillis())));
    }
    return follows
        || (seen
            && fix.timeMillis - outage.after.timeMillis() <= reachMillis(device)
            && !Relapse.goesOnFromLastPlace(device, fix, outage));
  }

  /// Takes a position that seems old, and returns whether it was kept as perhaps new after all.
  static boolean keepsStale(Device device, Fix fix, Mark top, @Nullable Outage outage) {
    boolean start = isStart(device, fix);
    if (start || (outage != null && isBacklog(device, fix, outage)) || isReplaying(device, fix)) {
      RepeatMemory memory = device.repeats();
      memory.proofs = start ? FROM_START : isReplaying(device, fix) ? memory.proofs : 0;
      memory.replayed = fix.copy();
      if (memory.proofs != FROM_START || device.isBeforeV3()) {
        memory.stale.clear(); // They were of the same backlog or replay.
      }
      return false;
    }
    boolean underWay =
        device.has(Device.REPEATS) && (device.repeats().lags || !device.repeats().stale.isEmpty());
    if (!underWay && !isLeaptOver(device, fix, outage) && fitsThePast(device, fix, top)) {
      return false;
    }
    RepeatMemory memory = device.repeats();
    keep(memory, fix);
    // Those that go on from earlier stale ones did not begin out of reach.
    Fix far = Relapse.firstOutOfReach(device);
    if (far != null && !follows(device, far)) {
      memory.proofs = BESIDE;
      memory.replayed = fix.copy();
      memory.stale.clear();
      return false;
    }
    return true;
  }

  /// Whether a position shows our time, which the device leapt over on its way into our future.
  private static boolean isLeaptOver(Device device, Fix fix, @Nullable Outage outage) {
    return outage != null
        && !device.isBeforeV3()
        && fix.vouched
        && outage.spans(fix)
        && !outage.wasSeenToPass()
        && outage.next.timeMillis - fix.timeMillis > 2 * CLOCK_TOLERANCE_MILLIS;
  }

  /// Forgets that positions were taken to be stale or backlog, as they have proved to be new.
  static void takeBack(Device device, List<Fix> run) {
    device.repeats().stale.clear();
    run.forEach(each -> each.floor = Position.ABSENT);
    if (device.has(Device.OUTAGES)) {
      device.outages().forgetBacklogsSince(run.getFirst().arrivedAt);
      if (!device.isBeforeV3()) {
        Trait.FILLS.set(device, 0);
      }
    }
  }

  /// Whether a counter and a clock went back together, as they do only in a replay.
  private static boolean fitsThePast(Device device, Fix fix, Mark top) {
    if (device.has(Device.BY_TIME) || fix.byTime || fix.seq <= SMALL_GAP_POSITIONS) {
      return false;
    }
    long back = top.seq() - fix.seq;
    int justAhead = device.isBeforeV3() ? 1 : Relapse.POSITIONS - 1;
    if (!fix.ownTime || (back <= 0 && back >= -justAhead)) {
      return back > 0;
    }
    boolean reset = device.has(Device.EPOCHS) || Habits.skips(device);
    double leastMillis = reset ? 1 : back / 2.0 * device.usualIntervalMillis();
    return (back >= 0 || (reset && fix.seq - top.seq() < Epochs.WRAP))
        && top.timeMillis() - fix.timeMillis >= leastMillis
        && fix.timeMillis >= runStartMillis(device);
  }

  /// When there are too many, one goes that came together with the one before it.
  private static void keep(RepeatMemory memory, Fix fix) {
    List<Fix> stale = memory.stale;
    if (stale.stream().anyMatch(other -> other.seq == fix.seq && hash(other) == hash(fix))) {
      return;
    }
    if (stale.size() == MOST_STALE) {
      int drop = stale.size() - 1;
      while (drop > 0
          && stale.get(drop).arrivedAt - stale.get(drop - 1).arrivedAt >= BURST_MILLIS) {
        drop--;
      }
      stale.remove(drop);
    }
    stale.add(fix.copy());
  }
}
