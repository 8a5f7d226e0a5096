package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Trip.Place;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// Margins, glitches, crossings and lingers, on zones that do not change.
class VisitTest {
  private static final Shape STRIP = Shape.box(10.0000, 50.000, 10.0005, 50.002);
  private static final Place WEST_OF_STRIP = new Place(9.9993, 50.001);
  private static final Place EAST_OF_STRIP = new Place(10.0012, 50.001);
  private static final ZoneRules SILENT = LINGER_300.withLingerWhenSilent(true);

  private final Trip trip = Trip.nearA(LINGER_300);

  @Test
  void aShortHandWrittenTripGivesItsAlertsAtOnce() {
    trip.send(at(FAR, 1, 1_000_000)).send(at(IN, 2, 1_005_000)).expect("enter A 2");
    trip.send(at(IN, 3, 1_400_000)).send(at(FAR, 4, 1_405_000));
    trip.expect("enter A 2", "linger A 3", "exit A 4");
  }

  @Test
  void flappingAtTheEdgeIsOneEpisode() {
    trip.stay(OUT, 6).stay(IN, 6);
    for (int i = 0; i < 20; i++) {
      trip.stay(EDGE.east(-7), 1).stay(EDGE.east(7), 1);
    }
    trip.stay(OUT, 6).expect("enter A 7", "exit A 53");
  }

  @Test
  void glitchesOutOfAZoneAreNotBelieved() {
    trip.stay(OUT, 6).stay(IN, 6).stay(OUT, 1).stay(IN, 6).stay(FAR, 3).stay(IN, 6);
    trip.expect("enter A 7");
    assertThat(trip.count(Counter.GLITCHES)).isEqualTo(4);
  }

  @Test
  void glitchesIntoAZoneAreNotBelieved() {
    trip.stay(OUT, 6).stay(IN, 1).stay(OUT, 6).stay(IN, 3).stay(OUT, 6).expect();
  }

  @Test
  void anAlertNamesTheFirstPositionOnTheNewSideAndTheOneThatSettledIt() {
    Alert exit = trip.stay(IN, 6).stay(OUT, 6).alerts().getLast();
    assertThat(exit.seq()).isEqualTo(7);
    assertThat(exit.decidedSeq()).isBetween(8L, 10L);
    assertThat(exit.timeMillis()).isEqualTo(timeOf(7));
    assertThat(exit.lonE7()).isEqualTo(100_030_000);
  }

  @Test
  void drivingThroughWithOnePositionInsideIsOneEpisode() {
    trip.drive(IN.east(-8 * 140), 140, 14).expect("enter A 9", "exit A 10");
  }

  @Test
  void parkingJustBeyondTheMarginIsAnExit() {
    trip.stay(IN, 6).drive(EDGE.east(-50), 25, 3).stay(EDGE.east(25), 12);
    trip.expect("enter A 1 first_seen", "exit A 10");
  }

  @Test
  void standingNextToADockSmallerThanTheErrorEntersTheNearestOnly() {
    Trip docking = new Trip();
    for (double meters : new double[] {-6.5, 6}) {
      docking.edit(zone("dock" + meters, Shape.circle(IN.east(meters).lon(), IN.lat(), 4)));
    }
    docking.edit(zone("yard", Shape.circle(IN.east(102).lon(), IN.lat(), 100)));
    Random random = new Random(1);
    for (int i = 0; i < 200; i++) {
      Place noisy = new Place(IN.lon(), IN.lat() + random.nextDouble(-1e-5, 1e-5));
      docking.stay(noisy.east(random.nextDouble(-0.5, 0.5)), 1);
    }
    docking.stay(IN.east(1_500), 6);
    assertThat(docking.alerts()).extracting(Alert::zone).containsExactly("dock6.0", "dock6.0");
  }

  @Test
  void ofTwoDocksEquallyNearTheFirstByIdIsEntered() {
    Trip docking = new Trip();
    Shape dock = Shape.circle(IN.east(6).lon(), IN.lat(), 4);
    docking.edit(zone("b", dock), zone("a", dock), zone("c", dock));
    Random random = new Random(1);
    for (int i = 0; i < 200; i++) {
      Place noisy = new Place(IN.lon(), IN.lat() + random.nextDouble(-1e-5, 1e-5));
      docking.stay(noisy.east(random.nextDouble(-0.5, 0.5)), 1);
    }
    assertThat(docking.alerts()).extracting(Alert::zone).containsExactly("a");
  }

  @Test
  void parkingInTheMarginIsAnExitDatedToTheLeaving() {
    trip.stay(IN, 6).drive(EDGE.east(-50), 20, 3).stay(EDGE.east(10), 100);
    Alert exit = trip.expect("enter A 1 first_seen", "exit A 10").alerts().getLast();
    assertThat(exit.lastInsideAtMillis()).isEqualTo(timeOf(9));
    assertThat(exit.decidedSeq()).isLessThanOrEqualTo(24);
  }

