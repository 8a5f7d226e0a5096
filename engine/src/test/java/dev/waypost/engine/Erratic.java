package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/// A seeded drive east, in spells. In each the tracker's counter and clock go wrong in another way.
final class Erratic {
  static final int POSITIONS = 160;
  static final double STEP_METERS = 60;

  enum Count {
    STEADY,
    RESTARTS,
    STICKS,
    STICKS_AT_ZERO,
    WAKES,
    SKIPS,
    JUMPS,
    FALLS_BACK,
    COUNTS_DOWN,
    RANDOM
  }

  enum Clock {
    STEADY,
    SET_BACK,
    SET_ON,
    FACTORY_DATE,
    STICKS,
    COARSE
  }

  enum Road {
    STRAIGHT,
    /// It turns back at every third position, and arrivals are up to 4 s late.
    WINDING;

    Trip.Place place(int number) {
      if (this == STRAIGHT) {
        return Erratic.place(number);
      }
      int row = number / 3;
      int north = row % 2 == 0 ? number % 3 : 2 - number % 3;
      Trip.Place foot = Erratic.place(row);
      return new Trip.Place(foot.lon(), foot.lat() + north * STEP_METERS / 111_200);
    }
  }

  /// Its `number`th position, and when it came.
  record Sent(int number, Position position, long arrivalMillis, String spell) {}

  final List<Sent> sent = new ArrayList<>();
  final long intervalMillis;
  final Road road;
  private final Random random;
  private long seq;
  private long clockMillis;

  Erratic(long seed) {
    this(seed, Road.STRAIGHT);
  }

  Erratic(long seed, Road road) {
    this.road = road;
    random = new Random(Digest.mix(seed, 0));
    intervalMillis = 1_000L * new int[] {1, 5, 5, 30, 600}[random.nextInt(5)];
    int lateMillis = road == Road.STRAIGHT ? 200 : (int) Math.min(4_000, intervalMillis / 2);
    int fields = random.nextInt(5);
    boolean counted = fields != 0;
    boolean timed = fields != 1;
    seq = random.nextBoolean() ? 0 : random.nextInt(60_000);
    long now = Trip.START_MILLIS;
    clockMillis = now + (random.nextBoolean() ? 0 : random.nextInt(-12, 13) * Limits.HOUR);
    while (sent.size() < POSITIONS) {
      boolean first = sent.isEmpty();
      Count count = first || !counted ? Count.STEADY : count(timed);
      Clock clock =
          first || !timed || (counted && random.nextBoolean())
              ? Clock.STEADY
              : pick(Clock.values());
      if (clock != Clock.STEADY && count.compareTo(Count.STICKS_AT_ZERO) > 0) {
        count = Count.STEADY; // With a wrong clock too, nothing tells these from a shuffled replay.
      }
      int length = Math.min(POSITIONS - sent.size(), random.nextInt(20, 50));
      for (int i = 0; i < length; i++) {
        now += intervalMillis;
        clockMillis += intervalMillis;
        step(count, i);
        long millis = read(clock, i);
        Trip.Place place = road.place(sent.size());
        Position position = Trip.at(place, counted ? seq : ABSENT, timed ? millis : ABSENT);
        String spell = (counted ? count : "no seq") + ", " + (timed ? clock : "no time");
        sent.add(new Sent(sent.size(), position, now + random.nextInt(lateMillis), spell));
      }
    }
  }

  static Trip.Place place(int number) {
    return Trip.IN.east(number * STEP_METERS);
  }

  /// With no time, a counter that goes down or about cannot be told from a backlog.
  private Count count(boolean timed) {
    return timed
        ? pick(Count.values())
        : pick(
            Count.STEADY,
            Count.RESTARTS,
            Count.STICKS,
            Count.STICKS_AT_ZERO,
            Count.SKIPS,
            Count.JUMPS);
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void step(Count count, int i) {
    seq =
        switch (count) {
          case STEADY -> seq + 1;
          case RESTARTS -> i == 0 ? random.nextInt(2) : seq + 1;
          case STICKS -> seq;
          case STICKS_AT_ZERO -> 0;
          case WAKES -> i == 0 || random.nextInt(3) == 0 ? 0 : seq + 1;
          case SKIPS -> seq + 10;
          case JUMPS -> seq + (i == 0 ? 1_000_000 : 1);
          case FALLS_BACK -> i == 0 ? seq / 2 : seq + 1;
          case COUNTS_DOWN -> Math.max(0, seq - 1);
          case RANDOM -> random.nextInt(1 << 30);
        };
  }

  private long read(Clock clock, int i) {
    long step = pick(20 * intervalMillis, Limits.HOUR, 8 * Limits.HOUR, 30 * Limits.DAY);
    clockMillis =
        switch (clock) {
          case STEADY, COARSE -> clockMillis;
          case SET_BACK -> i == 0 ? clockMillis - step : clockMillis;
          case SET_ON -> i == 0 ? clockMillis + step : clockMillis;
          case FACTORY_DATE -> i == 0 ? 946_684_800_000L : clockMillis;
          case STICKS -> clockMillis - intervalMillis;
        };
    return clockMillis - (clock == Clock.COARSE ? i % 6 * intervalMillis : 0);
  }
}
