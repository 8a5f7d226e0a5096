package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.zone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// `unobserved_s` is the sum of a stay's own silences, to the nearest tenth of a second.
class UnobservedTest {
  private record Silence(long fromMillis, long toMillis) {
    long within(Alert exit) {
      return Math.max(
          0, Math.min(toMillis, exit.timeMillis()) - Math.max(fromMillis, exit.enteredAtMillis()));
    }
  }

  @Test
  void whateverCameBeforeTheStayAndWhereverAnEditFalls() {
    Story.seeds(40).forEach(seed -> check(new Random(seed), seed % 2 == 0));
  }

  @Test
  void aLateVisitBeginsAtAPositionThatWasInDoubtBeforeItsOutageAndHasNone() {
    Trip trip = Trip.nearA().stay(Trip.EDGE.east(600), 10);
    trip.sleep(Duration.ofMillis(70_060));
    Random noise = new Random(1);
    for (int meters = 600; meters > 0; meters -= 20) {
      Trip.Place place = Trip.EDGE.east(meters + 3 * noise.nextGaussian());
      trip.stay(new Trip.Place(place.lon(), place.lat() + 3e-5 * noise.nextGaussian()), 1);
    }
    trip.stay(Trip.EDGE.east(-2), 1);
    trip.stepMillis = 5_008;
    List<Position> backlog = new ArrayList<>();
    for (int meters : new int[] {-20, -40, -55, -60, -55, -40, -20, 0, 20}) {
      backlog.addAll(trip.record(Trip.EDGE.east(meters), 1));
    }
    trip.drive(Trip.EDGE.east(40), 20, 20).send(backlog).seconds(100);
    assertThat(trip.alerts().getFirst().seq()).isEqualTo(41);
    assertThat(trip.alerts()).allMatch(alert -> alert.has(Alert.LATE));
    assertThat(trip.alerts().getLast().unobservedMillis()).isZero();
  }

  /// The steps are in seconds, and are taken in turn or, with `atRandom`, in any order.
  @ParameterizedTest
  @CsvSource({
    "0.01 9.99, false, false",
    "0.1 0.1 29.8, false, false",
    "0.01 0.01 0.01 0.01 0.01 15, false, false",
    "1 19, false, false",
    "0.01 120, false, false",
    "0.01 120, false, true",
    "1 1 1 1 2, false, false",
    "1 2 3, true, false",
    "5 7 9 11 13 15 17 20, true, false",
    "12 16 21 27 34 42 50 59, true, false"
  })
  void unevenStepsAreObserved(String steps, boolean atRandom, boolean counts) {
    String[] seconds = steps.split(" ", -1);
    Random random = new Random(1);
    Courier van = new Courier(-500, 0, counts).zone("depot", 0, 60);
    for (int i = 0; i < 600; i++) {
      int turn = atRandom ? random.nextInt(seconds.length) : i % seconds.length;
      van.intervalSeconds = Double.parseDouble(seconds[turn]);
      van.report(i < 20 || i > 580 ? -500 : 0, 1, p -> p);
    }
    Alert exit = van.road.alerts(Alert.Type.EXIT).getFirst();
    assertThat(exit.unobservedMillis()).isLessThanOrEqualTo(atRandom ? exit.dwellMillis() / 50 : 0);
  }