  @Test
  void aMarginOfTheZonesOwnHoldsADeviceThatParksInIt() {
    Trip own = Trip.nearA(LINGER_300.withExitMarginMeters(15));
    own.stay(IN, 6).drive(EDGE.east(-50), 20, 3).stay(EDGE.east(10), 100);
    own.expect("enter A 1 first_seen", "linger A 61");
  }

  @Test
  void aSleeperThatParksInTheMarginLeavesAndDoesNotLinger() {
    Trip sleeper = Trip.nearA(SILENT).stay(IN, 6).drive(EDGE.east(-50), 20, 3);
    sleeper.stay(EDGE.east(10), 6).seconds(1_000);
    sleeper.expect("enter A 1 first_seen", "exit A 10 presumed");
  }

  @Test
  void aHandWrittenTripThroughTheMarginExitsBeyondIt() {
    trip.send(at(IN, 1, 0)).send(at(EDGE.east(13), 2, 100_000));
    trip.send(at(EDGE.east(40), 3, 200_000)).expect("enter A 1 first_seen", "exit A 3");
  }

  @Test
  void anEnterJustInsideWaitsForTheNextPosition() {
    trip.drive(EDGE.east(348), -50, 8).expect();
    assertThat(trip.waits()).containsExactly("near_edge");
    trip.stay(EDGE.east(-52), 1).expect("enter A 8");
  }

  @Test
  void aPassThroughCountsThoughItsOnePositionInsideIsNearTheEdge() {
    trip.drive(EDGE.east(-2 - 8 * 160), 160, 10).expect("enter A 9", "exit A 10");
  }

  @Test
  void anImpossibleJumpIsBelievedOnceItCouldHaveBeenMade() {
    Place away = IN.east(30_000);
    trip.stay(IN, 6).stay(away, 15).stay(IN, 6).stay(away, 19).expect("enter A 1 first_seen");
    trip.stay(away, 6).expect("enter A 1 first_seen", "exit A 28");
  }

  private static Trip amongBays() {
    Trip trip = new Trip();
    for (int bay = -2; bay <= 2; bay++) {
      trip.edit(bay(bay));
    }
    return trip.drive(IN.east(-400), 50, 8);
  }

  private static Zone bay(int bay) {
    double west = IN.east(4 * bay - 2).lon();
    double east = IN.east(4 * bay + 2).lon();
    return zone("bay" + bay, Shape.box(west, IN.lat() - 1e-4, east, IN.lat() + 1e-4));
  }

  private static Trip wander(Trip trip, int positions) {
    Random random = new Random(positions);
    for (int i = 0; i < positions; i++) {
      Place noisy = new Place(IN.lon(), IN.lat() + random.nextGaussian() * 2e-5);
      trip.stay(noisy.east(3 * random.nextGaussian()), 1);
    }
    return trip;
  }

  @Test
  void aStopAmongBaysIsEnteredWithinFiveMinutesAndDatedToItsStart() {
    wander(amongBays(), 60).expect("enter bay0 9");
  }

  @Test
  void aShorterStopAmongBaysIsEnteredAsTheTruckLeavesOrSleeps() {
    wander(amongBays(), 30).stay(IN.east(1_500), 6).expect("enter bay0 9", "exit bay0 39");
    wander(amongBays(), 30).seconds(65).expect("enter bay0 9 presumed");
  }

  @Test
  void editingEveryBayDoesNotBillAStopTwice() {
    Trip trip = wander(amongBays(), 60).stay(IN.east(4), 200);
    for (int bay = -2; bay <= 2; bay++) {
      trip.edit(bay(bay).withRules(ZoneRules.DEFAULT.withLingerMillis(9_000_000)));
    }
    trip.stay(IN.east(4), 6).expect("enter bay0 9");
  }

  @Test
  void aFixThatIsLostOnAGlitchClosesNothing() {
    wander(trip, 20);
    trip.live(trip.record(OUT, 40).stream().map(frozen -> frozen.withSpeed(0)).toList());
    wander(trip, 10).expect("enter A 1 first_seen", "linger A 61");
  }

  @Test
  void aPositionWithNoFixIsUnusableForAStrictOperatorToo() {
    trip.strict().stay(IN, 1);
    trip.send(at(OUT, 2, timeOf(2)).withAccuracy(Position.NO_FIX_DM / 10.0));
    trip.expect("enter A 1 first_seen");
    assertThat(trip.count(Counter.UNUSABLE)).isOne();
  }

  @Test
  void aZoneMayHaveItsOwnMargin() {
    Trip wide = Trip.nearA(ZoneRules.DEFAULT.withExitMarginMeters(100));
    wide.stay(IN, 6).stay(OUT, 12).stay(FAR, 6).expect("enter A 1 first_seen", "exit A 19");
  }

  @Test
  void aSuspectIsBelievedAfterThreeQuietIntervals() {
    trip.stay(IN, 6).stay(OUT, 2).seconds(14).expect("enter A 1 first_seen");
    assertThat(trip.waits()).containsExactly("possible_glitch");
    trip.seconds(1).expect("enter A 1 first_seen", "exit A 7 presumed");
  }

