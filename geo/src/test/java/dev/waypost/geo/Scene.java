package dev.waypost.geo;

import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;

/// Random shapes and points round one awkward place, at one scale from metres to continents.
public final class Scene {
  public static final GeometryFactory FACTORY = new GeometryFactory();

  private static final double[][] PLACES = {
    {21, 52}, {0, 0}, {180, -17}, {-180, 65}, {15, 84}, {-70, -53}, {100, 89.9}, {53.6870912, 0}
  };

  final Random random;
  private final double lon;
  private final double lat;
  private final double spanDegrees;
  private final List<Coordinate> vertices = new ArrayList<>();

  public Scene(long seed) {
    random = new Random(seed);
    double[] place = PLACES[random.nextInt(PLACES.length)];
    lon = place[0];
    lat = place[1];
    spanDegrees = new double[] {1e-4, 0.003, 0.01, 0.03, 0.5, 15}[random.nextInt(6)];
  }

  public Shape shape() {
    while (true) {
      try {
        Shape shape = attempt();
        vertices.addAll(List.of(shape.toGeometry().getCoordinates()));
        return shape;
      } catch (InvalidZoneException e) {
        if (!e.getMessage().contains("no area")) {
          throw e;
        }
      }
    }
  }

  /// Anywhere in the scene, or on or beside an edge of one of its shapes.
  public int[] point() {
    if (vertices.size() < 2 || random.nextBoolean()) {
      return e7(somewhere());
    }
    int index = random.nextInt(vertices.size() - 1);
    Coordinate a = vertices.get(index);
    Coordinate b = vertices.get(index + 1);
    double along = new double[] {0, 0.5, random.nextDouble()}[random.nextInt(3)];
    int[] point = e7(new Coordinate(a.x + along * (b.x - a.x), a.y + along * (b.y - a.y)));
    return random.nextBoolean() ? point : near(point, 2);
  }

  /// Within a few centimetres of the rim of a circle, or of a corridor's round parts.
  public int[] rim(Shape shape) {
    Coordinate[] centres = shape.toGeometry().getCoordinates();
    Coordinate centre = centres[random.nextInt(centres.length)];
    double meters = shape.radiusMeters() + random.nextGaussian() * 0.05;
    GeodesicData end = Geodesic.WGS84.Direct(centre.y, centre.x, random.nextDouble(360), meters);
    return e7(new Coordinate(end.lon2, end.lat2));
  }

  public int[] near(int[] point, long reachE7) {
    return e7(
        new Coordinate(
            (point[0] + random.nextLong(-reachE7, reachE7 + 1)) / 1e7,
            (point[1] + random.nextLong(-reachE7, reachE7 + 1)) / 1e7));
  }

  public long stepE7() {
    return 1 + (long) (spanDegrees * 1e7 * Math.pow(10, -3 * random.nextDouble()));
  }

  private Shape attempt() {
    Coordinate centre = somewhere();
    double size = spanDegrees * Math.pow(10, -1.5 * random.nextDouble());
    double radius = Math.max(0.2, size * 50_000);
    return switch (random.nextInt(9)) {
      case 0 -> Shape.circle(centre.x, centre.y, radius);
      case 1 -> Shape.of(FACTORY.createLineString(scatter(centre, size, 2, 7)), radius / 6);
      case 2 -> Shape.box(centre.x, clampLat(centre.y - size), centre.x + size, centre.y);
      case 3 -> area(FACTORY.createPolygon(closed(scatter(centre, size, 3, 9))));
      case 4 -> area(FACTORY.createPolygon(sliver(centre, size)));
      case 5 -> {
        LinearRing[] hole = {star(centre, size / 4, 6)};
        yield area(FACTORY.createPolygon(star(centre, size, 12), hole));
      }
      case 6 -> area(FACTORY.createPolygon(star(centre, size, random.nextInt(33, 400))));
      default -> area(FACTORY.createPolygon(star(centre, size, random.nextInt(3, 31))));
    };
  }

  private static Shape area(Geometry geometry) {
    return Shape.of(geometry, Double.NaN);
  }

  private LinearRing sliver(Coordinate centre, double size) {
    Coordinate[] ends = scatter(centre, size, 2, 3);
    return closed(ends[0], ends[1], new Coordinate(ends[1].x + 2e-7, ends[1].y));
  }

  private LinearRing star(Coordinate centre, double size, int count) {
    Coordinate[] points = new Coordinate[count];
    for (int i = 0; i < count; i++) {
      double angle = 2 * Math.PI * (i + random.nextDouble(0.6)) / count;
      double reach = size * random.nextDouble(0.6, 1);
      double y = clampLat(centre.y + reach * Math.sin(angle));
      points[i] = new Coordinate(centre.x + reach * Math.cos(angle), y);
    }
    return closed(points);
  }

  private Coordinate[] scatter(Coordinate centre, double size, int least, int bound) {
    Coordinate[] points = new Coordinate[random.nextInt(least, bound)];
    for (int i = 0; i < points.length; i++) {
      points[i] = offset(centre.x, centre.y, size);
    }
    return points;
  }

  private Coordinate somewhere() {
    return offset(lon, lat, spanDegrees);
  }

  private Coordinate offset(double x, double y, double reach) {
    return new Coordinate(
        x + random.nextDouble(-reach, reach), clampLat(y + random.nextDouble(-reach, reach)));
  }

  public static LinearRing closed(Coordinate... points) {
    List<Coordinate> ring = new ArrayList<>(List.of(points));
    ring.add(points[0]);
    return FACTORY.createLinearRing(ring.toArray(Coordinate[]::new));
  }

  private static double clampLat(double lat) {
    return Math.clamp(lat, -90, 90);
  }

  private static int[] e7(Coordinate point) {
    double lon = Math.IEEEremainder(point.x, 360);
    return new int[] {(int) Math.rint(lon * 1e7), (int) Math.rint(clampLat(point.y) * 1e7)};
  }
}
