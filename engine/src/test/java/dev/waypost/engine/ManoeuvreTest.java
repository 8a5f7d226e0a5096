package dev.waypost.engine;

import static dev.waypost.engine.Trip.EDGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Trip.Place;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Jumps of a noisy receiver whose track is not steady. Places are in metres from the middle of the
/// zone's east edge.
class ManoeuvreTest {
  private static final double NO_SPEED = -1;

  private final Trip trip = Trip.nearA();
  private final Random noise = new Random(1);

  @Test
  void reportedSpeedsShowAGlitchWhileBraking() {
    for (int left = 20; left > 0; left--) {
      report(-130 - 75 * left, 0, 15);
    }
    report(-130, 0, 15);
    report(-68, 0, 10);
    report(-28, 0, 6);
    for (int i = 0; i < 3; i++) {
      report(30, 15, 0.3);
    }
    stand(-14, 0, 0.1);
    trip.expect("enter A 21");
    assertThat(trip.count(Counter.GLITCHES)).isEqualTo(3);
  }

  @Test
  void aStuckSpeedMakesNoGlitchOfATurn() {
    for (int left = 20; left >= 0; left--) {
      report(-500 - 100 * left, 0, 1);
    }
    for (int i = 1; i < 10; i++) {
      report(-440, 100 * i - 40, 1);
    }
    assertThat(trip.count(Counter.GLITCHES)).isZero();
  }

  @Test
  void aPositionThatJutsOutAsTheTruckPullsAwayClosesNothing() {
    stand(-5, 0, NO_SPEED);
    report(22, 0, NO_SPEED);
    for (int i = 1; i < 6; i++) {
      report(-25 * i, 10, NO_SPEED);
    }
    trip.expect("enter A 1 first_seen");
  }

