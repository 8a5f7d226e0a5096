package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;
import static dev.waypost.engine.track.Floats.root;
import static dev.waypost.engine.track.Floats.square;

import dev.waypost.model.Provision;
import java.util.function.Predicate;

/// Decides which of a device's positions to believe, and where the device then is.
///
/// The caller adds each usable position to the device's [Undecided] and calls [#review] until the
/// window is empty or the verdict is [Verdict#WAIT], removing the first position after each other
/// verdict. The outcome is a pure function of the positions in order. One instance serves one
/// thread.
public final class TrackFilter {
  /// The size of a device's state, which starts as zeros.
  public static final int LONGS = Track.LONGS;

  /// The ruling on the first position of a window.
  public enum Verdict {
    /// Judge it, at the [Estimate].
    BELIEVE,
    /// It is a glitch.
    DROP,
    /// It is an earlier fix, sent again, and says nothing of the present.
    STALE,
    /// Keep the whole window until the next position.
    WAIT
  }

  /// A position is a surprise if it misses the track by more than these, widened by the noise.
  static final float STANDING_GATE_METERS = 10;

  static final float MOVING_GATE_METERS = 18;
  static final float GATE_SIGMAS = 3.85f;

  /// A quiet receiver's gate is narrower, since so short a step may begin a new average.
  static final float QUIET_GATE_METERS = 6;

  static final float QUIET_GATE_SIGMAS = 5.5f;

  /// With a worse error, standing near a zone says nothing.
  static final float MOST_SIGMA_METERS = 50;

  /// No vehicle is this fast all of a sudden.
  static final float FASTEST_MPS = 100;

  private static final float FAR_METERS = 25;

  private final Track track = new Track();
  private final Plane plane = new Plane();
  private final Step step = new Step();
  private final Glitches glitches = new Glitches();
  private float gateSquared;
  private boolean surprising;
  private boolean dragged;
  private final Predicate<Provision> rules;

  public TrackFilter(Predicate<Provision> rules) {
    this.rules = rules;
  }

  /// Rules on the window's first position. With `last`, no more are expected and it never waits.
  public Verdict review(long[] row, int at, Undecided window, boolean last, Estimate into) {
    int lat = window.latE7[0];
    int lon = window.lonE7[0];
    measure(row, at, window, 0);
    int glitch = track.toDrop;
    boolean doubtful = glitch == 0 && isDoubtfullyOld(lat, lon);
    boolean returns = glitch == 0 && mayBeReturn(window);
    boolean isFull = window.size() == Undecided.CAPACITY;
    if (!last && ((doubtful && window.size() == 1) || (returns && !isFull))) {
      return Verdict.WAIT;
    }
    boolean isNew =
        keepsPace()
            || (returns && isFull)
            || (doubtful && window.size() > 1 && StaleFixes.isGoneOnFrom(plane, window, 0));
    if (glitch == 0 && isStale(lat, lon, surprising && step.squared > 0, isNew)) {
      return ignore(row, at, Verdict.STALE);
    }
    if (glitch == 0 && surprising && last && endedAtHome(window)) {
      glitch = 1;
    } else if (glitch == 0 && surprising && mayWakeBadly()) {
      glitch = Waking.review(plane, window, root(gateSquared), last);
    } else if (glitch == 0 && surprising && !Glitches.keepsLine(track, step, gateSquared)) {
      glitch = glitches.review(track, plane, step, window, root(gateSquared), last);
    }
    if (glitch != 0) {
      return glitch == Glitches.UNDECIDED ? Verdict.WAIT : drop(row, at, glitch, lat, lon);
    }
    float jutMeters = surprising ? glitches.jutMeters(track, plane, step, window) : 0;
    believe(row, at, window.timeMillis[0], lat, lon, into);
    into.noiseMeters = Glitches.marginMeters(into.noiseMeters, jutMeters);
    return Verdict.BELIEVE;
  }

  /// The same, but quicker, for a window that would hold only this position, with more expected. It
  /// also waits at what may be one of the [Leaps], which the caller must keep from the other form.
  public Verdict review(
      long[] row,
      int at,
      long timeMillis,
      int lat,
      int lon,
      int accuracyDm,
      int speedDmps,
      Estimate into) {
    measure(row, at, timeMillis, lat, lon, accuracyDm, speedDmps);
    if (track.toDrop > 0) {
      return drop(row, at, track.toDrop, lat, lon);
    }
    if (isDoubtfullyOld(lat, lon) || mayBeReturn(lat, lon)) {
      return Verdict.WAIT;
    }
    if (isStale(lat, lon, surprising && step.squared > 0, keepsPace())) {
      return ignore(row, at, Verdict.STALE);
    }
    return surprising
            && ((Glitches.mayStart(track, step) && !Glitches.keepsLine(track, step, gateSquared))
                || mayWakeBadly()
                || Leaps.mayBeLeap(track, step))
        ? Verdict.WAIT
        : believe(row, at, timeMillis, lat, lon, into);
  }

