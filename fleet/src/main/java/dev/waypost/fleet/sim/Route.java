package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Depot;
import dev.waypost.fleet.world.Dice;
import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Fence;
import dev.waypost.fleet.world.Lot;
import dev.waypost.fleet.world.Vehicle;
import org.jspecify.annotations.Nullable;

/// Where a device really is: parked for good, driving from zone to zone, or on [Errands].
///
/// A trip is a few straight legs. The vehicle speeds up and brakes on each, slows for corners,
/// waits at lights, sometimes creeps up a queue, and then stops for between 30 s and 20 minutes.
public final class Route {
  private static final double ACCELERATION_MPS2 = 1.2;
  private static final double CORNER_MPS = 4;
  private static final double QUEUE_METERS = 120;
  private static final long HEAD_START_MILLIS = 30 * 60_000;

  private final District district;
  private final Dice dice;
  private final @Nullable Errands errands;
  private Errands.@Nullable Waypoint waypoint;

  private double x;
  private double y;
  private double speedMps;

  private int lot;
  private double goalX;
  private double goalY;
  private int cornersLeft;
  private boolean queueing;

  private double fromX;
  private double fromY;
  private double headingX;
  private double headingY;
  private double lengthMeters;
  private double entryMps;
  private double cruiseMps;
  private double exitMps;
  private double driveSeconds;
  private long legStartMillis;
  private long legEndMillis;

  public Route(Vehicle device) {
    district = device.district();
    dice = new Dice(device.seed(Vehicle.Trait.ROUTE));
    aimAt(district.lot(dice.nextInt(district.census().zones())));
    Depot depot = device.depot();
    errands = depot == null ? null : new Errands(depot, dice);
    waypoint = errands == null ? null : errands.next();
    fromX = waypoint == null ? goalX : waypoint.x();
    fromY = waypoint == null ? goalY : waypoint.y();
    // The head start leaves each vehicle at a random point of its day when it is first heard.
    legStartMillis = device.firstMillis() - dice.nextLong(HEAD_START_MILLIS / 2, HEAD_START_MILLIS);
    legEndMillis = device.parked() && depot == null ? Long.MAX_VALUE : legStartMillis;
  }

  public double x() {
    return x;
  }

  public double y() {
    return y;
  }

  public double speedMps() {
    return speedMps;
  }

  /// Where a depot truck is going, or waiting.
  public Errands.@Nullable Waypoint waypoint() {
    return waypoint;
  }

  /// Moves on to a time, which must not be earlier than the last one.
  public void advanceTo(long timeMillis) {
    while (timeMillis >= legEndMillis) {
      beginLeg();
    }
    double seconds = (timeMillis - legStartMillis) / 1000.0;
    double secondsLeft = driveSeconds - seconds;
    double speedUpSeconds = (cruiseMps - entryMps) / ACCELERATION_MPS2;
    double done;
    if (secondsLeft <= 0) {
      speedMps = 0;
      done = lengthMeters;
    } else if (seconds < speedUpSeconds) {
      speedMps = entryMps + ACCELERATION_MPS2 * seconds;
      done = (entryMps + speedMps) / 2 * seconds;
    } else if (exitMps + ACCELERATION_MPS2 * secondsLeft < cruiseMps) {
      speedMps = exitMps + ACCELERATION_MPS2 * secondsLeft;
      done = lengthMeters - (exitMps + speedMps) / 2 * secondsLeft;
    } else {
      speedMps = cruiseMps;
      done = rampMeters(entryMps) + cruiseMps * (seconds - speedUpSeconds);
    }
    x = fromX + headingX * done;
    y = fromY + headingY * done;
  }

  private void beginLeg() {
    fromX += headingX * lengthMeters;
    fromY += headingY * lengthMeters;
    legStartMillis = legEndMillis;
    if (errands != null) {
      waypoint = errands.next();
      drive(waypoint.x() - fromX, waypoint.y() - fromY, waypoint.mps(), waypoint.waitSeconds());
      return;
    }
    if (distance(goalX - fromX, goalY - fromY) < 0.01) {
      aimAt(district.lotNear(lot, dice));
      cornersLeft = dice.nextInt(1, 4);
      queueing = dice.chance(0.1);
    }
    double dx = goalX - fromX;
    double dy = goalY - fromY;
    double left = distance(dx, dy);
    double roadMps = district.isPort() ? dice.between(3, 8) : dice.between(8, 25);
    if (cornersLeft > 0) {
      double ahead = dice.between(0.7, 1.3) / (cornersLeft + 1);
      double aside = dice.between(-0.5, 0.5) / (cornersLeft + 1);
      cornersLeft--;
      double lightSeconds = dice.chance(0.25) ? dice.between(10, 60) : 0;
      drive(ahead * dx - aside * dy, ahead * dy + aside * dx, roadMps, lightSeconds);
    } else if (queueing && left > 15) {
      double step = left > QUEUE_METERS + 1 ? left - QUEUE_METERS : dice.between(6, 14);
      drive(dx * step / left, dy * step / left, roadMps, dice.between(10, 40));
    } else {
      drive(dx, dy, roadMps, dice.logBetween(30, district.isPort() ? 120 : 1_200));
    }
  }

  private void drive(double dx, double dy, double roadMps, double thenWaitSeconds) {
    lengthMeters = Math.max(distance(dx, dy), 1e-6);
    headingX = dx / lengthMeters;
    headingY = dy / lengthMeters;
    double reachableMps = Math.sqrt(2 * ACCELERATION_MPS2 * lengthMeters);
    double slowMps = Math.min(roadMps, reachableMps);
    entryMps = Math.min(exitMps, slowMps);
    exitMps = thenWaitSeconds > 0 ? 0 : Math.min(CORNER_MPS, slowMps);
    double peakMps =
        Math.sqrt((reachableMps * reachableMps + entryMps * entryMps + exitMps * exitMps) / 2);
    cruiseMps = Math.min(roadMps, peakMps);
    driveSeconds =
        (2 * cruiseMps - entryMps - exitMps) / ACCELERATION_MPS2
            + (lengthMeters - rampMeters(entryMps) - rampMeters(exitMps)) / cruiseMps;
    legEndMillis = legStartMillis + (long) Math.ceil((driveSeconds + thenWaitSeconds) * 1000);
  }

  private double rampMeters(double slowMps) {
    return (cruiseMps * cruiseMps - slowMps * slowMps) / (2 * ACCELERATION_MPS2);
  }

  /// Most stops are near a zone's middle. One in five is anywhere about it, the edge included.
  private void aimAt(Lot next) {
    lot = next.number();
    double spreadMeters;
    if (district.isPort()) {
      spreadMeters = 25;
    } else if (next.kind() == Fence.Kind.DOCK) {
      spreadMeters = 1.5;
    } else {
      spreadMeters = next.radiusMeters() * (dice.chance(0.2) ? 1.2 : 0.3);
    }
    goalX = next.x() + dice.between(-spreadMeters, spreadMeters);
    goalY = next.y() + dice.between(-spreadMeters, spreadMeters);
  }

  private static double distance(double dx, double dy) {
    return Math.sqrt(dx * dx + dy * dy);
  }
}
