package dev.waypost.comparisons;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Writes a seeded workload. Usage: Generate day|port DIR [SEED]. */
public final class Generate {
  private static final double METRES_PER_DEGREE = 111_320;
  private static final long START_MS = 1_767_225_600_000L;
  private static final int FIXES = 50;
  private static final int PERIOD_S = 5;
  private static final double NOISE_M = 4;

  /** A local plane: x metres east and y metres north of a centre. */
  private record City(double lat, double lon) {
    double lat(double y) {
      return lat + y / METRES_PER_DEGREE;
    }

    double lon(double x) {
      return lon + x / (METRES_PER_DEGREE * Math.cos(Math.toRadians(lat)));
    }
  }

  private record Spot(double x, double y, double radius) {}

  private static final class Device {
    final String operator;
    final String name;
    final City city;
    final List<Spot> stops;
    Spot target = new Spot(0, 0, 0);
    double x, y, speed;

    Device(String operator, String name, City city, List<Spot> stops) {
      this.operator = operator;
      this.name = name;
      this.city = city;
      this.stops = stops;
    }
  }

  private final Random random;
  private final List<Device> devices = new ArrayList<>();
  private int zones;

  private Generate(long seed) {
    random = new Random(seed);
  }

  public static void main(String[] args) throws IOException {
    Path dir = Files.createDirectories(Path.of(args[1]));
    Generate g = new Generate(args.length > 2 ? Long.parseLong(args[2]) : 1);
    try (Writer out = Files.newBufferedWriter(dir.resolve("zones.ndjson"))) {
      switch (args[0]) {
        case "day" -> g.day(out);
        case "port" -> g.port(out);
        default -> throw new IllegalArgumentException("workload must be day or port");
      }
    }
    try (Writer out = Files.newBufferedWriter(dir.resolve("positions.csv"))) {
      g.positions(out);
    }
    System.out.printf("%s: %d zones, %d devices%n", args[0], g.zones, g.devices.size());
  }

