package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What a receiver does at a stop: glitches, coarse fixes, bad first fixes and fixed places.
class ParkedTest {
  private static final List<String> ONE_STAY = List.of("enter depot", "linger depot", "exit depot");
  private static final List<String> TWO_STAYS =
      Collections.nCopies(2, ONE_STAY).stream().flatMap(List::stream).toList();

  static Stream<Arguments> trackers() {
    return Stream.of(1, 2, 5, 10, 20, 30, 60)
        .flatMap(seconds -> Stream.of(true, false).map(counts -> Arguments.of(seconds, counts)));
  }

  private static Courier arriving(int seconds, boolean counts) {
    return new Courier(-500 - 150.0 * seconds, seconds, counts).zone("depot", 0, 60).driveTo(0);
  }

  private static int longestGlitch(int seconds) {
    return Math.min(3, 20 / seconds + 1);
  }

  private static int within(int spanSeconds, int seconds) {
    return Math.ceilDiv(spanSeconds, seconds);
  }

  @ParameterizedTest
  @MethodSource("trackers")
  void aPlaceThatIsHeldRefutesAGlitchEarlyInTheStop(int seconds, boolean counts) {
    List<String> wrong = new ArrayList<>();
    for (int before = seconds <= 30 ? 1 : 2; before <= 6; before++) {
      for (int length = 1; length <= Math.clamp(20 / seconds, 1, 3); length++) {
        for (int meters : new int[] {-400, 150, 400}) {
          Courier van = arriving(seconds, counts).zone("yard", meters, 40);
          van.repeat(0, before).report(meters, length, p -> p);
          long glitchMillis = van.millis() - 1_000L * seconds * length;
          van.repeat(0, within(300, seconds));
          if (van.alerts().stream()
              .anyMatch(a -> a.timeMillis() >= glitchMillis && a.type() != Alert.Type.LINGER)) {
            wrong.add("%d after %d, to %d m".formatted(length, before, meters));
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
  }

  /// One position shows no stop, so the track is not steady. The van may have passed through the
  /// depot, called at the yard and come back, and would then send just these positions.
  @ParameterizedTest
  @CsvSource({"60, 1, 400", "60, 1, -400", "45, 1, 150", "20, 2, 150"})
  void aJumpAfterAStopsFirstPositionMayBeACallNearby(int seconds, int length, int meters) {
    for (int before = 1; before <= 6; before++) {
      Courier van = arriving(seconds, true).zone("yard", meters, 40).repeat(0, before);
      van.report(meters, length, p -> p).repeat(0, within(600, seconds));
      assertThat(van.log())
          .as("after %d", before)
          .isEqualTo(
              before > 1
                  ? List.of("enter depot", "linger depot")
                  : List.of(
                      "enter depot",
                      "exit depot",
                      "enter yard",
                      "exit yard",
                      "enter depot",
                      "linger depot"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void soItDoesIfTheDeviceThenSleeps(int before) {
    Courier van = arriving(5, true).zone("yard", 400, 40).repeat(0, before);
    van.report(400, 1, p -> p).repeat(0, 1).road.play().seconds(100);
    assertThat(van.log()).containsExactly("enter depot");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 10})
  void aLastPlaceThatIsResentInTurnWithTrueOnesHidesNoDeparture(int stood) {
    Courier van = arriving(5, true).zone("yard", 600, 100).stand(stood).repeat(0, 1);
    for (int meters = 50; meters < 1_500; meters += 100) {
      van.report(meters, 1, p -> p).repeat(0, 1);
    }
    assertThat(van.log()).containsExactly("enter depot", "exit depot", "enter yard", "exit yard");
  }

  @ParameterizedTest
  @MethodSource("trackers")
  void coarseFixesOpenAndCloseNothing(int seconds, boolean counts) {
    int[][] accuraciesAndMeters = {{450, 300}, {450, 700}, {200, 150}, {120, 110}, {95, 95}};
    for (int[] coarse : accuraciesAndMeters) {
      for (int good : new int[] {2, 10}) {
        Courier van = arriving(seconds, counts).zone("customer", coarse[1], 15).stand(good);
        van.report(coarse[1], within(400, seconds), p -> p.withAccuracy(coarse[0]));
        assertThat(van.log()).containsExactly("enter depot", "linger depot");
        assertThat(van.stand(3).driveTo(-3_000).log()).isEqualTo(ONE_STAY);
      }
    }
  }

  @Test
  void aCoarseFixFromFarAwayIsBelieved() {
    Courier van = arriving(60, true).zone("customer", 2_000, 60).stand(10);
    assertThat(van.report(2_000, 3, p -> p.withAccuracy(450)).log())
        .containsExactly("enter depot", "linger depot", "exit depot", "enter customer");
  }

  @Test
  void aReceiverThatIsAlwaysCoarseStillHasVisits() {
    Courier van = new Courier(0, 30, true).zone("customer", 90, 40);
    van.report(0, 10, p -> p.withAccuracy(100)).report(90, 5, p -> p.withAccuracy(100));
    assertThat(van.log()).containsExactly("enter customer");
  }

  @ParameterizedTest
  @MethodSource("trackers")
  void aBadFirstFixSplitsNoStay(int seconds, boolean counts) {
    for (int asleep : new int[] {120, 900, 28_800}) {
      for (int length = 1; length <= longestGlitch(seconds); length++) {
        for (int meters : new int[] {100, 1_500}) {
          Courier van = arriving(seconds, counts).stand(asleep == 900 ? 2 : 10).sleep(asleep);
          van.report(meters, length, p -> p).stand(within(200, seconds));
          assertThat(van.driveTo(-3_000).log())
              .as("%d at %d m after %d s", length, meters, asleep)
              .isEqualTo(ONE_STAY);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("trackers")
  void oneThatStaysWhereItWokeHasLeft(int seconds, boolean counts) {
    Courier van = arriving(seconds, counts).stand(10).sleep(300);
    long wokeMillis = van.millis();
    van.repeat(150, longestGlitch(seconds) + 2);
    assertThat(van.alerts().getLast())
        .extracting(Alert::type, Alert::timeMillis, alert -> alert.has(Alert.PRESUMED))
        .containsExactly(Alert.Type.EXIT, wokeMillis, false);
  }

  /// Whoever types these positions expects the exit at once, and a receiver can send the same.
  @Test
  void aShortTrackOfFourDecimalsWithNoNoiseIsTakenForATypedTrip() {
    Courier van = wakingWithFourDecimals(6);
    assertThat(van.log()).containsExactly("enter depot", "exit depot");
    assertThat(van.report(0, 3, typed(0)).log()).endsWith("exit depot", "enter depot");
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 400, 5_000})
  void aLongOneIsNot(int stood) {
    assertThat(wakingWithFourDecimals(stood).report(0, 20, typed(0)).log())
        .containsExactly("enter depot", "linger depot");
  }

  private static Courier wakingWithFourDecimals(int stood) {
    Courier van = new Courier(0, 10, true).zone("depot", 0, 60);
    return van.report(0, stood, typed(0)).sleep(900).report(150, 1, typed(150));
  }

  private static UnaryOperator<Position> typed(double meters) {
    double lon = Math.round(1e4 * Trip.IN.east(meters).lon()) / 1e4;
    return p -> Trip.at(new Trip.Place(lon, Trip.IN.lat()), p.seq(), p.timeMillis());
  }

  @Test
  void heartbeatsNeitherHideABadFirstFixNorPutOffAnExitForHours() throws IOException {
    Courier van = arriving(10, true).stand(10);
    for (int hour = 0; hour < 24; hour++) {
      van.sleep(3_600).stand(1);
    }
    van.road.play().restart();
    van.sleep(3_600).report(150, 1, p -> p).stand(1).sleep(3_600).report(150, 1, p -> p);
    assertThat(van.log()).containsExactly("enter depot", "linger depot");
    van.road.trip.seconds(120);
    assertThat(van.log()).isEqualTo(ONE_STAY);
  }

  @Test
  void aTrackerThatAlwaysReportsSeldomIsBelievedAtOnce() {
    assertThat(
            new Courier(0, 600, true).zone("depot", 0, 60).stand(20).report(150, 1, p -> p).log())
        .isEqualTo(ONE_STAY);
  }

  @ParameterizedTest
  @CsvSource({
    "60, 300, 2, 720, -2000",
    "60, 300, 2, 1800, 2000",
    "60, 900, 1, 720, 2000",
    "60, 900, 3, 240, -2000",
    "30, 300, 2, 240, 2000",
    "30, 200, 4, 720, -2000",
    "20, 200, 2, 300, -2000",
    "10, 150, 2, 300, 2000",
    "300, 1000, 2, 900, -9000"
  })
  void aFixedPlaceIsBelievedAfterAnErrand(int seconds, int errand, int calls, int stay, int next)
      throws IOException {
    for (boolean counts : new boolean[] {true, false}) {
      Courier van = arriving(seconds, counts).repeat(0, within(900, seconds));
      van.driveTo(errand).stand(calls).driveTo(50);
      long backMillis = van.millis();
      van.repeat(0, 2).road.play().restart();
      van.repeat(0, within(stay, seconds) - 2).meters = 0;
      van.driveTo(next).stand(3);
      assertThat(van.log()).isEqualTo(TWO_STAYS);
      assertThat(van.alerts().get(3).timeMillis()).isBetween(backMillis - 20_000, backMillis);
    }
  }

  @Test
  void soItIsIfTheDeviceThenSleeps() {
    Courier van = arriving(30, true).repeat(0, 20).driveTo(200).stand(4).repeat(0, 3);
    van.road.play().seconds(100);
    assertThat(van.log()).endsWith("exit depot", "enter depot");
  }

  @ParameterizedTest
  @CsvSource({"60, 1", "60, 2", "30, 3", "20, 5"})
  void anOldFixAmongTrueOnesIsNot(int seconds, int inARow) {
    Courier van = arriving(seconds, true).repeat(0, within(900, seconds)).driveTo(250).stand(2);
    for (int round = 0; round < 3; round++) {
      van.repeat(0, inARow).stand(1);
    }
    assertThat(van.stand(5).log()).isEqualTo(ONE_STAY);
  }

  @Test
  void norIsOneThatTheDeviceCannotHaveDrivenTo() {
    Courier van = arriving(10, true).repeat(0, 60).driveTo(500).stand(1).repeat(0, 60);
    assertThat(van.stand(5).log()).isEqualTo(ONE_STAY);
  }
}
