package dev.waypost.engine.judge;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.Foresight;
import dev.waypost.engine.track.Leaps;
import dev.waypost.engine.track.Returns;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.engine.track.TrackFilter.Verdict;
import dev.waypost.engine.track.Undecided;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs a device's usable positions through the [TrackFilter], keeps those that it suspects, and
/// hands those that it believes to the [Judge].
public final class Tracker {
  private static final int ONE_DEGREE_E7 = 10_000_000;
  private static final int NEARBY_E7 = ONE_DEGREE_E7 / 100;

  /// A degree in this long is faster than an airliner.
  private static final long IMPOSSIBLE_DEGREE_MILLIS = 2 * Limits.MINUTE;

  static final int MOVING_DMPS = 15;
  static final double TRAVELLED_METERS = 20;
  static final float STEP_METERS = 2;

  /// 1.7 m of latitude, and less of longitude.
  static final int STEP_E7 = 150;

  /// After a leap, about one position a second is held, and no more than a quarter of an hour
  /// gives.
  private static final long LEAP_STEP_MILLIS = 900;

  private static final int MOST_SUSPECTS = 1_024;
  private static final int NO_LEAP = -1;

  private final World world;
  private final Judge judge;
  private final Consumer<Device> amidSuspects;
  private final TrackFilter filter;
  private final Undecided window = new Undecided();
  private final Place place = new Place();
  private final Leaps leaps = new Leaps();
  private final Returns returns = new Returns();
  private final Fix newest = new Fix();

  /// The suspects of the device under review.
  private Fix[] suspects = Stream.generate(Fix::new).limit(Undecided.CAPACITY).toArray(Fix[]::new);

  public Tracker(World world, Judge judge) {
    this(world, judge, _ -> {});
  }

  /// @param amidSuspects is given a device with open ends, after a suspect that more follow
  public Tracker(World world, Judge judge, Consumer<Device> amidSuspects) {
    this.amidSuspects = amidSuspects;
    this.world = world;
    this.judge = judge;
    filter = new TrackFilter(world::has);
  }

  public void offer(Device device, Fix fix) {
    if (fix.ownTime && !fix.trusted && !isUnusable(device, fix)) {
      world.late.doubtClock(device);
      world.late.addIfOutOfTurn(device, fix);
    }
    if (device.has(Device.SUSPECTS)) {
      addToSuspects(device, fix);
      return;
    }
    Verdict verdict = screen(device, fix, null, place);
    if (verdict == Verdict.BELIEVE) {
      judge.believe(device, fix, place, fix.seq, 0);
    } else if (verdict == Verdict.WAIT) {
      suspect(device, fix);
    }
  }

  /// The first half of [#offer], for a device with no suspects. It raises no alert. A position that
  /// it believes is then to be judged at `into`, and one that must wait goes to [#suspect].
  ///
  /// @param foresight for this position, if there is one
  public Verdict screen(Device device, Fix fix, @Nullable Foresight foresight, Place into) {
    if (isUnusable(device, fix)) {
      world.count(Counter.UNUSABLE);
      return Verdict.DROP;
    }
    into.wasHeld = false;
    boolean isHeartbeat = isHeartbeat(device, fix);
    if (device.has(Device.PLACED)) {
      fix.timeMillis = Math.max(fix.timeMillis, device.believedTimeMillis());
    }
    if (device.operator().strict) {
      into.fromRest = !device.has(Device.MOVING);
      device.set(
          Device.MOVING,
          fix.statedDmps() >= MOVING_DMPS || hasTravelled(device, fix, fix.latE7, fix.lonE7));
      hear(device, fix, isHeartbeat);
      into.setExact(fix.latE7, fix.lonE7);
      into.clearance = Clearance.NONE;
      return Verdict.BELIEVE;
    }
    if (CoarseFixes.coversPlace(device, fix)) {
      return stayPut(device, fix, into, isHeartbeat);
    }
    if (device.has(Device.TENTATIVE)) {
      UnseenSilence.amidDoubt(world, device, fix, device.believedTimeMillis(), usualMillis(device));
    }
    int accuracyDm = accuracyDm(device, fix);
    Verdict verdict =
        foresight != null
                && foresight.believes(
                    device.row(), device.filterAt(), fix.timeMillis, accuracyDm, into)
            ? Verdict.BELIEVE
            : filter.review(
                device.row(),
                device.filterAt(),
                fix.timeMillis,
                fix.latE7,
                fix.lonE7,
                accuracyDm,
                fix.statedDmps(),
                into);
    if (verdict != Verdict.STALE) {
      hear(device, fix, isHeartbeat);
    }
    return note(verdict, device, fix, into);
  }

