package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Degrees;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/// A seeded drive with one outage, whose true order is known. The tracker's counter and clock go
/// wrong in or near that outage, and its backlog comes in some order, early or late, once or twice.
final class Journey {
  static final int MOST_POSITIONS = 130;
  static final double METERS_PER_DEGREE = 111_200;

  enum Count {
    SOUND,
    REBOOT,
    TWO_REBOOTS,
    REBOOT_WITH_EPOCH,
    WRAP,
    BY_TEN,
    STUCK,
    NONE
  }

  enum Clock {
    SOUND,
    /// It was wrong, and is set right.
    CORRECTED,
    /// It was right, and goes wrong.
    STRAYS,
    /// One position's time is wrong.
    WILD
  }

  enum Arrives {
    BEFORE_LIVE,
    AFTER_LIVE,
    LATE
  }

  enum Order {
    OLDEST_FIRST,
    NEWEST_FIRST,
    SHUFFLED
  }

  enum Route {
    /// Due east, the same distance with each position.
    STRAIGHT,
    /// With turns, changes of speed and a receiver's noise.
    STREETS
  }

  /// Its `number`th position, and when it came.
  record Sent(int number, Position position, long arrivalMillis) {}

  final Route route;
  final Count count;
  final Clock clock;
  final Arrives arrives;
  final Order order;
  final long intervalMillis;

  /// The first position of the outage, and the first after it.
  final int from;

  final int to;

  /// Where the counter restarts, and where and how far the clock steps.
  final Set<Integer> boots = new HashSet<>();

  final int stepAt;
  final long errorMillis;

  /// By number. No two are within a metre of each other.
  final List<Trip.Place> places;

  /// In order of arrival.
  final List<Sent> sent = new ArrayList<>();

  private final Random random;

  Journey(long seed, Route route) {
    this.route = route;
    places =
        route == Route.STRAIGHT
            ? IntStream.range(0, MOST_POSITIONS).mapToObj(Erratic::place).toList()
            : new ArrayList<>();
    random = new Random(Digest.mix(seed, 0));
    count = pick(Count.values());
    clock = random.nextBoolean() ? Clock.SOUND : Clock.values()[random.nextInt(1, 4)];
    arrives = pick(Arrives.values());
    order = pick(Order.values());
    intervalMillis = Limits.SECOND * pick(1, 5, 5, 5, 30);
    if (route == Route.STREETS) {
      layStreets(new Random(Digest.mix(seed, 1)));
    }
    from = random.nextInt(20, 40);
    to = from + random.nextInt(intervalMillis == Limits.SECOND ? 25 : 5, 50);
    int reboots =
        switch (count) {
          case REBOOT, REBOOT_WITH_EPOCH -> 1;
          case TWO_REBOOTS -> 2;
          default -> 0;
        };
    while (boots.size() < reboots) {
      boots.add(nearOutage());
    }
    stepAt = nearOutage();
    errorMillis = pick(15_000L, 2 * Limits.MINUTE, Limits.HOUR, 8 * Limits.HOUR) * pick(1, -1);
    drive(to + random.nextInt(15, 40));
  }

  /// How many things are wrong with the counter and the clock. Having no counter counts as one.
  int faults() {
    return (count == Count.SOUND ? 0 : Math.max(1, boots.size())) + (clock == Clock.SOUND ? 0 : 1);
  }

  /// Whether anything that was sent says where a position belongs. A wild time with no counter does
  /// not.
  boolean hasPlace(int number) {
    return clock != Clock.WILD || number != stepAt || (count != Count.NONE && count != Count.STUCK);
  }

  private void layStreets(Random town) {
    Car car = new Car(0, 0, 0, 12);
    while (places.size() < MOST_POSITIONS) {
      car = car.after(intervalMillis / Limits.SECOND, town);
      Trip.Place place =
          new Trip.Place(
              Trip.IN.east(car.east() + town.nextGaussian(0, 3)).lon(),
              Trip.IN.lat() + (car.north() + town.nextGaussian(0, 3)) / METERS_PER_DEGREE);
      if (places.stream()
          .allMatch(
              at ->
                  Ground.meters(
                          Degrees.toE7(at.lon()),
                          Degrees.toE7(at.lat()),
                          Degrees.toE7(place.lon()),
                          Degrees.toE7(place.lat()))
                      > 1)) {
        places.add(place);
      }
    }
  }

  private int nearOutage() {
    return random.nextInt(from - 3, to + 3);
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void drive(int positions) {
    long seq =
        count == Count.WRAP ? 65_536 - nearOutage() : pick(1, 1_000 + random.nextInt(50_000));
    long epoch = 0;
    long now = Trip.START_MILLIS;
    long heardAgain = 0;
    List<Sent> backlog = new ArrayList<>();
    for (int i = 0; i < positions; i++, seq++) {
      now += intervalMillis + random.nextLong(intervalMillis / 10) - intervalMillis / 20;
      heardAgain = i == to ? now : heardAgain;
      if (boots.contains(i)) {
        seq = 1;
        epoch++;
      }
      Position position = Trip.at(places.get(i), counter(seq), now + error(i));
      Sent each =
          new Sent(
              i,
              count == Count.REBOOT_WITH_EPOCH ? position.withEpoch(epoch) : position,
              now + random.nextInt(50, 250));
      if (i <= 6 || random.nextInt(200) > 0) {
        (i >= from && i < to ? backlog : sent).add(each);
      }
    }
    upload(backlog, heardAgain);
    sent.sort(Comparator.comparingLong(Sent::arrivalMillis));
  }

  private long counter(long seq) {
    return switch (count) {
      case WRAP -> seq % 65_536;
      case BY_TEN -> 10 * seq;
      case STUCK -> 0;
      case NONE -> ABSENT;
      default -> seq;
    };
  }

  private long error(int number) {
    boolean wrong =
        switch (clock) {
          case SOUND -> false;
          case CORRECTED -> number < stepAt;
          case STRAYS -> number >= stepAt;
          case WILD -> number == stepAt;
        };
    return wrong ? errorMillis : 0;
  }

  private void upload(List<Sent> backlog, long heardAgain) {
    switch (order) {
      case NEWEST_FIRST -> Collections.reverse(backlog);
      case SHUFFLED -> Collections.shuffle(backlog, random);
      case OLDEST_FIRST -> {}
    }
    long millis =
        heardAgain
            + switch (arrives) {
              case BEFORE_LIVE -> -100;
              case AFTER_LIVE -> 1_000;
              case LATE -> random.nextInt(70_000, 270_000);
            };
    int pageSize = pick(8, MOST_POSITIONS);
    for (int copies = pick(1, 1, 1, 2); copies > 0; copies--) {
      for (int i = 0; i < backlog.size(); i++) {
        Sent each = backlog.get(i);
        sent.add(new Sent(each.number, each.position, millis + 10L * (i / pageSize)));
      }
      millis += pick(700, 3_000, 40_000);
    }
  }

  @Override
  public String toString() {
    return "%s %s, clock %s by %d s at %d, every %d s, outage %d to %d, %s, %s"
        .formatted(
            count,
            boots,
            clock,
            errorMillis / 1_000,
            stepAt,
            intervalMillis / 1_000,
            from,
            to,
            arrives,
            order);
  }
}
