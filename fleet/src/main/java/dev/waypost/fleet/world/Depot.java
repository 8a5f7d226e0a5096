package dev.waypost.fleet.world;

import java.util.List;
import java.util.stream.IntStream;

/// A fenced yard with a row of adjacent bays along its back fence.
///
/// Places in it are given as (`along`, `in`): metres along the front fence from its middle, where
/// the gate is, and metres inwards from it. The yard lies at a random angle.
public final class Depot {
  public static final int YARD_LINGER_SECONDS = 1_200;
  public static final double BAY_WIDTH_METERS = 4;

  /// The yard and its bays number no more than this.
  static final int MOST_ZONES = 32;

  private static final int BAY_LINGER_SECONDS = 900;

  private final String name;
  private final double x;
  private final double y;
  private final double cos;
  private final double sin;
  private final double halfLengthMeters;
  private final double depthMeters;
  private final double bayDepthMeters;
  private final int bays;

  Depot(long seed, String name, double x, double y) {
    this.name = name;
    this.x = x;
    this.y = y;
    Dice dice = new Dice(seed);
    double angle = dice.between(0, Math.TAU);
    cos = StrictMath.cos(angle);
    sin = StrictMath.sin(angle);
    halfLengthMeters = dice.between(70, 130);
    depthMeters = dice.between(90, 140);
    bayDepthMeters = dice.between(16, 22);
    bays = dice.nextInt(6, 21);
  }

  public String yardZone() {
    return name + "-yard";
  }

  public String bayZone(int bay) {
    return name + "-bay-" + bay;
  }

  public boolean isBay(String zone) {
    return zone.startsWith(name + "-bay-");
  }

  public int bays() {
    return bays;
  }

  public double halfLengthMeters() {
    return halfLengthMeters;
  }

  public double depthMeters() {
    return depthMeters;
  }

  public double bayDepthMeters() {
    return bayDepthMeters;
  }

  /// The `along` of a bay's middle.
  public double bayAlong(int bay) {
    return (bay + 0.5 - bays / 2.0) * BAY_WIDTH_METERS;
  }

  public double x(double along, double in) {
    return x + along * cos - in * sin;
  }

  public double y(double along, double in) {
    return y + along * sin + in * cos;
  }

  /// The yard, then the bays. They are numbered downwards from `firstNumber`.
  List<Lot> lots(int firstNumber) {
    double reach = Math.hypot(halfLengthMeters, depthMeters);
    return IntStream.rangeClosed(0, bays)
        .mapToObj(index -> new Lot(firstNumber - index, Fence.Kind.DEPOT, x, y, reach))
        .toList();
  }

  /// The zone of the `index`th of [#lots].
  Fence fence(int index) {
    if (index == 0) {
      return rectangle(yardZone(), YARD_LINGER_SECONDS, 0, halfLengthMeters, 0);
    }
    return rectangle(
        bayZone(index - 1),
        BAY_LINGER_SECONDS,
        bayAlong(index - 1),
        BAY_WIDTH_METERS / 2,
        depthMeters - bayDepthMeters);
  }

  /// From `front` to the back fence.
  private Fence rectangle(
      String zone, int lingerSeconds, double middle, double halfWidth, double front) {
    double left = middle - halfWidth;
    double right = middle + halfWidth;
    double back = depthMeters;
    double[] xs = {x(left, front), x(right, front), x(right, back), x(left, back)};
    double[] ys = {y(left, front), y(right, front), y(right, back), y(left, back)};
    var revision = new Fence.Revision(Fence.ALWAYS, new Outline(xs, ys, 0));
    return new Fence(zone, Fence.Kind.DEPOT, lingerSeconds, List.of(revision));
  }
}