  /// Whether a position is the last fix again, under a new number. One whose time is not old by a
  /// clock that we trust may only have a coarse clock, or have been dated by an estimate.
  private boolean isHeartbeat(Device device, Fix fix) {
    return fix.timeMillis == device.believedTimeMillis()
        && fix.latE7 == device.latE7()
        && fix.lonE7 == device.lonE7()
        && fix.ownTime
        && device.has(Device.KEEPS_TIME)
        && device.wallAt(fix) - fix.timeMillis > Limits.CLOCK_TOLERANCE_MILLIS
        && world.has(Provision.ROWS_WITH_NO_NEWS_CHANGE_NOTHING);
  }

  /// A heartbeat is timed before any edit, so it does not end the silence in which one reaches its
  /// device. But it shows that no backlog is being held.
  private static void hear(Device device, Fix fix, boolean isHeartbeat) {
    device.heard(isHeartbeat ? device.heardAt() : fix.arrivedAt);
    if (isHeartbeat) {
      device.set(Device.SWEEP_SOON, true);
    }
  }

  /// Takes one of the [CoarseFixes] for a sign that the device is still at its place. That settles
  /// nothing near an edge.
  private Verdict stayPut(Device device, Fix fix, Place into, boolean isHeartbeat) {
    TrackFilter.noteUnbroken(device.row(), device.filterAt());
    if (device.has(Device.TENTATIVE)) {
      world.count(Counter.UNUSABLE);
      return Verdict.STALE;
    }
    hear(device, fix, isHeartbeat);
    into.fromRest = !device.has(Device.MOVING);
    device.set(Device.MOVING, false);
    into.setExact(device.placeLatE7(), device.placeLonE7());
    into.noiseMeters = device.marginMeters();
    into.clearance = Clearance.NONE;
    return Verdict.BELIEVE;
  }

  /// The same while positions are held. If nothing better comes, they are ruled on as in a silence.
  private void followCoarse(Device device, Fix fix) {
    long sinceMillis =
        fix.timeMillis - device.suspect(device.suspectCount() - 1, newest).timeMillis;
    if (sinceMillis > Limits.OUTAGE_WAIT_MILLIS + Limits.QUIET_INTERVALS * usualMillis(device)) {
      presume(device);
      device.set(Device.MOVING, false);
      offer(device, fix);
    } else {
      world.count(Counter.UNUSABLE);
    }
  }

  /// Holds a position as the first of the device's suspects.
  public void suspect(Device device, Fix fix) {
    device.addSuspect(fix);
    judge.suspect(device, fix);
    world.count(Counter.SUSPECTED);
  }

  private void addToSuspects(Device device, Fix fix) {
    if (isUnusable(device, fix)) {
      world.count(Counter.UNUSABLE);
      return;
    }
    int count = loadSuspects(device, Undecided.CAPACITY);
    boolean strict = device.operator().strict;
    int leap = findLeap(device, count);
    if (leap != NO_LEAP) {
      followLeap(device, leap, fix);
      return;
    }
    if (!strict
        && (CoarseFixes.coversPlace(device, fix)
            || CoarseFixes.coversSuspect(device, fix, suspects[count - 1]))) {
      followCoarse(device, fix);
      return;
    }
    if (!strict && holdsReturn(device) && (count > 1 || isSamePlace(fix, suspects[0]))) {
      followReturn(device, fix);
      return;
    }
    if (count >= Undecided.CAPACITY) {
      // They follow a leap that is no longer one, as under a new clock.
      review(device, loadSuspects(device), strict, 0);
      offer(device, fix);
      return;
    }
    fix.timeMillis = Math.max(fix.timeMillis, suspects[count - 1].timeMillis);
    UnseenSilence.amidDoubt(
        world, device, fix, suspects[count - 1].timeMillis, usualMillis(device));
    suspects[count].set(fix);
    addToWindow(device, fix);
    Verdict verdict =
        strict
            ? Verdict.WAIT
            : note(
                filter.screenNewest(device.row(), device.filterAt(), window), device, fix, place);
    if (verdict != Verdict.STALE) {
      device.heard(fix.arrivedAt);
    }
    if (verdict == Verdict.WAIT && doubtMillis(device, count) > 0) {
      hold(device, fix);
    } else if (verdict == Verdict.WAIT) {
      review(device, count + 1, strict, 0);
      world.count(Counter.SUSPECTED, device.has(Device.SUSPECTS) ? 1 : 0);
    }
  }

