package dev.waypost.engine.track;

import java.util.Random;

/// A receiver of any quality, rate and latitude, on a vehicle that parks, queues, crawls and drives
/// by turns. Its next position is in its fields.
public final class Wanderer {
  private static final int[] INTERVALS_MILLIS = {
    1_000, 2_000, 5_000, 5_000, 10_000, 15_000, 21_000, 30_000, 60_000, 70_000
  };
  private static final double[] SPEEDS_MPS = {0, 0, 0, 0.05, 0.3, 0.8, 2, 8, 15, 30, 120};
  private static final double E7_PER_METER = 89.8;

  public long timeMillis;
  public int latE7;
  public int lonE7;
  public int accuracyDm;
  public int speedDmps;

  private final Random random;
  private final int intervalMillis;
  private final double sigmaMeters;
  private final double whiteShare;
  private final double accuracyTimes;
  private final boolean statesSpeed;
  private final int unitE7;
  private final double changes;
  private double lat;
  private double lon;
  private double errorEast;
  private double errorNorth;
  private double heading;
  private double speedMps;

  public Wanderer(Random random, long startMillis, double lat, double lon) {
    this.random = random;
    this.lat = lat * 1e7;
    this.lon = lon * 1e7;
    intervalMillis =
        random.nextInt(100) == 0 ? 310 : INTERVALS_MILLIS[random.nextInt(INTERVALS_MILLIS.length)];
    timeMillis = startMillis + random.nextInt(intervalMillis);
    sigmaMeters = Math.exp(random.nextDouble(-2, 4.2));
    whiteShare = Math.pow(random.nextDouble(), 3);
    accuracyTimes = random.nextBoolean() ? 0 : Math.exp(random.nextDouble(-1, 1.5));
    statesSpeed = random.nextBoolean();
    unitE7 = random.nextInt(8) > 0 ? 1 : random.nextBoolean() ? 100 : 1_000;
    changes = Math.exp(random.nextDouble(-6, -1.5));
  }

  public void advance() {
    double times = random.nextInt(25) == 0 ? random.nextDouble(4) : random.nextDouble(0.95, 1.05);
    long millis = (long) (intervalMillis * (random.nextInt(500) == 0 ? 40 : times));
    timeMillis += millis;
    drive(millis / 1000.0);
    double kept = Math.exp(-millis / 60_000.0) * (1 - whiteShare);
    double fresh = sigmaMeters * Math.sqrt(1 - kept * kept);
    errorEast = kept * errorEast + fresh * random.nextGaussian();
    errorNorth = kept * errorNorth + fresh * random.nextGaussian();
    double glitch = random.nextInt(80) == 0 ? Math.exp(random.nextDouble(2, 9)) : 0;
    if (random.nextInt(40) > 0 || latE7 == 0) {
      latE7 = rounded(Math.clamp(lat + (errorNorth + glitch) * E7_PER_METER, -9e8, 9e8));
      lonE7 = rounded(Math.IEEEremainder(lon + errorEast * lonsPerMeter(), 36e8));
    }
    accuracyDm =
        accuracyTimes == 0 || random.nextInt(30) == 0
            ? -1
            : (int) (15 * sigmaMeters * accuracyTimes * random.nextDouble(0.7, 1.4));
    speedDmps = statesSpeed ? (int) Math.abs(10 * speedMps + 4 * random.nextGaussian()) : -1;
  }

  private void drive(double seconds) {
    if (random.nextDouble() < changes) {
      speedMps = SPEEDS_MPS[random.nextInt(SPEEDS_MPS.length)];
    }
    speedMps *= random.nextInt(6) == 0 ? random.nextDouble(0.5, 1.6) : 1;
    heading += random.nextInt(8) == 0 ? 1.5 * random.nextGaussian() : 0;
    lat = Math.clamp(lat + speedMps * seconds * Math.cos(heading) * E7_PER_METER, -8.99e8, 8.99e8);
    lon += speedMps * seconds * Math.sin(heading) * lonsPerMeter();
  }

  private double lonsPerMeter() {
    return E7_PER_METER / Math.cos(Math.toRadians(lat / 1e7));
  }

  private int rounded(double e7) {
    return ((int) (e7 / unitE7)) * unitE7;
  }
}
