package dev.waypost.engine;

import dev.waypost.engine.track.TrackFilter;
import dev.waypost.engine.track.TrackFilter.Verdict;
import dev.waypost.engine.track.Window;
import dev.waypost.geo.Ground;
import dev.waypost.model.Alert;

/// Runs a device's usable positions through the [TrackFilter], keeps those that it suspects, and
/// hands those that it believes to the [Judge].
final class Tracker {
  private static final int ONE_DEGREE_E7 = 10_000_000;
  private static final int NEARBY_E7 = ONE_DEGREE_E7 / 100;

  /// A degree in this long is faster than an airliner.
  private static final long IMPOSSIBLE_DEGREE_MILLIS = 2 * Limits.MINUTE;

  private static final int MOVING_DMPS = 15;
  private static final double TRAVELLED_METERS = 20;
  private static final float STEP_METERS = 2;

  /// 1.7 m of latitude, and less of longitude.
  private static final int STEP_E7 = 150;

  private final World world;
  private final Judge judge;
  private final TrackFilter filter = new TrackFilter();
  private final Window window = new Window();
  private final Place place = new Place();

  Tracker(World world, Judge judge) {
    this.world = world;
    this.judge = judge;
  }

  void offer(Device device, Fix fix) {
    boolean strict = device.operator().strict;
    if (isUnusable(device, fix, strict)) {
      world.count(Counter.UNUSABLE);
      return;
    }
    device.heard(fix.arrivedAt);
    if (device.has(Device.SUSPECTS)) {
      Suspects suspects = device.suspects();
      fix.timeMillis = Math.max(fix.timeMillis, suspects.getLast().timeMillis);
      suspects.add(fix);
      review(device, strict, 0);
      world.count(Counter.SUSPECTED, suspects.isEmpty() ? 0 : 1);
      return;
    }
    if (device.has(Device.PLACED)) {
      fix.timeMillis = Math.max(fix.timeMillis, device.believedTimeMillis());
    }
    if (strict) {
      device.set(
          Device.MOVING,
          fix.speedDmps >= MOVING_DMPS || hasTravelled(device, fix, fix.latE7, fix.lonE7));
      judge.believe(device, fix, place.set(fix.latE7, fix.lonE7, 0, 0), fix.seq, 0);
      return;
    }
    window.clear();
    window.add(fix.timeMillis, fix.latE7, fix.lonE7, fix.accuracyDm, fix.speedDmps);
    Verdict verdict = filter.review(device.row(), device.filterAt(), window, false);
    if (verdict == Verdict.WAIT) {
      device.suspects().add(fix);
      judge.anticipate(device, fix, fix.seq);
      world.count(Counter.SUSPECTED);
    } else {
      carryOut(verdict, device, fix, fix.seq, 0);
    }
  }

  /// Whether the step to a new place shows motion: 3 m/s if it is brief, and 1 m/s if it is long.
  private static boolean hasTravelled(Device device, Fix fix, int latE7, int lonE7) {
    double meters = Ground.meters(device.placeLonE7(), device.placeLatE7(), lonE7, latE7);
    double seconds = (fix.timeMillis - device.believedTimeMillis()) / 1000.0;
    return device.has(Device.PLACED)
        && meters > Math.max(Math.min(1 + 3 * seconds, TRAVELLED_METERS), seconds);
  }

  /// A receiver with no fix sends zeros, for both coordinates or only one.
  private static boolean isUnusable(Device device, Fix fix, boolean strict) {
    if (fix.latE7 != 0 && fix.lonE7 != 0) {
      return !strict && fix.accuracyDm > Limits.UNUSABLE_ACCURACY_DM;
    }
    if (fix.latE7 == fix.lonE7) {
      return true;
    }
    return !strict && (fix.accuracyDm > Limits.UNUSABLE_ACCURACY_DM || lostCoordinate(device, fix));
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

  /// When the device will have been quiet for long enough to believe its suspects.
  static long deadline(Device device) {
    long usual = TrackFilter.usualIntervalMillis(device.row(), device.filterAt());
    return device.waitStart(device.heardAt())
        + Limits.QUIET_INTERVALS * Math.max(usual, Limits.SECOND);
  }

  /// Rules on the suspects of a device that has gone quiet.
  void presume(Device device) {
    review(device, true, Alert.PRESUMED);
  }

  /// Carries the device over to a clock that is `shiftMillis` ahead and now reads `nowMillis`.
  void resetClock(Device device, long shiftMillis, long nowMillis) {
    if (device.has(Device.SUSPECTS)) {
      review(device, true, 0);
    }
    device.shiftTimes(shiftMillis, nowMillis);
  }

  private void review(Device device, boolean last, int flags) {
    Suspects suspects = device.suspects();
    long newestSeq = suspects.getLast().seq;
    window.clear();
    for (int i = 0; i < suspects.size(); i++) {
      Fix fix = suspects.get(i);
      window.add(fix.timeMillis, fix.latE7, fix.lonE7, fix.accuracyDm, fix.speedDmps);
    }
    while (!suspects.isEmpty()) {
      Verdict verdict = filter.review(device.row(), device.filterAt(), window, last);
      if (verdict == Verdict.WAIT) {
        judge.anticipate(device, suspects.getFirst(), newestSeq);
        return;
      }
      window.removeFirst();
      carryOut(verdict, device, suspects.removeFirst(), newestSeq, flags);
    }
    device.dropSuspects();
  }

  private void carryOut(Verdict verdict, Device device, Fix fix, long decidedSeq, int flags) {
    if (verdict != Verdict.BELIEVE) {
      world.count(Counter.GLITCHES);
      return;
    }
    boolean moving = TrackFilter.isMoving(device.row(), device.filterAt());
    boolean still = !moving && hasNotBudged(device);
    device.set(
        Device.MOVING,
        moving
            || fix.speedDmps >= MOVING_DMPS
            || (!still && hasTravelled(device, fix, filter.latE7(), filter.lonE7())));
    if (still) {
      float noiseMeters = Math.max(filter.marginMeters(), device.marginMeters());
      place.set(device.placeLatE7(), device.placeLonE7(), noiseMeters, filter.reachMeters());
    } else {
      place.set(filter.latE7(), filter.lonE7(), filter.marginMeters(), filter.reachMeters());
    }
    judge.believe(device, fix, place, decidedSeq, flags);
  }

  /// The average of a standing device's positions shifts a little with each. Its place follows only
  /// in steps, as does a margin that narrows, which spares it the zones at most positions.
  private boolean hasNotBudged(Device device) {
    return Math.abs((long) filter.latE7() - device.placeLatE7()) < STEP_E7
        && Math.abs((long) filter.lonE7() - device.placeLonE7()) < STEP_E7
        && filter.marginMeters() > device.marginMeters() - STEP_METERS
        && device.has(Device.PLACED);
  }
}