  /// The first of the [#suspects] in the window that is one of the [Leaps], or [#NO_LEAP].
  private int findLeap(Device device, int count) {
    for (int i = 0; i < count; i++) {
      if (doubtMillis(device, i) > 0) {
        return i;
      }
    }
    return NO_LEAP;
  }

  private long doubtMillis(Device device, int index) {
    boolean dated = suspects[index].ownTime && suspects[index].trusted;
    return device.operator().strict
        ? 0
        : leaps.doubtMillis(device.row(), device.filterAt(), window, index, dated);
  }

  /// Takes a position that comes while a leap is doubted, and forgets or believes the leap if it
  /// can.
  private void followLeap(Device device, int leap, Fix fix) {
    long doubtedUntil = suspects[leap].timeMillis + doubtMillis(device, leap);
    int count = device.suspectCount();
    pairWithNewest(device, fix);
    long stepMillis = fix.timeMillis - newest.timeMillis;
    if (leaps.isBack(device.row(), device.filterAt(), window)) {
      device.dropSuspects();
      for (int i = 0; i < leap; i++) {
        device.addSuspect(suspects[i]);
      }
      world.count(Counter.GLITCHES, count - leap);
      TrackFilter.noteUnbroken(device.row(), device.filterAt());
      offer(device, fix);
    } else if (fix.timeMillis >= doubtedUntil || count >= MOST_SUSPECTS) {
      hold(device, fix);
      review(device, loadSuspects(device), false, 0);
    } else if (stepMillis == 0 || stepMillis >= LEAP_STEP_MILLIS) {
      hold(device, fix);
    } else {
      world.count(Counter.GLITCHES);
    }
  }

  /// Hears a position that comes during a long hold, and leaves only it and the [#newest] suspect
  /// in the window.
  private void pairWithNewest(Device device, Fix fix) {
    device.suspect(device.suspectCount() - 1, newest);
    fix.timeMillis = Math.max(fix.timeMillis, newest.timeMillis);
    UnseenSilence.amidDoubt(world, device, fix, newest.timeMillis, usualMillis(device));
    device.heard(fix.arrivedAt);
    window.clear();
    addToWindow(device, newest);
    addToWindow(device, fix);
  }

  /// For a window that has the first of the device's suspects.
  private boolean holdsReturn(Device device) {
    return filter.holdsReturn(device.row(), device.filterAt(), window);
  }

  private static boolean isSamePlace(Fix one, Fix other) {
    return one.latE7 == other.latE7 && one.lonE7 == other.lonE7;
  }

  /// Takes a position that comes while one of the [Returns] is held, and believes or forgets that
  /// if it can.
  private void followReturn(Device device, Fix fix) {
    int count = device.suspectCount();
    long spanMillis = fix.timeMillis - suspects[0].timeMillis;
    boolean hasLasted = returns.hasLasted(device.row(), device.filterAt(), window, spanMillis);
    pairWithNewest(device, fix);
    if (isSamePlace(fix, newest)) {
      hold(device, fix);
      if ((hasLasted && Returns.areMany(count + 1, spanMillis)) || count >= MOST_SUSPECTS) {
        believeReturn(device);
      }
      return;
    }
    if (Returns.areMany(count, newest.timeMillis - suspects[0].timeMillis)
        && returns.isLeftBy(device.row(), device.filterAt(), window)) {
      hold(device, fix);
      believeReturn(device);
    } else {
      device.dropSuspects();
      world.count(Counter.UNUSABLE, count);
      TrackFilter.noteUnbroken(device.row(), device.filterAt());
      offer(device, fix);
    }
  }

