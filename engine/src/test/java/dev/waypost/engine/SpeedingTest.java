package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpeedingTest {
  private static final ZoneRules LIMIT = ZoneRules.DEFAULT.withSpeedingAboveMps(5);

  private final Trip trip = Trip.nearA(LIMIT);

  private Trip report(Trip.Place place, double... speeds) {
    for (double speed : speeds) {
      trip.live(List.of(trip.record(place, 1).getFirst().withSpeed(speed)));
    }
    return trip;
  }

  @Test
  void itTakesTwoInARowInside() {
    trip.strict();
    report(OUT, 9, 9);
    report(IN, 9, 5, 9, 0, 9).expect("enter A 3");
    report(IN, 5.1).expect("enter A 3", "speeding A 8");
    assertThat(trip.alerts().getLast().notice()).isEqualTo(new Notice.Speeding(51));
    assertThat(trip.alerts().getLast().episode()).isEqualTo(trip.alerts().getFirst().episode());
  }

  @Test
  void eachEpisodeHasOneThroughRestartsEditsAndCompactions() throws IOException {
    trip.strict();
    report(IN, 9).restart();
    report(IN, 9, 9, 0)
        .restart()
        .edit(Trip.zone("A", Trip.A).withRules(LIMIT.withSpeedingAboveMps(4)));
    report(IN, 9, 9).compact(trip.wallMillis);
    report(IN, 9, 9);
    report(OUT, 9);
    report(IN, 9, 9)
        .expect(
            "enter A 1 first_seen",
            "speeding A 2",
            "exit A 9 r2",
            "enter A 10 r2",
            "speeding A 11 r2");
  }

  @Test
  void anyOrderOfArrivalGivesTheModelsAlerts() {
    SimulationTest.forEach(Story.seeds(30), SpeedingTest::compareWithModel);
  }

  private static void compareWithModel(long seed) {
    Random random = new Random(seed);
    List<Integer> speeds = random.ints(100, -1, 10).boxed().toList();
    Trip run = Trip.nearA(LIMIT).strict();
    List<Position> sent = new ArrayList<>();
    for (int speed : speeds) {
      sent.add(run.record(speed < 0 ? OUT : IN, 1).getFirst().withSpeed(speed < 0 ? 9 : speed));
    }
    sent.addAll(List.copyOf(sent.subList(20, 60)));
    Collections.shuffle(sent, random);
    assertThat(run.seconds(500).send(sent).seconds(100).alerts())
        .filteredOn(alert -> alert.type() == Alert.Type.SPEEDING)
        .extracting(Alert::seq)
        .isEqualTo(ReferenceNotices.speeding(speeds, 5));
  }

  @Test
  void withNoSpeedTheStepsTell() {
    trip.edit(Trip.zone("A", Shape.box(9, 49, 11, 51)).withRules(LIMIT));
    trip.drive(IN, 20, 10).expect("enter A 1 r2 first_seen");
    trip.drive(IN.east(230), 50, 10).expect("enter A 1 r2 first_seen", "speeding A 12 r2");
  }

  @Test
  void aSpeedThatIsRoundedUpPastItsLimitIsNotAboveIt() {
    trip.edit(Trip.zone("A", Trip.A).withRules(LIMIT.withSpeedingAboveMps(13.89)));
    report(IN, 50 / 3.6, 50 / 3.6, 13.86, 13.89).expect("enter A 1 r2 first_seen");
    report(IN, 14, 14).expect("enter A 1 r2 first_seen", "speeding A 6 r2");
  }

  @ParameterizedTest
  @CsvSource({"12, 1, 1", "8, 1, 1", "12, 5, 1", "8, 2, 1", "12, 10, 1", "4.9, 1, 0", "4.9, 5, 0"})
  void briefStepsAreMeasuredTogether(double mps, int perSecond, int alerts) throws IOException {
    Road road = new Road().zone("yard", 100, 900, LIMIT);
    for (int i = 0; i < 60 * perSecond; i++) {
      road.arrives(
          (double) i / perSecond,
          road.at(i + 1L, Math.floorDiv(i, perSecond), mps * i / perSecond));
      road.play().restart();
    }
    assertThat(road.alerts(Alert.Type.SPEEDING)).hasSize(alerts);
  }

  @Test
  void theSpeedOnTheStreetDoesNotCountInTheYard() {
    Road road =
        new Road()
            .zone("town", -100, 900, LIMIT.withSpeedingAboveMps(20))
            .zone("yard", 330, 900, LIMIT);
    double meters = 0;
    for (int second = 0; second < 60; second++) {
      meters += Math.clamp(15 - 3 * (second - 19), 4, 15);
      road.arrives(second, road.at(second + 1L, second, meters));
    }
    assertThat(road.alerts(Alert.Type.SPEEDING)).isEmpty();
  }

  @ParameterizedTest(name = "{0} m/s, read as {1}, every {2} s")
  @CsvSource({
    "10.3, 20, 5, 0, MPS",
    "10.3, 20, 1, 0, MPS",
    "25, 12.9, 5, 1, KNOTS",
    "25, 12.9, 1, 1, KNOTS",
    "14.2, 14.2, 5, 1, MPS",
    "14.2, 14.2, 1, 1, MPS",
    "14.2, 14.2, 1, 1, KNOTS",
    "13.7, 13.7, 5, 0, MPS",
    "13.7, 13.7, 1, 0, KNOTS"
  })
  void theTrackDecidesWhereAUnitIsAGuess(
      double mps, double read, double seconds, int alerts, GuessedSpeed unit) {
    Road road = new Road().zone("town", -100, 9_000, LIMIT.withSpeedingAboveMps(13.9));
    int speed = unit.mark(Position.speedDmps(read));
    for (int i = 0; i < 30; i++) {
      road.arrives(seconds * i, withDmps(road.at(i + 1L, seconds * i, mps * seconds * i), speed));
    }
    assertThat(road.alerts(Alert.Type.SPEEDING)).hasSize(alerts);
  }

  @ParameterizedTest
  @EnumSource
  void aStartFromRestIsNoSignOfAnotherUnit(GuessedSpeed unit) {
    Road road = new Road().zone("site", -100, 2_000, LIMIT.withSpeedingAboveMps(8));
    int[] meters = {0, 0, 0, 0, 0, 0, 120, 480, 570, 570, 570};
    for (int i = 0; i < meters.length; i++) {
      road.arrives(
          30.0 * i,
          withDmps(road.at(i + 1L, 30.0 * i, meters[i]), i == 6 || i == 7 ? unit.mark(120) : 0));
    }
    assertThat(road.alerts(Alert.Type.SPEEDING))
        .extracting(Alert::notice)
        .containsExactly(new Notice.Speeding(120));
  }

  private static Position withDmps(Position p, int speedDmps) {
    return new Position(
        p.operator(),
        p.device(),
        p.epoch(),
        p.seq(),
        p.timeMillis(),
        p.latE7(),
        p.lonE7(),
        p.accuracyDm(),
        speedDmps,
        p.floor(),
        p.receivedAtMillis());
  }

  @ParameterizedTest
  @CsvSource({"40, 0", "0, 18"})
  void oneShiftOfThePlaceOrTheClockIsNoSpeed(double meters, double seconds) {
    Road road = new Road().zone("yard", -100, 900, LIMIT.withSpeedingAboveMps(5.56));
    for (int i = 0; i < 30; i++) {
      road.arrives(
          2.0 * i,
          road.at(i + 1L, 2.0 * i - (i < 10 ? 0 : seconds), 8.8 * i + (i < 10 ? 0 : meters)));
    }
    assertThat(road.alerts(Alert.Type.SPEEDING)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"40, 0", "0, 18"})
  void norIfNoiseMakesSomeStepsFast(double meters, double seconds) {
    for (int at = 10; at < 40; at++) {
      Road road = new Road().zone("yard", -100, 900, LIMIT.withSpeedingAboveMps(5.56));
      for (int i = 0; i < 90; i++) {
        road.arrives(
            i, road.at(i + 1L, i - (i < at ? 0 : seconds), 4.7 * i + (i < at ? 0 : meters)));
      }
      assertThat(road.alerts(Alert.Type.SPEEDING)).as("at position %d", at).isEmpty();
    }
  }

  @ParameterizedTest(name = "a fix every {0} s, polled every {1} s")
  @CsvSource({
    "30, 20", "25, 20", "35, 20", "50, 20", "60, 20", "45, 20", "65, 20", "15, 10", "12, 10",
    "7, 5", "3, 2"
  })
  void aPollsTimeIsNotThatOfItsFix(int fixSeconds, int pollSeconds) throws IOException {
    for (int phase = 0; phase < pollSeconds; phase++) {
      for (boolean strict : new boolean[] {false, true}) {
        assertThat(polled(12, fixSeconds, pollSeconds, phase, strict)).isEmpty();
        assertThat(polled(13, fixSeconds, pollSeconds, phase, strict)).isEmpty();
        assertThat(polled(15, fixSeconds, pollSeconds, phase, strict)).hasSize(1);
        assertThat(polled(24, fixSeconds, pollSeconds, phase, strict)).hasSize(1);
      }
    }
  }

  /// No timing of its fixes lets a bus that keeps the limit cover these 10 km so soon.
  @Test
  void aPolledBusThatIsAFifthTooFastIsCaught() throws IOException {
    assertThat(polled(17, 30, 20, 0, false)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPolledBusIsNeitherExcusedByItsSlowMilesNorBlamedForAJump(boolean strict)
      throws IOException {
    for (int phase = 0; phase < 20; phase++) {
      assertThat(polled(s -> 6.0 * s + 9.5 * Math.max(0, s - 1_500), 30, 20, phase, strict))
          .hasSize(1);
      assertThat(polled(s -> 12.0 * s + (s > 600 ? 900 : 0), 30, 20, phase, strict)).isEmpty();
    }
  }

  private static List<Alert> polled(
      int mps, int fixSeconds, int pollSeconds, int phase, boolean strict) throws IOException {
    return polled(second -> (double) mps * second, fixSeconds, pollSeconds, phase, strict);
  }

  private static List<Alert> polled(
      IntToDoubleFunction metersAt, int fixSeconds, int pollSeconds, int phase, boolean strict)
      throws IOException {
    Road road = new Road().zone("town", 5_000, 15_000, LIMIT.withSpeedingAboveMps(13.9));
    if (strict) {
      road.trip.strict();
    }
    List<Position> fixes = new ArrayList<>();
    for (int poll = 0, second = phase;
        metersAt.applyAsDouble(second) < 16_000;
        second += pollSeconds) {
      while (fixes.size() <= second / fixSeconds) {
        fixes.add(road.at(0, 0, metersAt.applyAsDouble(fixSeconds * fixes.size())));
      }
      road.arrives(second, Trip.with(fixes.getLast(), ++poll, Trip.START_MILLIS + 1_000L * second));
      if (poll % 50 == 0) {
        road.play().restart();
      }
    }
    return road.alerts(Alert.Type.SPEEDING);
  }

  @Test
  void aStopAtAPlaceThatIsHeldExcusesNoSpeedAfterIt() {
    Courier van = new Courier(-600, 10, true);
    van.road.zone("town", 0, 500, LIMIT.withSpeedingAboveMps(13.9));
    van.driveTo(10).repeat(10, 6);
    for (int meters : new int[] {100, 260, 420, 580}) {
      van.report(meters, 1, p -> p);
    }
    assertThat(van.road.alerts(Alert.Type.SPEEDING)).hasSize(1);
  }

  @ParameterizedTest(name = "{0} m/s, said to be {1}, every {2} s, from {3} m")
  @CsvSource({
    "2.6, 52.6, 10, -2000, 0",
    "2.6, 52.6, 2, 10, 0",
    "2.6, 52.6, 180, 10, 0",
    "0, 52.6, 180, 10, 0",
    "2.6, 277, 1, 10, 0",
    "2.6, 25.5, 10, -2000, 0",
    "7.2, 52.6, 10, -2000, 7",
    "7.2, 7.2, 10, 10, 7",
    "52.6, 52.6, 1, 10, 52",
    "3, 6, 30, -2000, 6"
  })
  void aTrackRefutesAStatedSpeed(double mps, double stated, int seconds, int from, int alertMps) {
    Road road = new Road().zone("harbour", 0, 9_000, LIMIT.withSpeedingAboveMps(4.1));
    for (int i = 0; i < 120; i++) {
      road.arrives(
          seconds * i, road.at(i + 1L, seconds * i, from + mps * seconds * i).withSpeed(stated));
    }
    List<Alert> alerts = road.alerts(Alert.Type.SPEEDING);
    assertThat(alerts).hasSize(Integer.signum(alertMps));
    assertThat(alerts)
        .allMatch(
            alert ->
                alert.notice() instanceof Notice.Speeding(int dmps)
                    && Math.abs(dmps - 10 * alertMps) <= 15);
  }

  @Test
  void aGlitchIsNoSpeed() {
    trip.edit(Trip.zone("A", Shape.box(9, 49, 11, 51)).withRules(LIMIT));
    trip.stay(IN, 20).stay(IN.east(900), 1).stay(IN, 20).expect("enter A 1 r2 first_seen");
  }
}