  @Test
  void oneLoneJumpFromAStandstillGetsAnOutagesWait() {
    trip.stay(IN, 6).stay(OUT, 1).seconds(64).expect("enter A 1 first_seen");
    trip.seconds(1).expect("enter A 1 first_seen", "exit A 7 presumed");
  }

  @Test
  void aSilenceThatRaisesNoAlertLeavesNoTrace() {
    trip.stay(OUT, 6).stay(FAR, 1).seconds(15);
    assertThat(trip.waits()).isEmpty();
    assertThat(trip.engine.queries().waiting(null)).isZero();
    assertThat(trip.status().place().seq()).isEqualTo(7);
    trip.send(trip.record(OUT, 1));
    assertThat(trip.count(Counter.GLITCHES)).isEqualTo(1);
  }

  @Test
  void aQuietSuspectIsWhereASleeperLingers() {
    Trip sleeper = Trip.nearA(SILENT).stay(IN, 6).stay(IN.east(60), 1).seconds(300);
    sleeper.expect("enter A 1 first_seen", "linger A 7 presumed");
  }

  @Test
  void strictModeTakesEachPositionAsItIs() {
    trip.strict().stay(IN, 6).stay(EDGE.east(1), 1).stay(EDGE, 1);
    trip.expect("enter A 1 first_seen", "exit A 7", "enter A 8");
  }

  @Test
  void onePositionGivesExitsThenEntersThenLingersEachByZone() {
    Zone yard = zone("0-yard", Shape.box(9.99, 49.99, 10.01, 50.01));
    Shape next = Shape.box(10.002, 50.000, 10.004, 50.002);
    trip.edit(zone("C", next), zone("B", next), zone("A2", A), Zone.of("other", "A3", A));
    trip.edit(yard.withRules(ZoneRules.DEFAULT.withLingerMillis(30_000)));
    trip.stay(IN, 6).stay(OUT, 6);
    trip.expect(
        "enter 0-yard 1 first_seen",
        "enter A 1 first_seen",
        "enter A2 1 first_seen",
        "exit A 7",
        "exit A2 7",
        "enter B 7",
        "enter C 7",
        "linger 0-yard 7");
  }

  private static Trip nearStrip() {
    Trip trip = new Trip();
    trip.edit(zone("strip", STRIP).withRules(ZoneRules.DEFAULT.withCrossings(true)));
    trip.edit(zone("plain", STRIP));
    return trip;
  }

  @Test
  void passingCleanOverAZoneWithCrossingsIsAVisit() {
    Trip over = nearStrip().stay(WEST_OF_STRIP, 1).stay(EAST_OF_STRIP, 1);
    over.expect("enter strip 2 crossed", "exit strip 2 crossed");
  }

  @Test
  void nothingIsInferredBetweenPositionsFarApartInTimeOrInStrictMode() {
    nearStrip().stay(WEST_OF_STRIP, 1).sleep(ofMinutes(30)).stay(EAST_OF_STRIP, 1).expect();
    nearStrip().strict().stay(WEST_OF_STRIP, 1).stay(EAST_OF_STRIP, 1).expect();
  }

  @Test
  void aGlitchCrossesNothing() {
    nearStrip().stay(WEST_OF_STRIP, 6).stay(EAST_OF_STRIP, 1).stay(WEST_OF_STRIP, 6).expect();
  }

  @Test
  void aLingerNeedsAPositionThatProvesIt() {
    trip.stay(IN, 60).seconds(3_000).expect("enter A 1 first_seen");
    trip.send(trip.record(IN, 20)).expect("enter A 1 first_seen", "linger A 61");
    assertThat(trip.alerts().getLast().dwellMillis()).isEqualTo(300_000);
  }

  @Test
  void thePositionThatLeavesProvesNoLinger() {
    trip.stay(IN, 6).sleep(ofHours(2)).stay(OUT, 6).expect("enter A 1 first_seen", "exit A 7");
  }

  @Test
  void aSleepingTrackerLingersByOurClockOnce() {
    Trip sleeper = Trip.nearA(SILENT).stay(IN, 6).seconds(274).expect("enter A 1 first_seen");
    sleeper.seconds(1).sleep(ofHours(3)).stay(IN, 6).stay(OUT, 6);
    sleeper.expect("enter A 1 first_seen", "linger A 6 presumed", "exit A 13");
    assertThat(sleeper.alerts().get(1).dwellMillis()).isEqualTo(300_000);
    assertThat(sleeper.alerts().get(1).id()).isEqualTo(trip.stay(IN, 61).alerts().get(1).id());
  }

  @Test
  void aTrackerThatIsAwakeStillLingersByEvidence() {
    Trip.nearA(SILENT).stay(IN, 70).expect("enter A 1 first_seen", "linger A 61");
  }

  @Test
  void noLingerIsPresumedWhileAGapIsOpen() {
    Trip sleeper = Trip.nearA(SILENT).stay(IN, 6);
    List<Position> backlog = sleeper.record(OUT, 12);
    sleeper.trickle(backlog.reversed(), 50).seconds(1_000);
    sleeper.expect("enter A 1 first_seen", "exit A 7");
  }
}
