package dev.waypost.engine.track;

import dev.waypost.engine.Replay;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/// One truck's errand at a yard of a seeded size and angle, with a row of bays along its back.
/// Places are metres along the front fence from the gate, and metres inwards from it.
final class Yard {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final int LINGER_S = 1_800;
  private static final int BAYS = 12;

  final SplittableRandom random;
  final double halfLength;
  final double depth;
  final double bayDepth;
  private final double bayWidth;
  private final double angle;

  /// Where the truck is at each second.
  private final List<double[]> path = new ArrayList<>();

  private final BitSet asleep = new BitSet();

  Yard(long seed, double bayWidth) {
    this.bayWidth = bayWidth;
    random = new SplittableRandom(seed);
    halfLength = random.nextDouble(70, 130);
    depth = random.nextDouble(90, 140);
    bayDepth = random.nextDouble(14, 30);
    angle = random.nextDouble(Math.TAU);
    path.add(new double[] {-random.nextDouble(6_000, 7_000), -6});
  }

  /// For a tracker that is first heard this near the gate, before the errand has begun.
  Yard from(double along, double in) {
    path.set(0, new double[] {along, in});
    return this;
  }

  int anyBay() {
    return random.nextInt(BAYS);
  }

  double bayAlong(int bay) {
    return (bay + 0.5 - BAYS / 2.0) * bayWidth;
  }

  /// The seconds since the errand began.
  int now() {
    return path.size() - 1;
  }

  Yard drive(double along, double in, double mps) {
    double[] from = path.getLast();
    int seconds = (int) Math.ceil(Math.hypot(along - from[0], in - from[1]) / mps);
    for (int s = 1; s <= seconds; s++) {
      double part = (double) s / seconds;
      path.add(new double[] {from[0] + (along - from[0]) * part, from[1] + (in - from[1]) * part});
    }
    return this;
  }

  Yard stand(int seconds) {
    for (int s = 0; s < seconds; s++) {
      path.add(path.getLast());
    }
    return this;
  }

  /// The same with its tracker switched off.
  Yard sleep(int seconds) {
    asleep.set(now() + 1, now() + 1 + seconds);
    return stand(seconds);
  }

  Yard comeIn() {
    return drive(-30, -6, 12).drive(0, -6, 4).drive(0, 30, 4);
  }

  Yard goOut() {
    return drive(0, 30, 4).drive(0, -6, 4);
  }

  Yard driveAway() {
    return drive(path.getLast()[0] + 30, -6, 4).drive(3_000, -6, 12);
  }

  /// The alerts of the errand so far, as a receiver reports it.
  List<Alert> alerts(Reception reception, boolean withSpeed) {
    CatalogWriter zones = CatalogWriter.inMemory();
    List<Zone> all = new ArrayList<>(List.of(zone("yard", 0, halfLength, 0)));
    for (int bay = 0; bay < BAYS; bay++) {
      all.add(zone("bay-" + bay, bayAlong(bay), bayWidth / 2, depth - bayDepth));
    }
    zones.edit(0, all);
    PositionWriter rows = new PositionWriter();
    int interval = reception.intervalS();
    double memory = Math.exp(-interval / random.nextDouble(30, 120));
    double sigma = reception.driftMeters();
    double[] drift = {sigma * random.nextGaussian(), sigma * random.nextGaussian()};
    for (int s = 1 + random.nextInt(interval); s < path.size(); s += interval) {
      double[] at = path.get(s).clone();
      double[] before = path.get(s - 1);
      double mps = Math.hypot(at[0] - before[0], at[1] - before[1]) + 0.2 * random.nextGaussian();
      for (int axis = 0; axis < 2; axis++) {
        drift[axis] *= memory;
        drift[axis] += sigma * Math.sqrt(1 - memory * memory) * random.nextGaussian();
        at[axis] += drift[axis] + reception.whiteMeters() * random.nextGaussian();
      }
      Coordinate place = coordinate(at[0], at[1]);
      Position position =
          Position.of("acme", "truck", rows.rows() + 1, START_MILLIS + s * 1000L, place.y, place.x)
              .withAccuracy(reception.accuracyMeters());
      if (!asleep.get(s)) {
        rows.add(withSpeed ? position.withSpeed(Math.abs(mps)) : position);
      }
    }
    Replay replay = new Replay(zones.catalog());
    AlertWriter alerts = new AlertWriter();
    replay.add(rows.array(), 0, rows.size(), alerts);
    replay.finish(alerts);
    return alerts.cursor().drain();
  }

  private Zone zone(String id, double middle, double halfWidth, double front) {
    Coordinate first = coordinate(middle - halfWidth, front);
    Coordinate[] ring = {
      first,
      coordinate(middle + halfWidth, front),
      coordinate(middle + halfWidth, depth),
      coordinate(middle - halfWidth, depth),
      first
    };
    return Zone.of("acme", id, Shape.of(new GeometryFactory().createPolygon(ring), 0))
        .withRules(ZoneRules.DEFAULT.withLingerMillis(LINGER_S * 1000L));
  }

  private Coordinate coordinate(double along, double in) {
    return new Coordinate(
        Reception.LON + (along * Math.cos(angle) - in * Math.sin(angle)) / Reception.METERS_PER_LON,
        Reception.LAT
            + (along * Math.sin(angle) + in * Math.cos(angle)) / Reception.METERS_PER_LAT);
  }
}
