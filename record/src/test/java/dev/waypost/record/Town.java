package dev.waypost.record;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// Zones of every kind within a few kilometres, and seeded trips among them. Places are in metres
/// east and north of the depot.
final class Town {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final String OPERATOR = "acme";
  static final String STRICT = "strict";

  private static final double METERS_PER_LAT = 111_229;
  private static final double METERS_PER_LON = 71_696;

  /// Where trucks stop: deep inside, at a small dock, among bays, on edges, and nowhere.
  private static final double[][] STOPS = {
    {0, 0},
    {0, 0},
    {95, 0},
    {108, 20},
    {1000, 0},
    {1000, 0},
    {1000, 60},
    {2000, 502},
    {2004, 502},
    {500, 900},
    {500, 940},
    {-800, -600},
    {1500, -900},
    {300, 300},
    {-400, 700}
  };

  private static final int[] INTERVALS_S = {2, 5, 5, 5, 10, 15, 30, 60};
  private static final int[] LONG_INTERVALS_S = {20, 20, 20, 30, 30, 30, 30, 30};

  private Town() {}

  static CatalogWriter zones() {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.configure(new OperatorSettings(STRICT, true));
    List<Zone> all = new ArrayList<>();
    for (String operator : List.of(OPERATOR, STRICT)) {
      all.add(
          Zone.of(operator, "depot", box(-100, -100, 100, 100))
              .withRules(ZoneRules.DEFAULT.withLingerMillis(300_000)));
      all.add(
          Zone.of(operator, "customer", box(900, -80, 1100, 80))
              .withRules(ZoneRules.DEFAULT.withLingerMillis(120_000).withLingerWhenSilent(true)));
      all.add(Zone.of(operator, "dock", Shape.circle(lon(1000), lat(60), 12)));
      all.add(Zone.of(operator, "district", box(600, -1500, 3000, 1500)));
      all.add(
          Zone.of(operator, "toll", box(440, -1500, 460, 600))
              .withRules(ZoneRules.DEFAULT.withCrossings(true)));
      all.add(Zone.of(operator, "site", box(450, 850, 550, 920)));
      for (int bay = 0; bay < 3; bay++) {
        all.add(Zone.of(operator, "bay-" + bay, box(1994 + 4 * bay, 495, 1998 + 4 * bay, 510)));
      }
    }
    zones.edit(START_MILLIS - 3_600_000, all);
    zones.edit(
        START_MILLIS - 60_000,
        List.of(
            Zone.of(OPERATOR, "site", box(450, 925, 550, 1000))
                .withEffectiveAt(START_MILLIS + 3_000_000)));
    return zones;
  }

  static Shape box(double west, double south, double east, double north) {
    return Shape.box(lon(west), lat(south), lon(east), lat(north));
  }

  static double lon(double east) {
    return 10 + east / METERS_PER_LON;
  }

  static double lat(double north) {
    return 50 + north / METERS_PER_LAT;
  }

  /// One to three hours of driving and stopping, by a tracker that may be noisy, glitch, sleep,
  /// reboot or have no counter. Its times are sound.
  static List<Position> trip(String device, RandomGenerator random) {
    return drive(device, random, false);
  }

  /// Two or three days with long stops and a dozen gaps, so that stays outlast a review's window.
  static List<Position> longTrip(String device, RandomGenerator random) {
    List<Position> positions = drive(device, random, true);
    for (int gaps = 0; gaps < 12; gaps++) {
      int from = random.nextInt(50, positions.size() - 100);
      positions.subList(from, from + random.nextInt(1, 40)).clear();
    }
    return positions;
  }

  private static List<Position> drive(String device, RandomGenerator random, boolean isLong) {
    String operator = random.nextInt(8) == 0 ? STRICT : OPERATOR;
    int intervalS = (isLong ? LONG_INTERVALS_S : INTERVALS_S)[random.nextInt(8)];
    double sigma = new double[] {0, 0.5, 1.5, 3, 3, 6}[random.nextInt(6)];
    double accuracy = random.nextBoolean() ? Math.max(3, 2 * sigma) : 0;
    boolean counts = random.nextInt(5) > 0;
    boolean sleeps = !isLong && random.nextInt(6) == 0;
    boolean reboots = !isLong && random.nextInt(8) == 0;
    double memory = Math.exp(-intervalS / 60.0);
    long seq = random.nextBoolean() ? 1 : random.nextInt(2, 50_000);
    long endS = isLong ? random.nextInt(200_000, 260_000) : random.nextInt(3_600, 10_800);
    long phaseMillis = random.nextInt(intervalS * 1000);
    double[] at = STOPS[random.nextInt(STOPS.length)].clone();
    double[] goal = at.clone();
    double[] drift = new double[2];
    double speed = 10;
    long leavesS = random.nextInt(300);
    long stoppedS = 0;
    List<Position> positions = new ArrayList<>();
    for (long s = 0; s < endS; s += intervalS) {
      double left = Math.hypot(goal[0] - at[0], goal[1] - at[1]);
      if (left > 0) {
        double share = Math.min(1, Math.min(speed, 2 + left / 10) * intervalS / left);
        at[0] = share == 1 ? goal[0] : at[0] + share * (goal[0] - at[0]);
        at[1] = share == 1 ? goal[1] : at[1] + share * (goal[1] - at[1]);
        stoppedS = s;
        leavesS = s + (random.nextInt(3) == 0 ? 0 : random.nextInt(isLong ? 150_000 : 900));
      } else if (s >= leavesS) {
        goal = STOPS[random.nextInt(STOPS.length)].clone();
        speed = random.nextDouble(5, 18);
      } else if (sleeps && s - stoppedS > 120) {
        continue;
      }
      double glitch = sigma > 0 && random.nextInt(300) == 0 ? random.nextDouble(-150, 150) : 0;
      for (int axis = 0; axis < 2; axis++) {
        drift[axis] =
            memory * drift[axis] + sigma * Math.sqrt(1 - memory * memory) * random.nextGaussian();
      }
      seq = reboots && seq > 50 && random.nextInt(400) == 0 ? 1 : seq;
      positions.add(
          Position.of(
                  operator,
                  device,
                  counts ? seq++ : Position.ABSENT,
                  START_MILLIS + phaseMillis + s * 1000,
                  lat(at[1] + drift[1]),
                  lon(at[0] + drift[0] + glitch))
              .withAccuracy(accuracy));
    }
    return positions;
  }
}