  /// Rules on the newest position of a window if it is plainly false, so that it neither settles
  /// those before it nor takes their room. Otherwise the verdict is [Verdict#WAIT].
  public Verdict screenNewest(long[] row, int at, Undecided window) {
    int newest = window.size() - 1;
    int lat = window.latE7[newest];
    int lon = window.lonE7[newest];
    boolean repeats = lat == window.latE7[newest - 1] && lon == window.lonE7[newest - 1];
    if (!repeats && !StaleFixes.isKnown(row, at, lat, lon)) {
      return Verdict.WAIT;
    }

    measure(row, at, window, 0);
    boolean hasSlept = mayWakeBadly();
    measure(row, at, window, newest);
    if (repeats) {
      boolean frozen =
          !hasSlept && step.squared > square(FAR_METERS) && StaleFixes.isFrozenOnJump(track, step);
      return frozen ? ignore(row, at, Verdict.DROP) : Verdict.WAIT;
    }
    boolean isNew =
        (StaleFixes.mayBeChance(track, lat, lon)
                && StaleFixes.isGoneOnFrom(plane, window, newest - 1))
            || (rules.test(Provision.PLACES_THAT_STAY_ARE_NO_OLD_FIXES)
                && Returns.mayEndHold(track, step, plane, window, !surprising));
    return isStale(lat, lon, true, isNew) ? ignore(row, at, Verdict.STALE) : Verdict.WAIT;
  }

  /// Whether a window waits because it holds only what may be one of the [Returns].
  public boolean holdsReturn(long[] row, int at, Undecided window) {
    if (!StaleFixes.isKnown(row, at, window.latE7[0], window.lonE7[0])) {
      return false;
    }
    measure(row, at, window, 0);
    return track.toDrop == 0 && mayBeReturn(window);
  }

  private boolean endedAtHome(Undecided window) {
    return Returns.endedAtHome(track, window)
        && rules.test(Provision.PLACES_THAT_STAY_ARE_NO_OLD_FIXES);
  }

  private boolean mayBeReturn(Undecided window) {
    return mayBeReturn(window.latE7[0], window.lonE7[0]) && window.isOnePlace();
  }

  private boolean mayBeReturn(int lat, int lon) {
    return isOffTrackAndOld(lat, lon)
        && Returns.isPossible(track, step)
        && rules.test(Provision.PLACES_THAT_STAY_ARE_NO_OLD_FIXES);
  }

  /// Whether a surprise may be a bad first fix, which the [Glitches] would believe at once.
  private boolean mayWakeBadly() {
    return Waking.endsSleep(track, step)
        && step.squared > gateSquared
        && !Glitches.mayStart(track, step)
        && rules.test(Provision.FIRST_FIX_AFTER_SLEEP_MAY_BE_A_GLITCH);
  }

  /// Whether a surprise seems to be an old fix, which only the next position can tell for sure.
  private boolean isDoubtfullyOld(int lat, int lon) {
    return isOffTrackAndOld(lat, lon) && StaleFixes.mayBeChance(track, lat, lon);
  }

  private boolean isOffTrackAndOld(int lat, int lon) {
    return surprising
        && step.squared > 0
        && StaleFixes.isResent(track, step, lat, lon, true)
        && !isPlainlyNew(lat, lon);
  }

  /// Whether a long step ends where the track foretold, which one to an old fix does not.
  private boolean keepsPace() {
    return !surprising && step.squared > gateSquared;
  }

  private boolean isPlainlyNew(int lat, int lon) {
    return StaleFixes.isPlainlyNew(track, step, lat, lon)
        && rules.test(Provision.PLACES_AHEAD_ARE_NEW);
  }

  /// With `isNew`, the place is known not to be an old one, whatever its hash.
  private boolean isStale(int lat, int lon, boolean offTrack, boolean isNew) {

    if (!isNew && StaleFixes.isResent(track, step, lat, lon, offTrack) && !isPlainlyNew(lat, lon)) {
      StaleFixes.remember(track, lat, lon);
      return true;
    }
    return StaleFixes.isFrozen(track, step);
  }

