package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Zones that change under a device.
class EditTest {
  private static final Zone MOVED = zone("A", ELSEWHERE);
  private static final Zone DELETED = Zone.deletion(OPERATOR, "A");
  private static final String ENTERED = "enter A 1 first_seen";

  private final Trip trip = Trip.nearA(LINGER_300);

  @Test
  void theNextPositionReclassifiesAtTheLastOneAndTheEditsTime() {
    trip.stay(IN, 6).seconds(2).edit(MOVED);
    trip.stay(IN, 1).expect(ENTERED, "exit A 6 r2 zone_edit");
    Alert exit = trip.alerts().getLast();
    assertThat(exit.timeMillis()).isEqualTo(timeOf(6) + 2_000);
    assertThat(exit.decidedSeq()).isEqualTo(7);
  }

  @Test
  void theSweepGivesTheSameAlertAfterTenSeconds() {
    trip.stay(IN, 6).seconds(2).edit(MOVED);
    trip.seconds(9).expect(ENTERED).seconds(1).stay(IN, 6);
    trip.expect(ENTERED, "exit A 6 r2 zone_edit presumed");

    Trip reporting = Trip.nearA(LINGER_300).stay(IN, 6).seconds(2);
    reporting.edit(MOVED);
    Alert byPosition = reporting.stay(IN, 1).alerts().getLast();
    assertThat(trip.alerts().getLast().id()).isEqualTo(byPosition.id());
    assertThat(trip.alerts().getLast().timeMillis()).isEqualTo(byPosition.timeMillis());
  }

  @Test
  void aPositionThatIsHeldReclassifiesIfItsFateMakesNoDifference() {
    trip.stay(IN, 6).edit(MOVED, zone("B", A));
    trip.stay(OUT, 1).expect(ENTERED, "exit A 6 r2 zone_edit");
    trip.stay(IN, 1).expect(ENTERED, "exit A 6 r2 zone_edit", "enter B 6 zone_edit");
  }

  @Test
  void soDoesOneThatIsHeldBehindOthersFromBeforeTheEdit() {
    trip.stay(IN, 6).stay(IN.east(50), 2).seconds(1).edit(MOVED, zone("B", A));
    trip.stay(IN.east(50), 1);
    assertThat(trip.waits()).contains("possible_glitch");
    trip.expect(ENTERED, "exit A 8 r2 zone_edit", "enter B 8 zone_edit");
    trip.stay(IN.east(50), 6).expect(ENTERED, "exit A 8 r2 zone_edit", "enter B 8 zone_edit");
  }

  @Test
  void butNotIfThoseMayHaveLeftTheZoneAlready() {
    trip.stay(IN, 6).stay(OUT, 1).seconds(1).edit(MOVED);
    trip.stay(OUT, 6).expect(ENTERED, "exit A 7");
  }

