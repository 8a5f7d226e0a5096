package dev.waypost.engine;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.Journey.Count;
import dev.waypost.engine.Journey.Sent;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// How likely the generator of a [Journey] is to send the very same positions if they were taken in
/// some other order. An order takes the numbers of the true one, so the same ones are lost.
///
/// Only devices with no counter to go by are weighed. For others, no other order is possible.
final class Likelihood {
  private static final double IMPOSSIBLE = Double.NEGATIVE_INFINITY;
  private static final long[] ERRORS_MILLIS = {
    15_000, 2 * Limits.MINUTE, Limits.HOUR, 8 * Limits.HOUR
  };

  private static final int PARTICLES = 5_000;
  private static final double NOISE_METERS = 3;

  private final Journey journey;

  /// The first copy of each position, in the order of arrival.
  private final Map<Integer, Sent> sent = new LinkedHashMap<>();

  private final List<Integer> truth;

  Likelihood(Journey journey) {
    this.journey = journey;
    journey.sent.forEach(each -> sent.putIfAbsent(each.number(), each));
    truth = sent.keySet().stream().sorted().toList();
  }

  /// The logarithm of how much likelier an order is than the true one.
  double againstTruth(List<Integer> order) {
    if (order.equals(truth)) {
      return 0;
    }
    boolean uncounted = journey.count == Count.NONE || journey.count == Count.STUCK;
    if (!uncounted
        || journey.route != Journey.Route.STREETS
        || !order.stream().sorted().toList().equals(truth)
        || !couldBeSent(order)
        || ofClock(order) == IMPOSSIBLE) {
      return IMPOSSIBLE;
    }
    int[] changed =
        IntStream.range(0, order.size()).filter(i -> !order.get(i).equals(truth.get(i))).toArray();
    int from = Math.max(0, changed[0] - 4);
    int to = Math.min(order.size(), changed[changed.length - 1] + 4);
    return ofClock(order)
        - ofClock(truth)
        + ofStreets(order, from, to)
        - ofStreets(truth, from, to);
  }

  /// Only a shuffled backlog comes the same whatever its order.
  private boolean couldBeSent(List<Integer> order) {
    return journey.order == Journey.Order.SHUFFLED
        && IntStream.range(0, order.size())
            .filter(i -> truth.get(i) < journey.from || truth.get(i) >= journey.to)
            .allMatch(i -> order.get(i).equals(truth.get(i)));
  }

  /// Counts the faults of the clock that would give these times. All are equally likely.
  private double ofClock(List<Integer> order) {
    int faults = 0;
    for (int step = journey.from - 3; step < journey.to + 3; step++) {
      int at = step;
      for (IntPredicate wrong : List.<IntPredicate>of(n -> n < at, n -> n >= at, n -> n == at)) {
        for (long error : ERRORS_MILLIS) {
          faults +=
              (explains(order, wrong, error) ? 1 : 0) + (explains(order, wrong, -error) ? 1 : 0);
        }
      }
    }
    return Math.log(faults);
  }

  private boolean explains(List<Integer> order, IntPredicate wrong, long errorMillis) {
    long lastMillis = 0;
    for (int i = 0; i < order.size(); i++) {
      int number = truth.get(i);
      Sent each = requireNonNull(sent.get(order.get(i)));
      long millis = each.position().timeMillis() - (wrong.test(number) ? errorMillis : 0);
      long dueMillis = i == 0 ? 0 : (number - truth.get(i - 1)) * journey.intervalMillis;
      boolean live = number < journey.from || number >= journey.to;
      if ((i > 0 && Math.abs(millis - lastMillis - dueMillis) > dueMillis / 20)
          || (live && Math.abs(each.arrivalMillis() - millis - 150) > 100)) {
        return false;
      }
      lastMillis = millis;
    }
    return true;
  }

  /// A particle filter's estimate for a stretch of the way. The receiver's noise is widened, or no
  /// particle would come near enough after half a minute of turns.
  private double ofStreets(List<Integer> order, int from, int to) {
    Random random = new Random(1);
    long seconds = journey.intervalMillis / Limits.SECOND;
    double spreadMeters = Math.hypot(NOISE_METERS * Math.sqrt(2), seconds / 2.0);
    List<Car> cars =
        IntStream.range(0, PARTICLES)
            .mapToObj(_ -> new Car(0, 0, Math.PI / 2 * random.nextInt(4), random.nextDouble(2, 25)))
            .toList();
    double sum = 0;
    for (int i = from + 1; i < to; i++) {
      Trip.Place last = journey.places.get(order.get(i - 1));
      Trip.Place next = journey.places.get(order.get(i));
      double east = (next.lon() - last.lon()) / (Trip.IN.east(1_000).lon() - Trip.IN.lon()) * 1_000;
      double north = (next.lat() - last.lat()) * Journey.METERS_PER_DEGREE;
      List<Car> moved = new ArrayList<>();
      double[] upTo = new double[PARTICLES + 1];
      for (Car car : cars) {
        Car later = car.after(seconds * (truth.get(i) - truth.get(i - 1)), random);
        double off = Math.hypot(later.east() - east, later.north() - north) / spreadMeters;
        upTo[moved.size() + 1] = upTo[moved.size()] + Math.exp(-off * off / 2) + 1e-12;
        moved.add(new Car(0, 0, later.heading(), later.mps()));
      }
      sum += Math.log(upTo[PARTICLES]);
      cars = drawn(moved, upTo);
    }
    return sum;
  }

  private static List<Car> drawn(List<Car> cars, double[] upTo) {
    List<Car> drawn = new ArrayList<>();
    for (int at = 0; drawn.size() < PARTICLES; ) {
      if (upTo[at + 1] < (drawn.size() + 0.5) / PARTICLES * upTo[PARTICLES]) {
        at++;
      } else {
        drawn.add(cars.get(at));
      }
    }
    return drawn;
  }
}
