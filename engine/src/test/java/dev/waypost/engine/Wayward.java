package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.ObjLongConsumer;

/// A tracker that roams a [Town], and whose counter, clock, receiver and link may all fail at once.
/// Nobody knows its right alerts, so it is for comparing engines with each other.
final class Wayward {
  /// The 1,024 weeks after which a receiver's date rolls over.
  private static final long ROLL_OVER_MILLIS = 7 * 1_024 * Limits.DAY;

  final String operator;
  final String id;
  private final Town town;
  private final Random random;

  /// Takes a position and the time at which it arrives.
  private final ObjLongConsumer<Position> link;

  private final long intervalMillis;
  private final boolean counts;
  private final boolean dates;
  private final boolean statesAccuracy;
  private final boolean statesSpeed;
  private final boolean statesFloor;
  private final double noiseMeters;
  private final double faultiness;
  private final int stride;
  private final int batch;
  private final List<Position> unsent = new ArrayList<>();
  private final List<Position> taken = new ArrayList<>();

  private double lat;
  private double lon;
  private double eastMps;
  private double northMps;
  private long nextMillis;
  private long skewMillis;
  private long darkUntilMillis;
  private long seq;
  private long epoch;
  private int stuckFor;
  private int blindFor;

  Wayward(Town town, int number, long startMillis, ObjLongConsumer<Position> link) {
    this.town = town;
    this.link = link;
    random = town.random;
    operator = Town.operator(random.nextInt(Town.OPERATORS));
    id = Town.device(number);
    jump();
    intervalMillis = Limits.SECOND * town.any(1, 2, 5, 5, 5, 30, 60);
    nextMillis = startMillis + random.nextInt(100_000);
    counts = town.chance(0.8);
    dates = !counts || town.chance(0.9);
    statesAccuracy = town.chance(0.5);
    statesSpeed = town.chance(0.5);
    statesFloor = town.chance(0.05);
    noiseMeters = town.any(0, 1, 3, 8, 20);
    faultiness = town.any(0.0, 0.3, 1.0, 1.0, 4.0);
    seq = town.any(0L, 0L, 1_000L, 65_400L, 4_294_967_200L);
    epoch = town.chance(0.15) ? 1 : ABSENT;
    skewMillis = town.chance(0.1) ? random.nextInt(-4_000_000, 4_000_000) : 0;
    stride = town.chance(0.1) ? town.any(2, 10) : 1;
    batch = town.chance(0.1) ? random.nextInt(2, 12) : 0;
  }

  /// It sleeps through most of a long time.
  void driveUntil(long nowMillis) {
    if (nowMillis - nextMillis > 5 * Limits.MINUTE) {
      nextMillis = nowMillis - random.nextInt(60_000);
    }
    while (nextMillis <= nowMillis) {
      long millis = nextMillis;
      nextMillis += intervalMillis;
      nextMillis += town.chance(0.05) ? random.nextLong(intervalMillis) - intervalMillis / 2 : 0;
      nextMillis += fails(0.006) ? random.nextInt(400_000) : 0;
      move();
      count();
      taken.add(fix(millis));
      send(taken.getLast(), millis);
    }
  }

  private boolean fails(double share) {
    return town.chance(share * faultiness);
  }

  private void jump() {
    lat = town.south + random.nextDouble(town.degrees);
    lon = town.west + random.nextDouble(town.degrees);
  }

  private void move() {
    if (town.chance(0.06)) {
      double speedMps = town.any(0.0, 0.0, 0.0, 0.5, 3.0, 12.0, 25.0);
      double heading = random.nextDouble(2 * Math.PI);
      eastMps = speedMps * Math.cos(heading);
      northMps = speedMps * Math.sin(heading);
    }
    lat += northMps * intervalMillis / 111e6;
    lon += eastMps * intervalMillis / 70e6;
    northMps = turnedBack(northMps, lat - town.south);
    eastMps = turnedBack(eastMps, lon - town.west);
    if (fails(0.001)) {
      jump();
    }
  }

  private double turnedBack(double mps, double degrees) {
    return degrees < 0 ? Math.abs(mps) : degrees > town.degrees ? -Math.abs(mps) : mps;
  }

  private void count() {
    seq += stuckFor-- > 0 ? 0 : town.chance(0.01) ? 2 : stride;
    seq = seq == 1L << 16 || seq == 1L << 32 ? 0 : seq;
    if (fails(0.002)) {
      seq = random.nextInt(3);
      epoch += epoch != ABSENT && town.chance(0.8) ? 1 : 0;
    }
    stuckFor = fails(0.0005) ? random.nextInt(30) : stuckFor;
  }