  /// Passes over a position, noting only that the device has not been silent.
  private Verdict ignore(long[] row, int at, Verdict verdict) {
    track.set(Track.UNBROKEN, true);
    track.store(row, at);
    return verdict;
  }

  private void measure(long[] row, int at, Undecided window, int index) {
    measure(
        row,
        at,
        window.timeMillis[index],
        window.latE7[index],
        window.lonE7[index],
        window.accuracyDm[index],
        window.speedDmps[index]);
  }

  /// Unpacks the track, and holds a position against it.
  private void measure(
      long[] row, int at, long timeMillis, int lat, int lon, int accuracyDm, int speedDmps) {
    Track t = track;
    t.load(row, at);
    plane.centerOn(t.latE7, t.lonE7);
    step.measure(t, plane.east(lon), plane.north(lat), timeMillis, accuracyDm, speedDmps);
    boolean wasStanding = t.standing > 0;
    float noiseSquared = square(GATE_SIGMAS) * t.stepVariance;
    gateSquared =
        wasStanding
            ? Math.min(
                square(STANDING_GATE_METERS) + noiseSquared,
                Math.max(square(QUIET_GATE_METERS), square(QUIET_GATE_SIGMAS) * t.stepVariance))
            : square(MOVING_GATE_METERS) + 2 * noiseSquared;
    surprising =
        (wasStanding ? step.squared : step.bendSquared) > gateSquared
            || Glitches.stopsBraking(t, step, gateSquared);
  }

  /// Drops the first of a glitch's positions.
  private Verdict drop(long[] row, int at, int positions, int lat, int lon) {
    track.toDrop = positions - 1;
    StaleFixes.rememberGlitch(track, lat, lon);
    return ignore(row, at, Verdict.DROP);
  }

  private Verdict believe(long[] row, int at, long timeMillis, int lat, int lon, Estimate into) {
    Track t = track;
    dragged = false;
    boolean wasStanding = t.standing > 0;
    boolean leapt =
        surprising
            && step.squared > square(FASTEST_MPS * step.seconds)
            && t.isLive()
            && t.isTimed();
    into.wayUnknown = leapt;
    noteDetours(Glitches.detourShare(t, step, gateSquared), into);
    if (t.isNew()) {
      if (!t.resume(row, at)) {
        Noise.start(t, step.accuracyDm);
      }
      t.steady = 1;
    } else {
      follow(t);
    }
    if (leapt) {
      t.stepEastMps = 0;
      t.stepNorthMps = 0;
    }
    t.set(Track.UNBROKEN, false);
    t.set(Track.TRACKED, t.has(Track.TRACKED) || t.isEstablished());
    Standstill.noteSpeed(t, step);
    Glitches.noteBraking(t, step);
    Glitches.noteResuming(t, step);
    StaleFixes.follow(t, step, lat, lon);
    t.latE7 = lat;
    t.lonE7 = lon;
    t.timeMillis = timeMillis;
    t.store(row, at);
    boolean smoothed = t.isSmoothed();
    boolean averaged = smoothed && !Standstill.mayTrail(t, step, wasStanding);
    into.latE7 = averaged ? plane.latAt(step.north + t.anchorNorth) : lat;
    into.lonE7 = averaged ? plane.lonAt(step.east + t.anchorEast) : lon;
    float sigma = root(Noise.variance(t, step.accuracyDm));
    into.leastSigmaMeters = sigma;
    if (step.accuracyDm <= 0 && t.isLive() && !StaleFixes.looksTyped(lat, lon)) {
      sigma = Noise.withAllowance(t, step, sigma);
    }
    into.sigmaMeters = sigma;
    into.noiseMeters = Estimate.MARGIN_SIGMAS * sigma;
    into.stoodMillis = t.stoodMillis();
    if (smoothed && !averaged) {
      // One position is no surer for the wait, and leaves a zone no sooner than the average would.
      into.stoodMillis = Math.min(into.stoodMillis, Standstill.ARRIVED_MILLIS);
      into.noiseMeters += length(t.anchorEast, t.anchorNorth);
    }
    into.arriving = dragged || Standstill.isArriving(t);
    into.settling = Standstill.isSettling(t);
    into.tracked = t.has(Track.TRACKED);
    into.established = t.isEstablished();
    into.parked = smoothed && Standstill.isMilestone(t);
    // An error that is still a guess may reach from a pause on the apron into the bays.
    boolean guessed = !Standstill.isNoiseKnown(t, step);
    into.looksAround =
        (into.parked || (smoothed && Standstill.hasJustBegun(t) && !guessed))
            && sigma <= MOST_SIGMA_METERS;

    return Verdict.BELIEVE;
  }