  @Test
  void aParkedDeviceWhoseLastPositionIsHeldAtAnEditIsSweptOnceThatIsRuledOn() {
    trip.stay(IN, 6).stay(IN.east(15), 1).edit(MOVED);
    assertThat(trip.waits()).contains("possible_glitch");
    trip.seconds(40).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void soIsOneWhoseLastPositionsWaitBehindAGap() {
    trip.stay(IN, 6).record(IN, 8);
    trip.stay(IN, 2).seconds(1).edit(MOVED);
    trip.seconds(40).expect(ENTERED).seconds(20).expect(ENTERED, "exit A 16 r2 zone_edit presumed");
  }

  /// It has gone quiet after three of its intervals.
  @Test
  void oneJumpFromAStandstillIsNotKnownToBeMotion() {
    trip.stay(IN, 6).stay(IN.east(50), 1).edit(MOVED);
    trip.seconds(14).expect(ENTERED).seconds(1).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
    trip.stay(IN, 6).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void aJumpThatWouldRaiseAnAlertStillGetsItsMinute() {
    trip.edit(zone("B", Shape.box(10.0015, 50.000, 10.002, 50.002)));
    trip.stay(IN, 6).stay(IN.east(55), 1).edit(MOVED);
    trip.seconds(64).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
    trip.seconds(1).expect(ENTERED, "exit A 7 r2 zone_edit presumed", "enter B 7 presumed");
  }

  @Test
  void anEditWaitsIfItsOutcomeHangsOnTheJump() {
    trip.stay(IN, 6).stay(IN.east(60), 1);
    trip.edit(zone("A", Shape.box(10.000, 50.000, 10.0012, 50.002)));
    trip.seconds(100).stay(IN, 6).expect(ENTERED);
  }

  @Test
  void orIfTheDeviceSaysThatItMoves() {
    trip.stay(IN, 6).live(List.of(trip.record(IN.east(50), 1).getFirst().withSpeed(10)));
    trip.edit(MOVED);
    trip.seconds(3_000).expect(ENTERED);
  }

  @Test
  void orWhileItsNextPositionsMayBeBehindAStorm() {
    trip.stay(IN, 6).seconds(5).send(trip.record(IN.east(50), 1), true).edit(MOVED);
    trip.storm(50).expect(ENTERED).seconds(15).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 50})
  void aHeldLastPositionThatWasSlowOnItsWayPutsOffNoEdit(int jumpMeters) {
    var last = trip.stay(IN, 6).record(IN.east(jumpMeters), 1);
    trip.seconds(10).edit(MOVED);
    trip.seconds(8).send(last).seconds(15).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  @KnownBug("last-position-that-jumped-hides-an-edit")
  void aJumpOfTwoPositionsIsNotKnownToBeMotion() {
    trip.stay(IN, 6).stay(IN.east(50), 1).stay(IN.east(33), 1).edit(MOVED);
    trip.seconds(100).expect(ENTERED, "exit A 8 r2 zone_edit presumed");
  }

  /// The shard's own stall is no part of its clock, but is part of the edit's time on the way.
  @ParameterizedTest
  @CsvSource({"0, 300, 0", "300, 300, 0", "300, 1500, 0", "300, 9000, 0", "300, 1500, 15"})
  void anEditThatReachesAStalledShardSweepsWhatWasHeardJustBeforeIt(
      int daysOld, int stallMillis, int lastJumpMeters) {
    trip.timeMillis -= Duration.ofDays(daysOld).toMillis();
    trip.stay(IN, 6).stay(IN.east(lastJumpMeters), 1).pass(Duration.ofMillis(100));
    trip.zones.edit(trip.wallMillis, List.of(DELETED));
    trip.wallMillis += stallMillis;
    trip.send(List.of());
    trip.seconds(7).expect(ENTERED).seconds(33).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void aLaterEditHasItsOwnTenSecondsAllTheSame() {
    trip.stay(IN, 6).record(IN, 8);
    trip.stay(IN, 2).seconds(1).edit(zone("other", Trip.ELSEWHERE));
    trip.seconds(50).edit(MOVED);
    trip.seconds(9).expect(ENTERED).seconds(1).expect(ENTERED, "exit A 16 r2 zone_edit presumed");
  }

  @Test
  @KnownBug("k18-edit-waits-for-storm")
  void aParkedDeviceThatQueuedBehindAStormIsSweptAfterTenSeconds() {
    var last = trip.stay(IN, 6).record(IN, 1);
    trip.seconds(5).send(last, true).seconds(1).edit(MOVED);
    for (int second = 0; second < 20; second++) {
      trip.pass(Duration.ofSeconds(1), Set.of(), Set.of(Tick.EVERYONE));
    }
    trip.expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void anOldStragglerDoesNotMakeAParkedDeviceWaitForAStorm() {
    var straggler = trip.stay(IN, 6).record(IN, 1);
    trip.stay(IN, 1).seconds(27).send(straggler).seconds(1).edit(MOVED);
    trip.storm(11).expect(ENTERED, "exit A 8 r2 zone_edit presumed");
  }

  @Test
  void norDoesALastPositionThatWasSlowOnItsWay() {
    var last = trip.stay(IN, 6).record(IN, 1);
    trip.seconds(37).send(last).seconds(1).edit(MOVED);
    trip.storm(11).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void aDeviceThatDroveOffBehindAStormIsNotSwept() {
    var last = trip.stay(IN, 6).record(IN, 1);
    var heldUp = trip.record(OUT, 8);
    trip.seconds(20).send(last, true).seconds(1).edit(MOVED);
    trip.storm(30).send(heldUp, true).expect(ENTERED, "exit A 8");
  }

  @Test
  void otherDevicesRefusedBacklogDoesNotPutThatOff() {
    trip.stay(IN, 6).stay(IN.east(15), 1).edit(MOVED);
    for (int second = 0; second < 16; second++) {
      trip.pass(Duration.ofSeconds(1), Set.of(), Set.of(Tick.EVERYONE));
    }
    trip.expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void aSweepThatMeetsRefusedBacklogIsPutOffAndNotForgotten() {
    var backlog = trip.stay(IN, 6).record(IN, 1);
    trip.seconds(45).send(backlog).seconds(1).edit(MOVED);
    trip.pass(Duration.ofSeconds(60), Set.of(), Set.of(Tick.EVERYONE)).expect(ENTERED);
    trip.seconds(15).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void aSweepThatFollowsALongOverloadIsNotForgotten() {
    Set<String> everyone = Set.of(Tick.EVERYONE);
    trip.stay(IN, 6).seconds(2).edit(MOVED);
    trip.seconds(1).pass(Duration.ofSeconds(40), everyone, everyone);
    trip.pass(Duration.ofSeconds(30), Set.of(), everyone);
    trip.seconds(15).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void aStandstillMakesNoLivePositionLookLikeBacklog() {
    Set<String> everyone = Set.of(Tick.EVERYONE);
    trip.stay(IN, 6).seconds(2).edit(MOVED);
    trip.seconds(1).pass(Duration.ofSeconds(40), everyone, everyone);
    trip.pass(Duration.ofSeconds(9), Set.of(), everyone);
    trip.expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void aShortStandstillPutsTheSweepOffByNoMore() {
    trip.stay(IN, 6).seconds(2).edit(MOVED);
    trip.pass(Duration.ofSeconds(1), Set.of(Trip.OPERATOR), Set.of());
    trip.seconds(9).expect(ENTERED).seconds(1).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void theSweepWaitsForSendersThatAreBehind() {
    trip.stay(IN, 6).delays = Map.of(Tick.EVERYONE, new Delay(0, 20_000, 0));
    trip.edit(MOVED);
    trip.seconds(29).expect(ENTERED).seconds(1).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void anEditThatIsUndoneBeforeTheSweepDoesNothing() {
    trip.stay(IN, 6).edit(MOVED);
    trip.seconds(1).edit(zone("A", A));
    trip.seconds(4_000).expect(ENTERED);
  }

  @Test
  void anEditElsewhereDoesNotShortenTheTenSeconds() {
    trip.stay(IN, 6).edit(zone("B", ELSEWHERE));
    trip.seconds(9).edit(MOVED);
    trip.seconds(9).expect(ENTERED).seconds(1).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void aZoneDrawnRoundAParkedDeviceIsEnteredByTheEdit() {
    Trip parked = new Trip().stay(IN, 6);
    parked.edit(zone("A", A));
    parked.stay(IN, 6).stay(OUT, 6).expect("enter A 6 zone_edit", "exit A 13");
  }

  @Test
  void anEditThatKeepsTheDeviceInsideOrInTheMarginKeepsTheEpisodeAndItsClock() {
    trip.stay(IN, 30).edit(zone("A", Shape.box(9.9, 50, 10.002, 50.002)).withRules(LINGER_300));
    trip.stay(IN, 10).edit(zone("A", Shape.box(9.9, 50, 10.0009, 50.002)).withRules(LINGER_300));
    trip.stay(IN, 30).stay(OUT, 6).expect(ENTERED, "linger A 61 r3", "exit A 71 r3");
    assertThat(trip.alerts().stream().map(Alert::episode).distinct()).hasSize(1);
  }

  @Test
  void anEditReachesADeviceInTheMargin() {
    trip.stay(IN, 1).stay(EDGE.east(8), 6).edit(DELETED);
    trip.stay(EDGE.east(8), 1).expect(ENTERED, "exit A 7 r2 zone_edit");
  }

  @Test
  void aMoveThatTheEditDoesNotExplainIsMovement() {
    trip.stay(IN, 2).edit(zone("A", Shape.box(9.9, 50, 10.002, 50.002)));
    trip.stay(FAR, 1).expect(ENTERED, "exit A 3 r2");
  }

  @Test
  void aDeviceThatMovesWithTheZoneStaysInIt() {
    trip.stay(IN, 2).edit(zone("A", Shape.circle(FAR.lon(), FAR.lat(), 100)));
    trip.stay(FAR, 1).expect(ENTERED);
  }

  @Test
  void aDeleteClosesTheEpisodeAndANewZoneOfThatNameOpensAnother() {
    trip.stay(IN, 6).edit(DELETED);
    trip.sleep(ofMinutes(10)).edit(zone("A", A).withRules(LINGER_300));
    trip.stay(IN, 6).expect(ENTERED, "exit A 6 r2 zone_edit presumed", "enter A 6 r3 zone_edit");
    assertThat(trip.alerts().stream().map(Alert::episode).distinct()).hasSize(2);
  }

  @Test
  void soDoesOneThatIsUndoneBeforeTheNextPosition() {
    trip.stay(IN, 6).edit(DELETED);
    trip.edit(zone("A", A));
    trip.stay(IN, 1).expect(ENTERED, "exit A 6 r2 zone_edit", "enter A 6 r3 zone_edit");
  }

  @Test
  void theAlertNamesTheRevisionThatMadeTheDifference() {
    trip.stay(IN, 6).edit(MOVED);
    trip.edit(MOVED.withRules(LINGER_300));
    trip.stay(IN, 1).expect(ENTERED, "exit A 6 r2 zone_edit");
  }

  @Test
  void aShorterLingerAppliesToAnOpenEpisode() {
    trip.stay(IN, 10).edit(zone("A", A).withRules(LINGER_300.withLingerMillis(20_000)));
    trip.stay(IN, 1).expect(ENTERED, "linger A 11 r2");
  }

  @Test
  void aBacklogMeetsTheShapesOfItsOwnTime() {
    trip.stay(OUT, 6);
    List<Position> backlog = join(trip.record(IN, 6), trip.record(OUT, 6));
    trip.seconds(65).edit(MOVED);
    backlog.addAll(join(trip.record(OUT, 1), trip.record(IN, 6), trip.record(OUT, 6)));
    trip.pass(ofMinutes(90)).send(backlog.reversed()).expect("enter A 7", "exit A 13");
  }

  @Test
  void anEditInTheMiddleOfAnOutageFallsBetweenItsPositions() {
    trip.drive(IN.east(-500), 100, 6);
    List<Position> backlog = trip.record(IN, 20);
    trip.seconds(52).edit(MOVED);
    trip.seconds(100)
        .expect("enter A 6")
        .send(backlog)
        .expect("enter A 6", "exit A 16 r2 zone_edit");
  }

  @Test
  void aPositionThatArrivedBeforeAnEditIsNotGovernedByIt() {
    trip.strict().timeMillis = 1_000_000;
    trip.send(trip.record(OUT, 6)).record(OUT, 1);
    trip.send(trip.record(IN, 1)).edit(MOVED);
    trip.seconds(3).expect("enter A 8");
  }

  @Test
  void aRecordedFileMeetsANewZoneAtOnce() {
    Trip file = new Trip().send(at(IN, 1, 1_000_000));
    file.edit(zone("A", A));
    file.send(at(IN, 2, 1_005_000)).expect("enter A 1 zone_edit");
    assertThat(file.alerts().getFirst().timeMillis()).isEqualTo(1_005_000);
  }

  @Test
  void aDatedRevisionGovernsFromItsTime() {
    trip.edit(MOVED.withEffectiveAt(timeOf(10) + 1_000), zone("A", A).withEffectiveAt(timeOf(20)));
    trip.stay(IN, 25).expect(ENTERED, "exit A 10 r2 zone_edit", "enter A 19 r3 zone_edit");
    assertThat(trip.alerts().get(1).timeMillis()).isEqualTo(timeOf(10) + 1_000);
  }

  @Test
  void aRevisionDatedInThePastRewritesNothing() {
    trip.stay(IN, 6).edit(MOVED.withEffectiveAt(timeOf(2)));
    trip.stay(IN, 1).expect(ENTERED, "exit A 6 r2 zone_edit");
    assertThat(trip.alerts().getLast().timeMillis()).isEqualTo(timeOf(6));
  }

  @Test
  void aWildTimeBringsNoFutureRevisionIntoForce() {
    trip.edit(MOVED.withEffectiveAt(timeOf(1_000)));
    trip.stay(IN, 6).send(at(IN, trip.seq++, 2 * timeOf(1))).stay(IN, 6).expect(ENTERED);
  }

  @Test
  void aDatedRevisionSweepsWhenItsTimeComes() {
    trip.edit(DELETED.withEffectiveAt(timeOf(6) + 60_000));
    trip.stay(IN, 6).seconds(69).expect(ENTERED);
    trip.seconds(1).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void aPairThatWasSweptNeverGoesBackToAnOlderRevision() {
    List<Position> backlog = trip.stay(IN, 6).record(IN, 10);
    trip.seconds(60).edit(MOVED);
    trip.seconds(10).send(backlog).stay(IN, 10).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void aMovingDeviceIsAwaitedForAnHour() {
    long edit = trip.drive(IN.east(-500), 100, 6).edit(MOVED);
    trip.seconds(3_599).expect("enter A 6");
    assertThat(Trip.status(trip.engine, OPERATOR, edit)).isEqualTo(new EditStatus(0, 1));
    assertThat(trip.waits()).containsExactly("zone_edit");
    trip.seconds(1).expect("enter A 6", "exit A 6 r2 zone_edit presumed");
    assertThat(Trip.status(trip.engine, OPERATOR, edit)).isEqualTo(new EditStatus(1, 0));
    assertThat(trip.engine.millisUntilDue()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void soIsOneThatMovesInStrictModeOrSaysThatItDoes() {
    trip.strict().drive(IN.east(-500), 100, 6).edit(MOVED);
    trip.seconds(3_000).expect("enter A 6");

    Trip fast = Trip.nearA().send(at(IN, 1, timeOf(1)).withSpeed(20));
    fast.edit(MOVED);
    fast.seconds(3_000).expect(ENTERED);
  }

  @Test
  void soIsOneThatTakesSmallStepsQuickly() {
    for (Trip brisk : List.of(Trip.nearA(), Trip.nearA().strict())) {
      brisk.stepMillis = 1_000;
      brisk.drive(IN.east(-30), 5, 12).edit(MOVED);
      brisk.seconds(3_000).expect(ENTERED);
    }
  }

  @Test
  void soIsOneThatHadBeenSilentForOverTwoMinutesUnlessTheOperatorAsks() {
    long edit = trip.stay(IN, 6).seconds(121).edit(MOVED);
    trip.seconds(600).expect(ENTERED).engine.reclassify(OPERATOR, edit);
    trip.seconds(0).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  @KnownBug("reclassify-returns-to-every-device")
  void askingReclassifiesADeviceOnceThoughAnotherIsHeldUp() {
    trip.send(Position.of(OPERATOR, "van", 1, trip.wallMillis, FAR.lat(), FAR.lon()));
    long edit = trip.stay(IN, 6).seconds(125).edit(MOVED);
    trip.send(Position.of(OPERATOR, "van", 31, trip.wallMillis, FAR.lat(), FAR.lon()));
    trip.engine.reclassify(OPERATOR, edit);
    trip.seconds(0).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
    trip.engine.takeOutcome();
    assertThat(trip.seconds(2).engine.outcome().reclassifications()).isEmpty();
  }

  @Test
  void oneThatHasBeenSilentForAnHourIsNotAwaited() {
    trip.stay(IN, 6).sleep(ofMinutes(61)).edit(MOVED);
    trip.seconds(10).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void underAStreamOfEditsItIsReachedALittleLater() {
    trip.stay(IN, 6).sleep(ofMinutes(61)).edit(zone("B", ELSEWHERE));
    trip.seconds(11).edit(MOVED);
    trip.seconds(10).expect(ENTERED).seconds(20).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
    assertThat(trip.engine.millisUntilDue()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aPositionThatWasOnItsWayDuringTheEditDoesNotPutOffTheSweep() {
    List<Position> inFlight = trip.stay(IN, 6).record(IN, 1);
    trip.seconds(6).edit(MOVED);
    trip.seconds(1).send(inFlight).seconds(10).expect(ENTERED, "exit A 7 r2 zone_edit presumed");
  }

  @Test
  void theSweepWaitsWhileTheDelayIsOurs() {
    trip.stay(IN, 6).edit(MOVED);
    trip.pass(ofMinutes(5), Set.of(OPERATOR), Set.of());
    trip.expect(ENTERED).seconds(10).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void noLingerIsPresumedInAZoneThatWasDeleted() {
    Trip sleeper = Trip.nearA(LINGER_300.withLingerWhenSilent(true)).stay(IN, 6);
    sleeper.seconds(200).edit(DELETED);
    sleeper.seconds(4_000).expect(ENTERED, "exit A 6 r2 zone_edit presumed");
  }

  @Test
  void anEditMayGiveASleepingTrackerItsLinger() {
    trip.stay(IN, 6).edit(zone("A", A).withRules(LINGER_300.withLingerWhenSilent(true)));
    trip.seconds(300).expect(ENTERED, "linger A 6 r2 presumed");
  }
}