  private void believeReturn(Device device) {
    returns.accept(device.row(), device.filterAt(), newest.latE7, newest.lonE7);
    review(device, loadSuspects(device), false, 0);
  }

  /// Adds to the suspects without a ruling.
  private void hold(Device device, Fix fix) {
    device.addSuspect(fix);
    device.set(Device.QUIET, false);
    world.count(Counter.SUSPECTED);
  }

  /// Whether the step to a new place shows motion: 3 m/s if it is brief, and 1 m/s if it is long.
  private static boolean hasTravelled(Device device, Fix fix, int latE7, int lonE7) {
    double meters = Ground.meters(device.placeLonE7(), device.placeLatE7(), lonE7, latE7);
    double seconds = (fix.timeMillis - device.believedTimeMillis()) / 1000.0;
    return device.has(Device.PLACED)
        && meters > Math.max(Math.min(1 + 3 * seconds, TRAVELLED_METERS), seconds);
  }

  /// A receiver with no fix sends zeros, for both coordinates or only one, or says that it has
  /// none.
  public static boolean isUnusable(Device device, Fix fix) {
    if (fix.accuracyDm > Limits.UNUSABLE_ACCURACY_DM
        && (!device.operator().strict || fix.accuracyDm == Position.NO_FIX_DM)) {
      return true;
    }
    if (fix.latE7 != 0 && fix.lonE7 != 0) {
      return false;
    }
    return fix.latE7 == fix.lonE7 || (!device.operator().strict && lostCoordinate(device, fix));
  }

  private static boolean lostCoordinate(Device device, Fix fix) {
    long north = Math.abs((long) fix.latE7 - device.latE7());
    long east = Math.abs((long) fix.lonE7 - device.lonE7());
    long zeroed = fix.latE7 == 0 ? north : east;
    long kept = fix.latE7 == 0 ? east : north;
    long elapsedMillis = fix.timeMillis - device.believedTimeMillis();
    return device.has(Device.PLACED)
        && kept <= NEARBY_E7
        && zeroed / ONE_DEGREE_E7 * IMPOSSIBLE_DEGREE_MILLIS > elapsedMillis;
  }

  /// When the device will have been quiet for long enough to [#presume], as a rule.
  public static long deadline(Device device) {
    return device.waitStart(device.heardAt())
        + patienceMillis(device, Limits.QUIET_INTERVALS * usualMillis(device));
  }

  /// The rest of a recording gets the wait of any backlog, however seldom its device reported.
  private static long patienceMillis(Device device, long liveMillis) {
    return device.has(Device.RECORDED)
        ? Math.min(liveMillis, device.operator().outageWaitMillis)
        : liveMillis;
  }

  /// The same, if that would raise an alert. An outage is then the likelier story after one jump
  /// from a standstill or at the start of a stop among bays, and a leap takes its time.
  public long deadlineForAlert(Device device) {

    boolean alone = device.has(Device.SUSPECTS) && device.suspectCount() == 1;
    long millis = doubtLeftMillis(device);
    if ((alone && TrackFilter.isStanding(device.row(), device.filterAt())) || isAtBays(device)) {
      millis =
          Math.max(
              millis,
              patienceMillis(device, device.operator().outageWaitMillis + usualMillis(device)));
    }
    return Math.max(deadline(device), device.waitStart(device.heardAt()) + millis);
  }

  /// Whether all that a device holds is one jump from a standstill, with no speed to bear it out.
  /// It is then not known to be moving.
  public static boolean hasOnlyJumped(Device device) {
    return device.has(Device.SUSPECTS)
        && !device.has(Device.MOVING | Device.GAPS | Device.LEAP)
        && device.suspectCount() == 1
        && TrackFilter.isStanding(device.row(), device.filterAt())
        && device.suspect(0, new Fix()).statedDmps() < MOVING_DMPS
        && device.follows(Provision.ONE_JUMP_PUTS_OFF_NO_EDIT);
  }

