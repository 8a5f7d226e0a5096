package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Alert;
import dev.waypost.model.CloseCall;
import dev.waypost.model.Mending;
import dev.waypost.model.Mending.Stay;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Positions that come a little after their wait.
class StragglerTest {
  @Test
  void theFilterGoesOnAsIfOneHadComeInTimeEvenThroughARestart() throws IOException {
    Trip timely = Trip.nearA();
    var random = new Random(1);
    List<Position> all = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      var place = new Trip.Place(IN.lon(), IN.lat() + 5e-5 * random.nextGaussian());
      all.addAll(timely.record(place.east(5 * random.nextGaussian()), 1));
    }
    timely.live(all);

    Trip late = Trip.nearA().live(all.subList(0, 20)).live(all.subList(21, 25)).restart();
    late.send(all.get(20)).live(all.subList(25, 30));

    assertThat(late.count(Counter.LATE)).isOne();
    assertThat(late.status().place()).isEqualTo(timely.status().place());
    assertThat(late.status().episodes()).isEqualTo(timely.status().episodes());
  }

  /// The truck is in the zone from its 31st position. Its very first comes at some moment before
  /// that, and one or two that were due next are lost. No time is a whole second.
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "1, 2, 0", "1, 2, 40", "2, 1, 0", "2, 1, 40", "2, 2, 0", "3, 2, 40"})
  void aFirstPositionThatComesLateBeginsNoNewCount(int firstHeard, int lostNext, double stride) {
    for (int second = 25; second < 130; second++) {
      Trip trip = Trip.nearA();
      trip.timeMillis += 636;
      List<Position> track = new ArrayList<>();
      for (int i = 0; i < 35; i++) {
        track.addAll(trip.record(i < 30 ? OUT.east(stride * (29 - i) + i * 7 % 5) : IN, 1));
      }
      int lost = second / 5 + 1;
      trip.live(track.subList(firstHeard, lost)).seconds(second % 5).send(track.getFirst());
      trip.live(track.subList(lost + lostNext, track.size()));

      assertThat(trip.count(Counter.RESTARTS)).as("at second %d", second).isZero();
      assertThat(trip.alerts()).as("at second %d", second).map(Alert::seq).containsExactly(31L);
    }
  }

  /// The truck stands, and drives out at its tenth position. By its place, the late first one could
  /// as well be the seventh, which is lost.
  @Test
  void norDoesItWhenTheTruckSetsOffJustAfter() {
    int[] east = {0, 0, 1, -3, 1, 0, 2, -10, -47, -102, -177};
    int[] north = {0, -2, -3, 2, 2, 2, 3, -10, -44, -99, -175};
    Trip trip = Trip.nearA();
    trip.timeMillis += 3_636;
    List<Position> track = new ArrayList<>();
    for (int i = 0; i < east.length; i++) {
      track.addAll(
          trip.record(new Trip.Place(IN.lon(), IN.lat() + north[i] / 111_320.0).east(east[i]), 1));
    }
    trip.live(track.subList(1, 6)).pass(Duration.ofMillis(3_800)).send(track.getFirst());
    trip.seconds(1).live(track.subList(8, 9)).seconds(1).send(track.get(7)).seconds(1);
    trip.live(track.subList(9, 11));

    assertThat(trip.alerts()).map(Alert::seq).containsExactly(2L, 10L);
    assertThat(trip.seconds(120).count(Counter.RESTARTS)).isZero();
  }

  @Test
  void oneThatChangesNoVisitNeedsNoReview() {
    Trip trip = Trip.nearA().stay(IN, 10);
    List<Position> straggler = trip.record(IN, 1);
    trip.stay(IN, 4).send(straggler).stay(OUT, 6);

    assertThat(trip.alerts().getLast().unobservedMillis()).isZero();
    assertThat(trip.engine.outcome().late()).isEmpty();
    assertThat(trip.engine.outcome().mended()).singleElement().matches(it -> !it.changesVisits());
  }

  @Test
  void itsLateVisitDoesNotWaitForOtherDevicesBacklogs() {
    Trip trip = Trip.nearA().strict().stay(OUT, 10);
    Position straggler = trip.record(IN, 2).getFirst();
    trip.stay(OUT, 3).send(straggler).stay(OUT, 3);

    trip.storm(50).expect("enter A 11 late", "exit A 13 late");
  }

  @Test
  void oneThatIsAWholeVisitIsLoggedAsLate() {
    Trip trip = Trip.nearA().strict().stay(Trip.EDGE.east(5), 10);
    List<Position> straggler = trip.record(Trip.EDGE.east(-5), 1);
    trip.stay(Trip.EDGE.east(5), 4).send(straggler);

    assertThat(trip.count(Counter.LATE_VISITS)).isOne();
  }

  @Test
  void oneAtAKnownPlaceIsLateOnceAndThenARepeat() {
    Trip trip = Trip.nearA().stay(IN, 10);
    List<Position> straggler = trip.record(IN, 1);
    trip.stay(IN, 2).send(straggler).send(straggler);

    assertThat(trip.count(Counter.LATE)).isOne();
    assertThat(trip.count(Counter.DUPLICATES)).isOne();
    assertThat(trip.waits()).isEmpty();
  }

  @Test
  void aTruckWhoseCounterAndClockStickOneStepBackIsNotTakenForRepeats() {
    Trip trip = Trip.nearA().drive(OUT, 50, 10);
    for (int step = 10; step < 20; step++) {
      trip.seconds(5).send(Trip.at(OUT.east(50 * step), 9, timeOf(9)));
    }

    assertThat(trip.count(Counter.RESTARTS)).isPositive();
  }

  @Test
  void aStayThatOneBeginsKeepsItsLoggedStart() {
    Trip trip = Trip.nearA().strict().stay(OUT, 10);
    List<Position> straggler = trip.record(IN, 1);
    trip.stay(IN, 4).send(straggler).stay(OUT, 1).expect("enter A 12", "exit A 16");

    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(timeOf(12));
    Mending mending = trip.engine.outcome().mended().getFirst();
    assertThat(mending.logged()).map(Stay::enteredAtMillis).containsExactly(timeOf(12));
    assertThat(mending.timely()).map(Stay::enteredAtMillis).containsExactly(timeOf(11));
  }

  @Test
  void oneThatWouldLeaveTheTruckInAnotherZoneIsLeftToAReview() {
    Trip trip = Trip.nearA().stay(Trip.EDGE.east(4), 10);
    List<Position> stragglers = trip.record(Trip.EDGE.east(-12), 3);
    trip.stay(Trip.EDGE.east(4), 3).send(stragglers).stay(Trip.EDGE.east(4), 12).expect();

    assertThat(trip.engine.outcome().late()).hasSize(1);
    assertThat(trip.engine.outcome().mended()).hasSizeLessThan(3);
  }

  @Test
  void soIsOneThatComesAMinuteLate() {
    Trip trip = Trip.nearA().stay(IN, 10);
    List<Position> straggler = trip.record(IN, 1);
    trip.stay(IN, 12).send(straggler);

    assertThat(trip.engine.outcome().late()).hasSize(1);
    assertThat(trip.engine.outcome().mended()).isEmpty();
  }

  @Test
  void drivingOutAsALingerFallsDueIsACloseCall() {
    assertThat(closeCallsAfterStaying(20)).isEmpty();
    assertThat(closeCallsAfterStaying(52)).isNotEmpty();
    assertThat(closeCallsAfterStaying(62)).isNotEmpty();
    assertThat(closeCallsAfterStaying(100)).isEmpty();
  }

  private static List<CloseCall> closeCallsAfterStaying(int positions) {
    Trip trip = Trip.nearA(Trip.LINGER_300).stay(IN, positions).drive(IN, 19, 10);
    return trip.engine.outcome().closeCalls();
  }
}