  /// The first pauses cannot be told from losses, but these come before the stay.
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 1 1 1 16",
        "2 2 2 2 2 20",
        "1 1 1 1 1 1 1 1 1 51",
        "1 1 1 1 1 1 1 1 1 1 6",
        "1 1 1 1 14 1 1 1 1 19"
      })
  void soAreThePausesBetweenLongBursts(String steps) {
    unevenStepsAreObserved(steps, false, false);
  }

  @ParameterizedTest
  @CsvSource({"12, 1, 19", "5, 5, 15"})
  void andThoseOfStillLongerBurstsOrOfAFewBeats(int burst, int step, int pause) {
    unevenStepsAreObserved((step + " ").repeat(burst - 1) + pause, false, false);
  }

  /// The stay begins after eight bursts. Their sizes and their pauses are drawn from these ranges.
  @ParameterizedTest(name = "{0} to {1} positions {2} s apart, then {3} to {4} s")
  @CsvSource({
    "200, 200, 1, 30, 30",
    "6, 6, 10, 20, 20",
    "5, 15, 1, 20, 20",
    "5, 60, 1, 5, 55",
    "1, 12, 2, 10, 50",
    "4, 9, 5, 15, 40"
  })
  void andThoseOfAnySize(int least, int most, int step, int shortest, int longest) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Courier van = new Courier(-500, step, false).zone("depot", 0, 60);
      for (int burst = 0; burst < 60; burst++) {
        van.report(burst < 8 || burst > 55 ? -500 : 0, random.nextInt(least, most + 1), p -> p);
        van.sleep(random.nextInt(shortest, longest + 1) - step);
      }
      assertThat(van.road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis())
          .as("seed %d", seed)
          .isZero();
    }
  }

  @Test
  void aLinkThatLosesOneNowAndThenHasNoBursts() {
    Courier van = new Courier(0, 5, false).zone("depot", 0, 60);
    for (int loss = 0; loss < 40; loss++) {
      van.stand(6 + loss % 7).sleep(5);
    }
    van.stand(20).report(500, 10, p -> p);
    assertThat(van.road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis()).isEqualTo(400_000);
  }

  @Test
  void norHasOneThatSleepsOftenOrLongAgoHad() {
    Courier van = new Courier(0, 5, false).zone("depot", 0, 60);
    van.stand(10).sleep(95).stand(11).sleep(95).stand(12).sleep(95).stand(13).sleep(15);
    van.stand(14).sleep(15).stand(100).sleep(15).stand(20).report(500, 10, p -> p);
    assertThat(van.road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis()).isEqualTo(360_000);
  }

  /// A tracker that loses its positions so regularly sends the same as one that sends bursts.
  @ParameterizedTest
  @CsvSource({"8, 8, 1", "8, 9, 2", "9, 8, 2", "20, 21, 2", "20, 20, 1"})
  void aSecondLossIsAPauseOnlyAfterAsManyPositionsAsTheFirst(int first, int second, int losses) {
    Courier van = new Courier(0, 1, false).zone("depot", 0, 60);
    van.stand(first).sleep(10).stand(second).sleep(10).stand(20).report(500, 10, p -> p);
    assertThat(van.road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis())
        .isEqualTo(11_000L * losses);
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "10, 30", "30, 60", "1, 5", "0.2, 100"})
  void withNoSeqAMissedBeatIsNot(double interval, int lostSeconds) {
    Courier van = new Courier(0, interval, false).zone("depot", 0, 60);
    van.stand(20).sleep(lostSeconds).stand(20).report(500, 10, p -> p);
    assertThat(van.road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis())
        .isEqualTo(Math.round(1_000 * (interval + lostSeconds)));
  }

  private static void check(Random random, boolean strict) {
    Trip trip = strict ? Trip.nearA().strict() : Trip.nearA();
    trip.edit(zone("yard", Shape.box(9.9, 49.9, 10.1, 50.1)));
    trip.stay(IN, 10);
    List<Silence> silences = new ArrayList<>();
    boolean drawn = false;
    for (int round = 0; round < 20; round++) {
      long fromMillis = trip.wallMillis;
      trip.sleep(Duration.ofMillis(random.nextInt(60_000, 90_000)));
      if (random.nextInt(3) == 0) {
        drawn = !drawn;
        trip.edit(zone("B", drawn ? A : ELSEWHERE));
      }
      trip.sleep(Duration.ofMillis(random.nextInt(30_000)));
      silences.add(new Silence(fromMillis, trip.timeMillis));
      trip.stay(random.nextInt(3) == 0 ? OUT : IN, 10);
    }
    assertThat(trip.alerts())
        .filteredOn(alert -> alert.type() == Alert.Type.EXIT)
        .isNotEmpty()
        .allSatisfy(
            exit -> {
              long millis = silences.stream().mapToLong(each -> each.within(exit)).sum();
              assertThat(exit.unobservedMillis())
                  .isEqualTo(Math.min(exit.dwellMillis(), (millis + 50) / 100 * 100));
            });
  }
}