  /// The interval that a silence is measured in.
  public static long usualMillis(Device device) {
    return Math.max(
        device.has(Device.SUSPECTS)
            ? TrackFilter.awakeIntervalMillis(device.row(), device.filterAt())
            : TrackFilter.usualIntervalMillis(device.row(), device.filterAt()),
        Limits.SECOND);
  }

  private boolean isAtBays(Device device) {
    return device.has(Device.TENTATIVE)
        && world.rows.tentatives.find(device.index(), Tentatives.Kind.BAY) != Tentatives.NONE;
  }

  /// How long after its newest suspect a device's leap is still doubted, if it has made one.
  private long doubtLeftMillis(Device device) {
    int leap = findLeap(device, loadSuspects(device, Undecided.CAPACITY));
    return leap == NO_LEAP
        ? 0
        : suspects[leap].timeMillis
            + doubtMillis(device, leap)
            - device.suspect(device.suspectCount() - 1, newest).timeMillis;
  }

  /// Rules on all of a device's suspects, by what it has sent so far.
  public void ruleOnSuspects(Device device) {
    if (device.has(Device.SUSPECTS)) {
      review(device, loadSuspects(device), true, 0);
    }
  }

  /// Rules on the suspects of a device that has gone quiet, and then on its [Tentatives].
  public void presume(Device device) {
    presume(device, () -> {});
  }

  /// The same, with something done between the two.
  public void presume(Device device, Runnable between) {
    long newestSeq = device.believedSeq();
    if (device.has(Device.SUSPECTS)) {
      int count = loadSuspects(device);
      newestSeq = suspects[count - 1].seq;
      if (holdsReturn(device)
          && Returns.areMany(count, suspects[count - 1].timeMillis - suspects[0].timeMillis)) {
        returns.accept(device.row(), device.filterAt(), suspects[0].latE7, suspects[0].lonE7);
      }
      review(device, count, true, Alert.PRESUMED);
    }
    between.run();
    judge.presume(device, newestSeq);
    device.set(Device.QUIET, false);
  }

  /// Carries the device over to a clock that is `shiftMillis` ahead and now reads `nowMillis`.
  public void resetClock(Device device, long shiftMillis, long nowMillis) {
    world.late.doubtClock(device, shiftMillis, nowMillis);
    if (device.has(Device.SUSPECTS) && device.has(Device.PINS)) {
      review(device, loadSuspects(device), true, 0);
    } else if (device.has(Device.SUSPECTS)) {
      int count = loadSuspects(device);
      device.dropSuspects();
      for (int i = 0; i < count; i++) {
        suspects[i].timeMillis = Math.min(suspects[i].timeMillis + shiftMillis, nowMillis);
        device.addSuspect(suspects[i]);
      }
    }
    device.shiftTimes(shiftMillis, nowMillis);
  }

  private int loadSuspects(Device device) {
    return loadSuspects(device, Integer.MAX_VALUE);
  }

  /// Reads up to `most` into [#suspects], and those that fit into the window. Returns how many.
  private int loadSuspects(Device device, int most) {
    int count = Math.min(device.suspectCount(), most);
    if (count > suspects.length) {
      suspects = Stream.generate(Fix::new).limit(count).toArray(Fix[]::new);
    }
    window.clear();
    for (int i = 0; i < count; i++) {
      device.suspect(i, suspects[i]);
      if (i < Undecided.CAPACITY) {
        addToWindow(device, suspects[i]);
      }
    }
    return count;
  }

  private void addToWindow(Device device, Fix fix) {
    window.add(fix.timeMillis, fix.latE7, fix.lonE7, accuracyDm(device, fix), fix.statedDmps());
  }

  private static int accuracyDm(Device device, Fix fix) {
    return fix.accuracyDm > 0 ? fix.accuracyDm : device.operator().defaultAccuracyDm;
  }