  private void day(Writer out) throws IOException {
    List<City> cities = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      cities.add(new City(random.nextDouble(-40, 60), random.nextDouble(-170, 170)));
    }
    int[] zoneCounts = zipf(1_000_000, 150);
    int[] deviceCounts = zipf(200_000, 150);
    for (int op = 0; op < 150; op++) {
      String operator = "op" + op;
      // The largest operator works in all 50 cities, the smallest in 4.
      int cityCount = (int) Math.round(50 / Math.sqrt(op + 1));
      Collections.shuffle(cities, random);
      List<List<Spot>> stops = new ArrayList<>();
      for (int c = 0; c < cityCount; c++) stops.add(new ArrayList<>());
      for (int z = 0; z < zoneCounts[op]; z++) {
        Spot spot = new Spot(gauss(10_000), gauss(10_000), logUniform(30, 500) / 2);
        stops.get(z % cityCount).add(spot);
        zone(out, operator, cities.get(z % cityCount), spot);
      }
      for (int i = 0; i < deviceCounts[op]; i++) {
        Device d = device(operator, cities.get(i % cityCount), stops.get(i % cityCount));
        Spot home = pick(d.stops);
        d.x = home.x + home.radius * random.nextDouble(-0.25, 0.25);
        d.y = home.y + home.radius * random.nextDouble(-0.25, 0.25);
        if (random.nextDouble() >= 0.35) {
          d.speed = random.nextDouble(8, 25);
          d.target = nextStop(d);
          double done = random.nextDouble();
          d.x += done * (d.target.x - d.x);
          d.y += done * (d.target.y - d.y);
        }
      }
    }
  }

  private void port(Writer out) throws IOException {
    City city = new City(51.95, 4.05);
    List<Spot> stops = new ArrayList<>();
    for (int z = 0; z < 5_000; z++) {
      Spot spot =
          new Spot(random.nextDouble(3_000), random.nextDouble(3_000), logUniform(50, 2_500) / 2);
      stops.add(spot);
      zone(out, "port", city, spot);
    }
    for (int i = 0; i < 4_000; i++) {
      Device d = device("port", city, stops);
      d.x = random.nextDouble(3_000);
      d.y = random.nextDouble(3_000);
      if (i % 3 == 0) {
        d.speed = 5;
        d.target = nextStop(d);
      }
    }
  }

  /** A star-shaped, so simple, counter-clockwise polygon of 5 to 30 vertices. */
  private void zone(Writer out, String operator, City city, Spot spot) throws IOException {
    int n = random.nextInt(5, 31);
    double turn = random.nextDouble(2 * Math.PI);
    List<String> ring = new ArrayList<>();
    for (int i = 0; i < n; i++) {
      double angle = turn + 2 * Math.PI * (i + random.nextDouble(-0.3, 0.3)) / n;
      double r = spot.radius * random.nextDouble(0.7, 1);
      ring.add(
          "["
              + degrees(city.lon(spot.x + r * Math.cos(angle)))
              + ","
              + degrees(city.lat(spot.y + r * Math.sin(angle)))
              + "]");
    }
    ring.add(ring.getFirst());
    out.write(
        "{\"type\":\"Feature\",\"id\":\"z"
            + zones++
            + "\",\"properties\":{\"operator\":\""
            + operator
            + "\"},\"geometry\":{\"type\":\"Polygon\",\"coordinates\":[["
            + String.join(",", ring)
            + "]]}}\n");
  }

  /** Rows are in time order; devices report in a fixed, shuffled order within each period. */
  private void positions(Writer out) throws IOException {
    Collections.shuffle(devices, random);
    out.write("operator,device,seq,time,lat,lon\n");
    for (int fix = 0; fix < FIXES; fix++) {
      for (int i = 0; i < devices.size(); i++) {
        Device d = devices.get(i);
        long time = START_MS + 1000L * fix * PERIOD_S + 1000L * i * PERIOD_S / devices.size();
        out.write(
            d.operator
                + ","
                + d.name
                + ","
                + (fix + 1)
                + ","
                + time
                + ","
                + degrees(d.city.lat(d.y + gauss(NOISE_M)))
                + ","
                + degrees(d.city.lon(d.x + gauss(NOISE_M)))
                + "\n");
        if (d.speed > 0) drive(d);
      }
    }
  }

  private void drive(Device d) {
    double step = d.speed * PERIOD_S;
    double left = Math.hypot(d.target.x - d.x, d.target.y - d.y);
    double part = left <= step ? 1 : step / left;
    d.x += part * (d.target.x - d.x);
    d.y += part * (d.target.y - d.y);
    if (left <= step) d.target = nextStop(d);
  }

  /** The nearest of eight of the operator's zones in the same city. */
  private Spot nextStop(Device d) {
    Spot best = d.target;
    double nearest = Double.MAX_VALUE;
    for (int i = 0; i < 8; i++) {
      Spot s = pick(d.stops);
      double distance = Math.hypot(s.x - d.x, s.y - d.y);
      if (distance < nearest) {
        nearest = distance;
        best = s;
      }
    }
    return best;
  }

  private Device device(String operator, City city, List<Spot> stops) {
    Device d = new Device(operator, "d" + devices.size(), city, stops);
    devices.add(d);
    return d;
  }

  private static int[] zipf(int total, int n) {
    double harmonic = 0;
    for (int i = 1; i <= n; i++) harmonic += 1.0 / i;
    int[] counts = new int[n];
    counts[0] = total;
    for (int i = 1; i < n; i++) {
      counts[i] = (int) (total / harmonic / (i + 1));
      counts[0] -= counts[i];
    }
    return counts;
  }

  private static String degrees(double value) {
    return java.math.BigDecimal.valueOf(Math.round(value * 1e7), 7).toPlainString();
  }

  private Spot pick(List<Spot> spots) {
    return spots.get(random.nextInt(spots.size()));
  }

  private double gauss(double sigma) {
    return random.nextGaussian() * sigma;
  }

  private double logUniform(double low, double high) {
    return low * Math.pow(high / low, random.nextDouble());
  }
}