  private void noteDetours(float share, Estimate into) {
    into.mayDetour = share > 0;
    for (int side = 0; into.mayDetour && side < 2; side++) {
      float aside = side == 0 ? share : -share;
      into.detourLatE7[side] = plane.latAt(step.north / 2 + aside * step.east);
      into.detourLonE7[side] = plane.lonAt(step.east / 2 - aside * step.north);
    }
  }

  /// Takes the step into the track.
  private void follow(Track t) {
    boolean stands = Standstill.continues(t, step);
    boolean queued = Standstill.isInQueue(t, step);
    if (!t.has(Track.STEP_FORGOTTEN)) {
      StepNoise.learn(t, step);
    }
    t.set(Track.STEP_FORGOTTEN, false);
    if (stands) {
      t.dozes |=
          Waking.beginsToDoze(t, step)
              && rules.test(Provision.FIRST_FIX_AFTER_SLEEP_MAY_BE_A_GLITCH);
      dragged = Standstill.average(t, step);
      if (queued && !Standstill.isInQueue(t, step)) {
        Standstill.leaveQueue(t);
      }
    } else {
      t.dozes = false;
      Standstill.end(t);
    }
    // A device's second position has no velocity to break with.
    t.steady = surprising && t.intervalMillis > 0 ? 1 : Math.min(t.steady + 1, Track.MAX_STEADY);
    t.stepEastMps = step.east / step.seconds;
    t.stepNorthMps = step.north / step.seconds;
    learnInterval(t, step.elapsedMillis);
  }

  /// Follows the median interval, so that neither an outage nor a burst moves it far.
  private static void learnInterval(Track t, long elapsedMillis) {
    int elapsed = (int) Math.max(1, Math.min(elapsedMillis, 86_400_000));
    int usual = t.intervalMillis;
    t.intervalMillis =
        usual == 0
            ? elapsed
            : Math.max(usual - (usual >> 2), Math.min(elapsed, usual + (usual >> 1) + 100));
  }

  /// Takes over the state of release 0.3.0, which differs only in the last bits of its variances.
  public static void adopt(long[] row, int at) {
    Track.clearBesideVariances(row, at);
  }

  /// Forgets where the device was and how it moved, and keeps its noise and its usual interval.
  public static void forgetPlaces(long[] row, int at) {
    Track.forgetPlaces(row, at);
  }

  /// Gives the last believed position another time, which says nothing of speeds.
  public static void setTime(long[] row, int at, long timeMillis) {
    Track.setTime(row, at, timeMillis);
  }

  /// Notes that the time from the last believed position to the next need not be a silence.
  public static void noteUnbroken(long[] row, int at) {
    Track.setUnbroken(row, at);
  }

  /// Whether a place has the hash of one of the device's latest.
  public static boolean remembers(long[] row, int at, int latE7, int lonE7) {
    return StaleFixes.isKnown(row, at, latE7, lonE7);
  }

  /// Whether the device was standing at its last believed position.
  public static boolean isStanding(long[] row, int at) {
    return Track.isStanding(row, at);
  }

  /// The same, or whether it may just have stopped there.
  public static boolean mayHaveStopped(long[] row, int at) {
    Track track = new Track();
    track.load(row, at);
    return track.mayHaveStopped();
  }

  /// How long it had stood by then.
  public static int stoodMillis(long[] row, int at) {
    Track track = new Track();
    track.load(row, at);
    return track.stoodMillis();
  }

  /// Whether a place has four decimals or fewer, as when someone types it.
  public static boolean looksTyped(int latE7, int lonE7) {
    return StaleFixes.looksTyped(latE7, lonE7);
  }

  /// How soon after a position that is held the next is likely to come.
  public static int awakeIntervalMillis(long[] row, int at) {
    int usual = Track.intervalMillis(row, at);
    return usual > Glitches.SLOWEST_NOISY_MILLIS && Track.dozes(row, at)
        ? Waking.AWAKE_MILLIS
        : usual;
  }

  /// Whether the device was moving at its last believed position.
  public static boolean isMoving(long[] row, int at) {
    return Track.isMoving(row, at);
  }

  /// The usual time between the device's positions, or 0 before its second.
  public static int usualIntervalMillis(long[] row, int at) {
    return Track.intervalMillis(row, at);
  }
}