  /// Rules on as many of the `count` [#suspects] as it can, and keeps the rest.
  private void review(Device device, int held, boolean last, int flags) {
    int count = held;
    long newestSeq = suspects[count - 1].seq;
    device.dropSuspects();
    place.wasHeld = true;
    for (int first = 0; first < count; first++) {
      Verdict verdict = filter.review(device.row(), device.filterAt(), window, last, place);
      if (verdict == Verdict.WAIT) {
        for (int i = first; i < count; i++) {
          device.addSuspect(suspects[i]);
        }
        judge.anticipate(device, suspects, first, count);
        return;
      }
      window.removeFirst();
      if (first + Undecided.CAPACITY < count) {
        addToWindow(device, suspects[first + Undecided.CAPACITY]);
      }
      if (note(verdict, device, suspects[first], place) == Verdict.BELIEVE) {
        judge.believe(device, suspects[first], place, newestSeq, flags);
        count = last ? count : screenRepeats(device, first, count);
        pauseBefore(device, first + 1, count);
      }
    }
  }

  /// A late visit may end with one suspect, and the next go back into its zone.
  private void pauseBefore(Device device, int next, int count) {
    if (next < count
        && device.has(Device.WATCHED)
        && device.hasOpenEnds()
        && world.has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)) {
      device.addSuspect(suspects[next]);
      amidSuspects.accept(device);
      device.dropSuspects();
    }
  }

  /// The filter knows a place only once it is believed. If that of a suspect was resent while it
  /// was held, this screens those repeats as if they came now. Returns the new count of suspects.
  private int screenRepeats(Device device, int believed, int count) {
    int next = believed + 1;
    if (count - next < 2
        || count - next > window.size()
        || isSamePlace(suspects[next], suspects[believed])
        || !world.has(Provision.PLACES_THAT_STAY_ARE_NO_OLD_FIXES)) {
      return count;
    }
    window.clear();
    addToWindow(device, suspects[next]);
    for (int i = next + 1; i < count; i++) {
      Fix fix = suspects[i];
      addToWindow(device, fix);
      Verdict verdict =
          isSamePlace(fix, suspects[believed])
              ? filter.screenNewest(device.row(), device.filterAt(), window)
              : Verdict.WAIT;
      if (note(verdict, device, fix, place) == Verdict.WAIT) {
        suspects[believed + window.size()].set(fix);
      } else {
        window.removeLast();
      }
    }
    return next + window.size();
  }

  /// Takes in the filter's verdict and returns it. If it is belief, settles the device's new place.
  private Verdict note(Verdict verdict, Device device, Fix fix, Place into) {
    if (verdict != Verdict.BELIEVE) {
      world.count(Counter.GLITCHES, verdict == Verdict.DROP ? 1 : 0);
      world.count(Counter.UNUSABLE, verdict == Verdict.STALE ? 1 : 0);
      judge.passOver(device, fix);
      return verdict;
    }
    into.fromRest = !device.has(Device.MOVING);
    boolean moving = TrackFilter.isMoving(device.row(), device.filterAt());
    boolean still = !moving && hasNotBudged(device, into);
    device.set(
        Device.MOVING,
        moving
            || fix.statedDmps() >= MOVING_DMPS
            || (!still && hasTravelled(device, fix, into.latE7, into.lonE7)));
    if (still) {
      into.latE7 = device.placeLatE7();
      into.lonE7 = device.placeLonE7();
      into.noiseMeters = Math.max(into.noiseMeters, device.marginMeters());
    }
    into.clearance = Clearance.NONE;
    return verdict;
  }

  /// The average of a standing device's positions shifts a little with each. Its place follows only
  /// in steps, as does a margin that narrows, which spares it the zones at most positions.
  private static boolean hasNotBudged(Device device, Place next) {
    return Math.abs((long) next.latE7 - device.placeLatE7()) < STEP_E7
        && Math.abs((long) next.lonE7 - device.placeLonE7()) < STEP_E7
        && next.noiseMeters > device.marginMeters() - STEP_METERS
        && (device.flags() & (Device.PLACED | Device.TENTATIVE)) == Device.PLACED;
  }
}
