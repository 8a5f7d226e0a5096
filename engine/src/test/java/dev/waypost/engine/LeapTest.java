package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Trip.Place;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Jumps of kilometres, by a receiver with 2 m of noise. Places are metres east of the middle of
/// zone `A`, and zone `airport` is 12 km away.
class LeapTest {
  private static final int AIRPORT = 12_000;

  private final Trip trip = Trip.nearA();
  private final Random noise = new Random(1);

  @BeforeEach
  void addTheAirport() {
    trip.edit(Trip.zone("airport", Shape.circle(IN.east(AIRPORT).lon(), IN.lat(), 500)));
  }

  @ParameterizedTest
  @CsvSource({"2500, 5, 60", "12000, 10, 180", "12000, 1, 890", "12000, 30, 600", "30000, 5, 300"})
  void aLeapThatReturnsWithinAQuarterOfAnHourRaisesNothing(int meters, int intervalS, int awayS) {
    trip.stepMillis = intervalS * 1000L;
    stand(0, 30);
    stand(meters, awayS / intervalS);
    stand(0, 10);
    trip.seconds(1_000).expect("enter A 1 first_seen");
    assertThat(trip.waits()).isEmpty();
  }

  @Test
  void norDoesOneThatMovesToAnotherFalsePlaceFirst() {
    stand(0, 30);
    stand(AIRPORT, 24);
    stand(-AIRPORT, 12);
    stand(0, 10);
    trip.seconds(1_000).expect("enter A 1 first_seen");
  }

  @Test
  void norOneThatFollowsAGlitchOrARepeatedPlace() {
    stand(0, 30);
    stand(200, 1);
    stand(AIRPORT, 24);
    stand(0, 10);
    trip.stay(IN.east(0.4), 2);
    stand(AIRPORT, 24);
    stand(0, 10);
    trip.seconds(1_000).expect("enter A 1 first_seen");
  }

  @Test
  void aTruckThatDroveOnMeanwhileIsBackWhereItHasGotTo() {
    for (int i = 0; i < 140; i++) {
      stand(i >= 30 && i < 130 ? AIRPORT : 100 * (i - 135), 1);
    }
    trip.expect("enter A 136", "exit A 137");
  }

  @Test
  void oneThatStaysIsBelievedAfterAQuarterOfAnHourWithEveryVisitSince() throws IOException {
    trip.stepMillis = 1_000;
    stand(0, 30);
    for (int i = 0; i < 900; i++) {
      stand(AIRPORT - 1_010 + 20 * i, 1);
    }
    long held = heldPositions();
    assertThat(held).isBetween(890L, 900L);
    trip.restart().expect("enter A 1 first_seen");
    assertThat(heldPositions()).isEqualTo(held);
    assertThat(trip.waits()).containsExactly("possible_glitch");

    stand(AIRPORT - 1_010 + 20 * 900, 1);
    trip.expect("enter A 1 first_seen", "exit A 31", "enter airport 57", "exit airport 109");
    assertThat(heldPositions()).isZero();
  }

  @Test
  void soIsOneAfterWhichTheDeviceGoesQuiet() {
    stand(0, 30);
    stand(AIRPORT, 13);
    trip.seconds(830).expect("enter A 1 first_seen");
    trip.seconds(20)
        .expect("enter A 1 first_seen", "exit A 31 presumed", "enter airport 31 presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void theTimeOfAFrozenFixCountsTowardsTheWay(int repeats) {
    stand(0, 30);
    trip.stay(IN.east(0.4), repeats);
    stand(AIRPORT, 5);
    trip.expect(
        "enter A 1 first_seen", "exit A " + (31 + repeats), "enter airport " + (31 + repeats));
  }

  @Test
  void timesOfArrivalShowNoLeap() {
    for (int i = 0; i < 35; i++) {
      Position position = trip.record(noisy(i < 30 ? 0 : AIRPORT), 1).getFirst();
      trip.seconds(5).send(Trip.with(position, position.seq(), Position.ABSENT));
    }
    trip.expect("enter A 1 first_seen", "exit A 31", "enter airport 31");
  }

  @Test
  void aTypedTripAlertsAtOnceHoweverFarItJumps() {
    trip.stay(IN, 2).stay(IN.east(AIRPORT), 1).stay(new Place(30, 60), 1);
    trip.expect("enter A 1 first_seen", "exit A 3", "enter airport 3", "exit airport 4");
  }

  /// They are slower than an airliner, but far faster than the truck.
  @ParameterizedTest
  @CsvSource({"12, 5", "12, 3", "5, 6", "25, 7"})
  void singleFixesBackAtTheDepotAreNoVisitsAtOneAMinute(int mps, int first) {
    trip.stepMillis = 60_000;
    stand(0, 15);
    for (int i = 1; i < 25; i++) {
      stand(List.of(first, first + 6, first + 12).contains(i) ? 0 : -60 * mps * i, 1);
    }
    trip.expect("enter A 1 first_seen", "exit A 16");
  }

  private long heldPositions() {
    return trip.engine.queries().usage(OPERATOR).get(OPERATOR).heldPositions();
  }

  private void stand(double meters, int positions) {
    for (int i = 0; i < positions; i++) {
      trip.stay(noisy(meters), 1);
    }
  }

  private Place noisy(double meters) {
    return new Place(
        IN.east(meters + 2 * noise.nextGaussian()).lon(),
        IN.lat() + 2 * noise.nextGaussian() / 111_200);
  }
}
