package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.TRUCK;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Amendment;
import dev.waypost.model.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Alerts that are logged ahead of a device's positions or after them, and what follows them.
class PresumedTimesTest {
  private static final String ENTERED = "enter A 1 first_seen";
  private static final ZoneRules SILENT = LINGER_300.withLingerWhenSilent(true);
  private static final Shape ROUND_OUT = Shape.circle(OUT.lon(), OUT.lat(), 60);

  private static List<Long> times(Trip trip) {
    return trip.alerts().stream().map(Alert::timeMillis).toList();
  }

  @Test
  void aBacklogEndsNoVisitBeforeTheEditThatOpenedIt() {
    Trip trip = new Trip().strict().stay(IN, 6);
    List<Position> backlog = trip.record(OUT, 14);
    trip.seconds(52).edit(zone("A", A));
    trip.seconds(20).send(backlog);
    trip.expect("enter A 6 zone_edit presumed", "exit A 16 zone_edit");
    assertThat(times(trip)).containsOnly(timeOf(6) + 52_000);
  }

  @Test
  void norOpensOneBeforeTheEditThatClosedTheLast() {
    Trip trip = Trip.nearA().strict().stay(IN, 6);
    List<Position> backlog = join(trip.record(OUT, 2), trip.record(FAR, 2), trip.record(OUT, 10));
    trip.seconds(52).edit(zone("A", ROUND_OUT));
    trip.seconds(20).send(backlog);
    trip.expect(ENTERED, "exit A 6 r2 zone_edit presumed", "enter A 16 r2 zone_edit");
    assertThat(times(trip).subList(1, 3)).containsOnly(timeOf(6) + 52_000);
  }

  @Test
  void aBacklogThatEndsBeforeTheEditIsSweptAgain() {
    Trip trip = new Trip().strict().stay(IN, 6);
    List<Position> backlog = trip.record(OUT, 4);
    trip.seconds(52).edit(zone("A", A));
    trip.seconds(20).send(backlog).pass(ofHours(1));
    trip.expect("enter A 6 zone_edit presumed", "exit A 10 zone_edit presumed");
    assertThat(times(trip)).containsOnly(timeOf(6) + 52_000);
  }

  @Test
  void aLingerInAZoneThatWasDrawnRoundADeviceIsNotLastInsideBeforeItsEnter() {
    Trip trip = new Trip().strict().stay(IN, 6);
    trip.seconds(52).edit(zone("A", A).withRules(SILENT));
    trip.pass(ofHours(1)).expect("enter A 6 zone_edit presumed", "linger A 6 presumed");
    assertThat(trip.alerts().getLast().lastInsideAtMillis()).isEqualTo(timeOf(6) + 52_000);
  }

  @Test
  void aRecordingGoesBackInTimeNoMore() {
    Trip trip = new Trip().strict();
    trip.timeMillis = 1_000_000;
    trip.send(trip.record(IN, 1)).seconds(10).edit(zone("A", A));
    trip.seconds(10).send(trip.record(OUT, 1)).expect("enter A 1 zone_edit presumed", "exit A 2");
    assertThat(times(trip)).containsOnly(1_010_000L);
  }

  @Test
  void norDoesAnEditThatIsDatedInThePast() {
    Trip trip = Trip.nearA().stay(IN, 6);
    trip.seconds(30).edit(zone("A", ELSEWHERE));
    trip.seconds(20).edit(zone("A", A).withEffectiveAt(timeOf(1)));
    trip.seconds(20)
        .expect(ENTERED, "exit A 6 r2 zone_edit presumed", "enter A 6 r3 zone_edit presumed");
    assertThat(times(trip)).isSorted();
  }

  @Test
  void anExitIsNotDatedBeforeAPresumedLingerButItsVisitEndsWhenItDid() {
    Trip trip = Trip.nearA(SILENT).strict().stay(IN, 6);
    List<Position> backlog = join(trip.record(OUT, 2), trip.record(IN, 2), trip.record(OUT, 2));
    trip.seconds(400).send(backlog);
    trip.expect(ENTERED, "linger A 6 presumed", "exit A 7", "enter A 9", "exit A 11");
    assertThat(times(trip)).isSorted();
    assertThat(trip.engine.outcome().amendments())
        .extracting(Amendment::episode, Amendment::enteredAtMillis, Amendment::exitedAtMillis)
        .containsExactly(
            tuple(trip.alerts().get(2).episode(), Position.ABSENT, timeOf(7)),
            tuple(trip.alerts().get(4).episode(), timeOf(9), Position.ABSENT),
            tuple(trip.alerts().get(4).episode(), Position.ABSENT, timeOf(11)));
  }

  @Test
  void norIsThatOfARetiredDevice() {
    Trip trip = Trip.nearA(SILENT).stay(IN, 6).seconds(400);
    trip.engine.retire(OPERATOR, TRUCK);
    assertThat(times(trip.seconds(1))).hasSize(3).isSorted();
  }

  @Test
  void reclassifyingWaitsForThePositionsThatAreHeld() {
    Trip trip = Trip.nearA().strict().stay(IN, 6);
    trip.record(OUT, 8);
    long edit = trip.stay(FAR, 2).edit(zone("A", ELSEWHERE), zone("B", A), zone("C", aroundFar()));
    trip.engine.reclassify(OPERATOR, edit);
    trip.seconds(5).expect(ENTERED);
    trip.seconds(60).expect(ENTERED, "exit A 15", "enter C 16 zone_edit presumed");
  }

  @Test
  void andThenReachesEvenADeviceThatWasMoving() {
    Trip trip = Trip.nearA().strict().stay(IN, 6);
    trip.record(OUT, 8);
    long edit = trip.drive(FAR.east(-100), 100, 2).edit(zone("C", aroundFar()));
    trip.engine.reclassify(OPERATOR, edit);
    trip.seconds(65).expect(ENTERED, "exit A 15", "enter C 16 zone_edit presumed");
    assertThat(trip.pass(ofHours(2)).engine.millisUntilDue()).isGreaterThan(60_000);
  }

  private static Shape aroundFar() {
    return Shape.circle(FAR.lon(), FAR.lat(), 50);
  }

  @Test
  void aStopAmongBaysThatEndsBeforeItsEnterIsLoggedGetsItsLinger() {
    Trip trip = SavedAgainTest.inBay(ZoneRules.DEFAULT.withLingerMillis(120_000)).stay(IN, 36);
    trip.expect().drive(IN.east(20), 20, 9);
    trip.expect("enter bay-2 10", "linger bay-2 57", "exit bay-2 58");
  }

  @Test
  void aTruckWhoseLingerWasHeldBackAsItLeftExitsWhereItLeft() {
    Trip trip = Trip.nearA(ZoneRules.DEFAULT.withLingerMillis(50_000));
    trip.drive(EDGE.east(-136), 20, 7).stay(EDGE.east(4), 8).drive(EDGE.east(24), 20, 9);
    trip.expect(ENTERED, "exit A 8");
  }

  @Test
  void oneThatIsRetiredThereGetsThatLinger() {
    Trip trip = Trip.nearA(ZoneRules.DEFAULT.withLingerMillis(50_000));
    trip.drive(EDGE.east(-136), 20, 7).stay(EDGE.east(4), 8).engine.retire(OPERATOR, TRUCK);
    trip.seconds(1).expect(ENTERED, "linger A 15", "exit A 15");
  }
}
