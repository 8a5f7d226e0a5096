package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;
import static dev.waypost.engine.track.Floats.square;

/// Tells a device that is back at a place it has reported exactly before from an old fix.
///
/// A beacon, a Wi-Fi network or a receiver that holds its place gives the same coordinates each
/// time. Unlike an old fix, such a place can be driven to from the track, and is then sent over and
/// over. So the caller holds it with all its repeats, until they have lasted or have ended.
public final class Returns {
  /// A fixed place is reported from this far away.
  private static final float SNAP_METERS = 100;

  private static final float TOWN_MPS = 20;
  private static final float SPEED_GAIN = 1.5f;

  /// A vehicle that drives away takes this long to turn round.
  private static final float TURN_SECONDS = 20;

  /// A longer step lacks a position.
  private static final float USUAL_INTERVALS = 1.5f;

  /// A receiver that wanders as it stands must repeat a place for longer, since one lost position
  /// is enough to bring two of its old fixes together.
  private static final float WANDERING_INTERVALS = 3.5f;

  private static final int KEPT_POSITIONS = 3;

  /// How long the repeats must last if no position shows the drive back, and if the last one shows
  /// a drive away.
  private static final long UNSEEN_MILLIS = 120_000;

  private static final long AWAY_MILLIS = 300_000;

  private final Track track = new Track();
  private final Plane plane = new Plane();
  private final Step step = new Step();

  /// Whether the device can have driven to the end of a step, and stopped there.
  static boolean isPossible(Track track, Step step) {
    float seconds = track.has(Track.UNBROKEN) ? usualSeconds(track, step.seconds) : step.seconds;
    return step.speedDmps < StaleFixes.MOVING_DMPS
        && isWithinReach(track, step.squared, seconds)
        && (track.standing > 0 || headsThere(track, step) || seconds >= TURN_SECONDS);
  }

  /// Whether an old place at the end of a window may be true, and so bears on those held before it.
  /// One that comes in turn with true positions would make each of them seem a glitch. So it must
  /// be a place that is being held, or come twice in a row, or lie on the way ahead.
  static boolean mayEndHold(
      Track track, Step step, Plane plane, Undecided window, boolean onTrack) {
    if (step.squared == 0 && window.startsAt(track.latE7, track.lonE7)) {
      return true;
    }
    int newest = window.size() - 1;
    float seconds = (window.timeMillis[newest] - window.timeMillis[newest - 1]) / 1000f;
    float intervals = StaleFixes.wandersHere(track) ? WANDERING_INTERVALS : USUAL_INTERVALS;
    boolean comesAgain =
        track.has(Track.UNBROKEN)
            && 1000 * seconds > intervals * track.intervalMillis
            && StaleFixes.isNewest(track, window.latE7[newest], window.lonE7[newest]);
    float squared =
        square(
            step.east - plane.east(window.lonE7[newest - 1]),
            step.north - plane.north(window.latE7[newest - 1]));
    boolean drivable =
        step.speedDmps < StaleFixes.MOVING_DMPS
            && isWithinReach(track, squared, usualSeconds(track, seconds));
    return (comesAgain && (onTrack || drivable || step.squared == 0))
        || (drivable && StaleFixes.isGoneOnFrom(plane, window, newest - 1));
  }

  /// Whether the only position that is held was followed by the track's own place, which was passed
  /// over, and then by nothing. That place has then had the last word.
  static boolean endedAtHome(Track track, Undecided window) {
    return window.size() == 1 && track.has(Track.UNBROKEN) && StaleFixes.wasLastResent(track);
  }

  /// The time of a step, without that of the positions which were passed over in it.
  private static float usualSeconds(Track track, float seconds) {
    return Math.min(seconds, USUAL_INTERVALS * track.intervalMillis / 1000);
  }

  private static boolean isWithinReach(Track track, float squared, float seconds) {
    float lastMps = length(track.velocityEast(), track.velocityNorth());
    return squared <= square(SNAP_METERS + Math.max(TOWN_MPS, SPEED_GAIN * lastMps) * seconds);
  }

  private static boolean headsThere(Track track, Step step) {
    return track.standing == 0 && step.east * step.lastEast + step.north * step.lastNorth > 0;
  }

  /// Whether so many reports of one place, over such a time, are more than a fix that is resent.
  public static boolean areMany(int count, long spanMillis) {
    return count >= KEPT_POSITIONS || spanMillis >= UNSEEN_MILLIS;
  }

  /// Whether the place that starts a window has been repeated for long enough to be believed.
  public boolean hasLasted(long[] row, int at, Undecided window, long spanMillis) {
    track.load(row, at);
    plane.centerOn(track.latE7, track.lonE7);
    float east = plane.east(window.lonE7[0]);
    step.measure(track, east, plane.north(window.latE7[0]), window.timeMillis[0], 0, 0);
    return headsThere(track, step)
        || spanMillis >= (track.standing > 0 ? UNSEEN_MILLIS : AWAY_MILLIS);
  }

  /// Whether the second of two positions goes on from the first, which was the last of the repeats,
  /// and not from the track.
  public boolean isLeftBy(long[] row, int at, Undecided two) {
    plane.centerOn(Track.latE7(row, at), Track.lonE7(row, at));
    return StaleFixes.isGoneOnFrom(plane, two, 0);
  }

  /// Makes a place new again, so that the filter believes it.
  public void accept(long[] row, int at, int latE7, int lonE7) {
    track.load(row, at);
    StaleFixes.forget(track, latE7, lonE7);
    track.steady = 1; // The step to a fixed place says nothing of the speed, so it may be a stop.
    track.store(row, at);
  }
}