  @Test
  void theSamePositionIsAnExitIfTheTruckGoesOn() {
    stand(-5, 0, NO_SPEED);
    for (int i = 0; i < 6; i++) {
      report(22 + 25 * i, 0, NO_SPEED);
    }
    trip.expect("enter A 1 first_seen", "exit A 31");
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60})
  void aGlitchEarlyInAStopSplitsNothingAtASlowRate(int intervalS) {
    trip.stepMillis = intervalS * 1000L;
    stand(1_000, 0, NO_SPEED);
    report(700, 0, NO_SPEED);
    report(300, 0, NO_SPEED);
    report(-60, 0, NO_SPEED);
    report(-60, 0, NO_SPEED);
    report(90, 40, NO_SPEED);
    stand(-60, 0, NO_SPEED);
    trip.expect("enter A 33");
  }

  @Test
  void norDoesOneAtTheSecondPositionOfTheStop() {
    trip.stepMillis = 80_000;
    stand(2_000, 0, NO_SPEED);
    report(1_400, 0, NO_SPEED);
    arriveWithAGlitch();
    trip.expect("enter A 33");
  }

  @Test
  void norIfCornersHaveHiddenTheReceiversNoiseSoFar() {
    trip.stepMillis = 80_000;
    for (int i = 9; i > 1; i--) {
      report(700 * i, 500 * (i % 3), NO_SPEED);
    }
    arriveWithAGlitch();
    trip.expect("enter A 10");
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 80})
  void norOneThatFollowsALostPosition(int intervalS) {
    trip.stepMillis = intervalS * 1000L;
    stand(-60, 0, NO_SPEED);
    trip.record(EDGE, 1);
    report(90, 40, NO_SPEED);
    stand(-60, 0, NO_SPEED);
    trip.seconds(100).expect("enter A 1 first_seen");
  }

  @Test
  void aLongTripThatIsTypedAtThatRateAlertsAtOnce() {
    trip.stepMillis = 30_000;
    for (int i = 10; i > 0; i--) {
      trip.stay(new Place(10.00301 + 0.0004 * i * i, 50.00101 + 0.00005 * (i * i % 3)), 1);
    }
    trip.stay(Trip.IN, 1).expect("enter A 11");
    trip.stay(Trip.OUT, 1).expect("enter A 11", "exit A 12");
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 40})
  void aShortCallAtADeadEndIsNoGlitchAtThatRate(int intervalS) {
    trip.stepMillis = intervalS * 1000L;
    for (int i = 10; i > 0; i--) {
      report(150, 14 * intervalS * (0.5 - i), NO_SPEED);
    }
    report(90, 0, NO_SPEED);
    report(-40, 0, NO_SPEED);
    report(110, 0, NO_SPEED);
    for (int i = 0; i < 6; i++) {
      report(150, 14 * intervalS * (0.7 + i), NO_SPEED);
    }
    trip.expect("enter A 12", "exit A 13");
  }

  @Test
  @KnownBug("glitch-at-a-slow-rate")
  void aGlitchOnTheMoveIsNoVisitAtOnePositionAMinute() {
    trip.stepMillis = 60_000;
    for (int i = -10; i < 5; i++) {
      report(i == 0 ? -60 : 300 + 40 * i * i, 600 * i, NO_SPEED);
    }
    trip.expect();
  }

  /// The truck was towed away, or its last position was a glitch. All that it sends is the same
  /// until it wakes, so a theft alert can only be marked.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJumpJustBeforeATrackerSleepsIsPresumedToBeTrue(boolean towed) {
    stand(-60, 0, 0);
    report(90, 0, 0);
    trip.sleep(Duration.ofSeconds(60)).expect("enter A 1 first_seen");
    trip.sleep(Duration.ofHours(8)).expect("enter A 1 first_seen", "exit A 31 presumed");

    stand(towed ? 90 : -60, 0, 0);
    assertThat(trip.alerts().stream().skip(2).map(Trip::line))
        .isEqualTo(towed ? List.of() : List.of("enter A 32"));
  }

  /// The road bends north with a radius of 3 km.
  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30})
  void aCorridorAcrossABendIsCrossedAlthoughAPositionIsLost(int intervalS) {
    trip.edit(corridor(Shape.box(10.0100, 49.98, 10.0103, 50.02)));
    trip.stepMillis = intervalS * 1000L;
    for (int i = -7; i < 5; i++) {
      double angle = (i + 0.4) * 20 * intervalS / 3_000;
      if (i == 0) {
        trip.record(EDGE, 1);
      } else {
        report(580 + 3_000 * Math.sin(angle), 3_500 - 3_000 * Math.cos(angle), NO_SPEED);
      }
    }
    trip.seconds(100).expect("enter road 9 crossed", "exit road 9 crossed");
  }

  @Test
  void butNotOneInsideTheCornerAtWhichItWasLost() {
    trip.edit(corridor(Shape.circle(EDGE.east(1_000).lon(), EDGE.lat() + 700 / 111_200.0, 30)));
    trip.stepMillis = 20_000;
    for (int i = 8; i > 0; i--) {
      report(1_200 - 400 * i, 500, NO_SPEED);
    }
    trip.record(EDGE, 1);
    for (int i = 1; i < 6; i++) {
      report(1_100, 600 + 200 * i, NO_SPEED);
    }
    trip.seconds(100).expect();
  }

  private static Zone corridor(Shape shape) {
    return Trip.zone("road", shape).withRules(ZoneRules.DEFAULT.withCrossings(true));
  }

  private void arriveWithAGlitch() {
    report(700, 0, NO_SPEED);
    report(-60, 0, NO_SPEED);
    report(60, 90, NO_SPEED);
    stand(-60, 0, NO_SPEED);
  }

  private void stand(double east, double north, double speedMps) {
    for (int i = 0; i < 30; i++) {
      report(east, north, speedMps);
    }
  }

  private void report(double east, double north, double speedMps) {
    Place place =
        new Place(
            EDGE.east(east + noise.nextGaussian()).lon(),
            EDGE.lat() + (north + noise.nextGaussian()) / 111_200);
    Position position = trip.record(place, 1).getFirst();
    trip.live(List.of(speedMps < 0 ? position : position.withSpeed(speedMps)));
  }
}