  private long readClock(long nowMillis) {
    if (fails(0.002)) {
      skewMillis +=
          town.any(
              -Limits.HOUR, Limits.HOUR, -20_000L, 20_000L, -300_000L, -skewMillis, -skewMillis);
    }
    long millis =
        fails(0.002)
            ? town.any(
                0L,
                nowMillis + ROLL_OVER_MILLIS,
                nowMillis - ROLL_OVER_MILLIS,
                nowMillis + Limits.DAY)
            : nowMillis + skewMillis;
    return id.length() % 2 == 0 ? millis / 1_000 * 1_000 : millis;
  }

  private Position fix(long nowMillis) {
    double offMeters = noiseMeters + (fails(0.01) ? town.any(50, 300, 5_000, 200_000) : 0);
    int latE7 = (int) (1e7 * Math.clamp(lat + random.nextGaussian(0, offMeters / 111e3), -90, 90));
    int lonE7 = (int) (1e7 * Town.wrapped(lon + random.nextGaussian(0, offMeters / 70e3)));
    int accuracyDm =
        statesAccuracy
            ? (int) (10 + 15 * noiseMeters) + (fails(0.02) ? random.nextInt(8_000) : 0)
            : Position.UNKNOWN;
    blindFor = fails(0.01) ? random.nextInt(20) : blindFor - 1;
    if (blindFor > 0 && id.length() % 3 == 0) {
      accuracyDm = Position.NO_FIX_DM;
    } else if (blindFor > 0) {
      boolean repeats = id.length() % 3 == 1 && !taken.isEmpty();
      latE7 = repeats ? taken.getLast().latE7() : 0;
      lonE7 = repeats ? taken.getLast().lonE7() : 0;
    }
    long stated = fails(0.001) ? random.nextLong(1L << 40) : seq;
    boolean hasFloor = counts && (statesFloor || town.chance(0.003));
    return new Position(
        operator,
        id,
        epoch,
        counts ? stated : ABSENT,
        dates ? readClock(nowMillis) : ABSENT,
        latE7,
        lonE7,
        accuracyDm,
        statesSpeed ? (int) (10 * Math.hypot(eastMps, northMps)) : Position.UNKNOWN,
        hasFloor ? Math.max(0, stated - random.nextInt(3)) : ABSENT,
        ABSENT);
  }

  private void send(Position position, long nowMillis) {
    if (nowMillis > darkUntilMillis && fails(0.006)) {
      darkUntilMillis = nowMillis + town.any(15_000, 40_000, 100_000, 400_000);
    }
    if (nowMillis <= darkUntilMillis || unsent.size() < batch) {
      unsent.add(position);
      return;
    }
    upload(nowMillis);
    if (!fails(0.01)) {
      link.accept(position, nowMillis + (fails(0.02) ? town.any(1_500, 4_000, 20_000, 70_000) : 0));
    }
    if (fails(0.01)) {
      link.accept(position, nowMillis + random.nextInt(60_000));
    }
    if (fails(0.002)) {
      link.accept(rounded(position), nowMillis + random.nextInt(6_000));
    }
    if (fails(0.002)) {
      taken.stream()
          .skip(random.nextInt(taken.size()))
          .limit(random.nextInt(60))
          .forEach(again -> link.accept(again, nowMillis + 500));
    }
  }

  /// What it has kept comes at once or later, in any order, with losses, or not at all.
  private void upload(long nowMillis) {
    long millis = nowMillis;
    long spacingMillis = 0;
    if (!unsent.isEmpty() && (batch == 0 || town.chance(0.2))) {
      millis += town.any(0, 0, 1_000, 5_000, 50_000, 100_000, 500_000);
      spacingMillis = town.any(0, 0, 100, 1_000);
      switch (random.nextInt(7)) {
        case 0 -> Collections.reverse(unsent);
        case 1 -> Collections.shuffle(unsent, random);
        case 2 -> unsent.clear();
        default -> {}
      }
    }
    for (Position position : unsent) {
      if (!fails(0.02)) {
        link.accept(position, millis);
      }
      millis += spacingMillis;
    }
    unsent.clear();
  }

  private static Position rounded(Position of) {
    return new Position(
        of.operator(),
        of.device(),
        of.epoch(),
        of.seq(),
        of.timeMillis(),
        of.latE7() / 10_000 * 10_000,
        of.lonE7(),
        of.accuracyDm(),
        of.speedDmps(),
        ABSENT,
        ABSENT);
  }
}
