package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Depot;
import dev.waypost.fleet.world.Dice;
import java.util.ArrayDeque;
import java.util.Queue;

/// The endless day of a truck that works at one [Depot]. Each errand begins and ends far along the
/// road that runs past the front fence.
public final class Errands {
  private static final double ROAD_IN = -6;
  private static final double LAY_BY_IN = -10;
  private static final double ROAD_END_METERS = 700;

  /// What an errand tries.
  public enum Kind {
    /// Stands in one bay for 10 to 45 minutes.
    BAY_STOP,
    /// Calls at the yard for less than its linger, then parks 10 m outside for longer.
    PARK_OUTSIDE,
    /// Drives past, 6 m outside the fence.
    PASS_BY
  }

  /// One errand. `bay` is where a bay stop is made.
  public record Errand(int number, Kind kind, int bay) {}

  /// The end of one straight leg.
  ///
  /// @param isPurpose whether the errand is made for the wait here
  public record Waypoint(
      Errand errand, double x, double y, double mps, double waitSeconds, boolean isPurpose) {}

  private final Depot depot;
  private final Dice dice;
  private final Queue<Waypoint> ahead = new ArrayDeque<>();
  private Errand errand = new Errand(0, Kind.PASS_BY, 0);

  /// Which end of the road the truck is at: 1 or -1.
  private int end = 1;

  Errands(Depot depot, Dice dice) {
    this.depot = depot;
    this.dice = dice;
    leave();
  }

  Waypoint next() {
    if (ahead.isEmpty()) {
      plan();
    }
    return ahead.remove();
  }

  private void plan() {
    double choice = dice.nextDouble();
    Kind kind = choice < 0.3 ? Kind.BAY_STOP : choice < 0.45 ? Kind.PARK_OUTSIDE : Kind.PASS_BY;
    errand = new Errand(errand.number() + 1, kind, dice.nextInt(depot.bays()));
    end = -end;
    if (kind != Kind.PASS_BY) {
      driveTo(0, ROAD_IN, roadMps(), 0);
      driveTo(0, 25, 4, 0);
      if (kind == Kind.BAY_STOP) {
        stopInBay();
      } else {
        driveTo(dice.between(-30, 30), depot.depthMeters() * 0.4, 4, dice.between(120, 600));
      }
      driveTo(0, 25, 4, 0);
      driveTo(0, ROAD_IN, 4, 0);
    }
    if (kind == Kind.PARK_OUTSIDE) {
      double along = end * dice.between(0.3, 0.9) * depot.halfLengthMeters();
      add(along, LAY_BY_IN, 4, Depot.YARD_LINGER_SECONDS * dice.between(1.1, 2), true);
    }
    leave();
  }

  /// Half of the trucks stop in front of the bay and reverse at a walk; the others drive in.
  private void stopInBay() {
    double along = depot.bayAlong(errand.bay()) + dice.between(-0.3, 0.3);
    double apron = depot.depthMeters() - depot.bayDepthMeters() - dice.between(15, 30);
    double parked = depot.depthMeters() - depot.bayDepthMeters() * dice.between(0.35, 0.65);
    boolean reverses = dice.chance(0.5);
    driveTo(along, apron, 4, reverses ? dice.between(3, 20) : 0);
    add(along, parked, reverses ? dice.between(0.5, 1.2) : 3, dice.between(600, 2_700), true);
    driveTo(along, apron, 3, 0);
  }

  private void leave() {
    driveTo(end * ROAD_END_METERS, ROAD_IN, roadMps(), dice.between(40, 120));
  }

  private double roadMps() {
    return dice.between(8, 16);
  }

  private void driveTo(double along, double in, double mps, double waitSeconds) {
    add(along, in, mps, waitSeconds, false);
  }

  private void add(double along, double in, double mps, double waitSeconds, boolean isPurpose) {
    ahead.add(
        new Waypoint(errand, depot.x(along, in), depot.y(along, in), mps, waitSeconds, isPurpose));
  }
}
