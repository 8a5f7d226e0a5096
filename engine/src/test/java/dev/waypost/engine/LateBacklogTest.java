package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Backlogs that come after their outage was given up.
class LateBacklogTest {
  private final Trip trip = Trip.nearA(LINGER_300);

  private List<Position> missAVisit() {
    trip.stay(OUT, 6);
    List<Position> backlog = join(trip.record(OUT, 4), trip.record(IN, 70), trip.record(OUT, 6));
    trip.stay(OUT, 20).expect();
    return backlog;
  }

  @Test
  void aWholeVisitIsLoggedLateWithTheIdsItWouldHaveHad() {
    List<Position> backlog = missAVisit();
    trip.send(backlog.reversed()).send(backlog).seconds(100);
    trip.expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
    List<Alert> onTime = Trip.nearA(LINGER_300).stay(OUT, 10).stay(IN, 70).stay(OUT, 9).alerts();
    assertThat(trip.alerts().stream().map(Alert::id))
        .containsExactlyElementsOf(onTime.stream().map(Alert::id).toList());
    assertThat(trip.status().episodes()).isEmpty();
    assertThat(trip.count(Counter.LATE)).isEqualTo(80);
  }

  @Test
  void aWholeBacklogIsReadWhileTheClockStandsStill() {
    List<Position> backlog = missAVisit();
    trip.delays = Map.of(Trip.OPERATOR, Delay.LEAST);
    trip.send(backlog).expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }

  @Test
  void aBacklogWithAPositionLostIsReadOnceItStopsComing() {
    List<Position> backlog = missAVisit();
    Position straggler = backlog.remove(30);
    trip.send(backlog).seconds(59).expect();
    assertThat(trip.waits()).containsExactly("late_backlog");
    trip.seconds(1).send(straggler).seconds(60);
    trip.expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }

  @Test
  void partOfAVisitIsNoVisitUntilTheRestComes() {
    List<Position> backlog = missAVisit();
    trip.send(backlog.subList(40, 80)).seconds(100).expect();
    trip.send(backlog.subList(0, 40))
        .expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }

  @Test
  void twoVisitsToOneZoneAreBothRecovered() {
    trip.stay(OUT, 6);
    List<Position> backlog = join(trip.record(IN, 8), trip.record(OUT, 8), trip.record(IN, 8));
    trip.stay(OUT, 20).trickle(backlog.reversed(), 4);
    trip.expect("enter A 7 late", "exit A 15 late", "enter A 23 late", "exit A 31 late");
  }

  @Test
  void aZoneWithALaterEpisodeGetsNoLateVisit() {
    List<Position> backlog = missAVisit();
    trip.stay(IN, 6).stay(OUT, 6).send(backlog).seconds(100).expect("enter A 107", "exit A 113");
  }

  @Test
  void aZoneThatTheDeviceIsInGetsNoLateVisit() {
    List<Position> backlog = missAVisit();
    trip.stay(IN, 6).send(backlog).seconds(100).expect("enter A 107");
  }

  @Test
  void anyOfManyOutagesMayBeFilled() {
    List<List<Position>> backlogs = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      backlogs.add(missAVisit());
    }
    trip.send(backlogs.get(1)).send(backlogs.get(0)).send(backlogs.get(3)).seconds(100);
    assertThat(trip.alerts())
        .extracting(Alert::seq)
        .containsExactly(117L, 177L, 187L, 329L, 389L, 399L);
  }

  @Test
  void anOutageIsRememberedForADay() {
    List<Position> backlog = missAVisit();
    trip.sleep(ofHours(24)).send(backlog).seconds(100).expect();
  }

  @Test
  void aLateVisitMeetsTheShapeOfItsTime() {
    List<Position> backlog = missAVisit();
    trip.edit(Trip.zone("A", Trip.ELSEWHERE));
    trip.stay(OUT, 3).send(backlog).expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }

  @Test
  void anEditOpensNoEpisodeAtAPositionFromBeforeALateVisit() {
    trip.stay(OUT, 6);
    List<Position> backlog = join(trip.record(IN, 8), trip.record(OUT, 8));
    trip.stay(new Trip.Place(0, 0), 20).send(backlog).expect("enter A 7 late", "exit A 15 late");
    trip.edit(Trip.zone("A", Shape.circle(OUT.lon(), OUT.lat(), 50)));
    trip.sleep(ofHours(2)).stay(OUT, 6);
    trip.expect("enter A 7 late", "exit A 15 late", "enter A 43 r2");
  }

  @Test
  void aLateVisitNeverOvertakesAPossibleGlitch() {
    trip.stay(OUT, 6).stay(IN, 1);
    List<Position> backlog = join(trip.record(OUT, 8), trip.record(IN, 8), trip.record(OUT, 8));
    trip.send(trip.record(new Trip.Place(0, 0), 1).getFirst().withFloor(32));
    trip.send(backlog).seconds(100).expect("enter A 7 presumed");
  }

  @Test
  void aGlitchEarlyInTheBacklogIsNotBelieved() {
    trip.stay(OUT, 20);
    List<Position> backlog = join(trip.record(OUT, 1), trip.record(IN, 1), trip.record(OUT, 30));
    trip.stay(OUT, 20).send(backlog).seconds(100).expect();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void norIsOneAtTheEndOfTheOutage(int positionsFirst) throws IOException {
    trip.stay(OUT, 20);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 20));
    trip.seconds(150).send(trip.record(IN.east(600), 1).getFirst().withFloor(51));
    trip.stay(IN, positionsFirst).restart().send(backlog).stay(IN, 20);
    trip.expect("enter A 52");
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aJumpAtTheEndOfTheOutageThatNothingFollowsEndsALateVisit() {
    trip.stay(OUT, 20);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 20));
    trip.seconds(150).send(trip.record(IN.east(600), 1).getFirst().withFloor(51));
    trip.send(backlog).seconds(60).expect("enter A 31 late", "exit A 51 late");
  }

  @Test
  void aCounterThatSkipsMayReportLessOftenWhenParked() {
    List<Position> before = trip.record(OUT, 20);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 5));
    trip.stepMillis = 60_000;
    backlog.addAll(trip.record(IN, 4));
    trip.stepMillis = 5_000;
    backlog.addAll(trip.record(OUT, 10));
    trip.live(byTen(before)).live(byTen(trip.record(OUT, 3))).send(byTen(backlog)).seconds(100);
    trip.expect("enter A 310 late", "exit A 400 late");
  }

  private static List<Position> byTen(List<Position> positions) {
    return positions.stream().map(p -> Trip.with(p, 10 * p.seq(), p.timeMillis())).toList();
  }

  @Test
  void aSlowHeartbeatWithNoSeqHidesNoBacklog() {
    trip.strict().stepMillis = 60_000;
    List<Position> before = trip.record(OUT, 8);
    trip.stepMillis = 5_000;
    List<Position> backlog = join(trip.record(OUT, 8), trip.record(IN, 8), trip.record(OUT, 8));
    List<Position> after = trip.record(OUT, 3);
    trip.live(join(before, after).stream().map(Trip::withoutSeq).toList());
    trip.send(backlog.stream().map(Trip::withoutSeq).toList()).seconds(400);
    assertThat(trip.alerts())
        .extracting(Alert::timeMillis)
        .containsExactly(backlog.get(8).timeMillis(), backlog.get(16).timeMillis());
  }

  @Test
  void aStayThatBeganAtTheEdgeJustBeforeTheOutageIsRecovered() {
    trip.drive(Trip.EDGE.east(8), -1, 10);
    List<Position> backlog = join(trip.record(Trip.EDGE.east(-2), 20), trip.record(Trip.FAR, 10));
    trip.send(trip.record(Trip.FAR, 10)).seconds(100).expect().send(backlog).seconds(100);
    List<Alert> inTime =
        Trip.nearA(LINGER_300)
            .drive(Trip.EDGE.east(8), -1, 10)
            .stay(Trip.EDGE.east(-2), 20)
            .stay(Trip.FAR, 10)
            .alerts();
    assertThat(trip.alerts().stream().map(Alert::id).toList())
        .hasSize(2)
        .isEqualTo(inTime.stream().map(Alert::id).toList());
  }

  @Test
  void anEnterThatIsStillUndecidedWhenTheBacklogComesIsLoggedOnce() {
    Trip.Place bay = OUT.east(300);
    for (int i = -1; i <= 1; i++) {
      Shape shape =
          Shape.box(
              bay.east(5 * i - 2.5).lon(),
              bay.lat() - 1e-4,
              bay.east(5 * i + 2.5).lon(),
              bay.lat() + 1e-4);
      trip.edit(Trip.zone("bay" + i, shape));
    }
    trip.stay(OUT, 20);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(bay, 20));
    trip.stay(bay, 15).send(backlog).expect().stay(bay, 70).expect("enter bay0 51");
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aVisitIsRecoveredHoweverManyZonesItsDeviceHasSinceBeenIn() {
    trip.edit(
        IntStream.range(0, 20_000)
            .mapToObj(i -> Trip.zone("z" + i, Trip.ELSEWHERE))
            .toArray(Zone[]::new));
    List<Position> backlog = missAVisit();
    trip.stay(new Trip.Place(11.001, 50.001), 60).send(backlog).seconds(100);
    assertThat(trip.count(Counter.LATE_VISITS)).isOne();
  }

  @Test
  void aCrossingThatWasLoggedAtTheEndOfAnOutageIsNotLoggedAgain() {
    Trip own = Trip.nearA(ZoneRules.DEFAULT.withCrossings(true));
    List<Position> all = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      all.addAll(own.record(IN.east(60 * (i - 13)), 1));
    }
    own.live(all.subList(0, 9)).live(all.subList(19, 24)).seconds(100).send(all.subList(9, 19));
    own.expect("enter A 20 crossed", "exit A 20 crossed");
    assertThat(own.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aVisitThatAnEditOpenedIsNotEndedByAnEarlierOne() {
    trip.stay(OUT, 10);
    List<Position> backlog = join(trip.record(IN, 6), trip.record(Trip.FAR, 30));
    trip.seconds(60).edit(Trip.zone("A", Shape.box(10.000, 50.000, 10.004, 50.002)));
    trip.seconds(20).stay(Trip.FAR, 20).send(backlog).seconds(100);
    trip.expect("enter A 10 r2 zone_edit presumed", "exit A 47 r2");
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aPassThatWasLoggedLateIsNotAlsoCrossed() {
    Trip own = Trip.nearA(ZoneRules.DEFAULT.withCrossings(true)).stay(IN.east(150), 10);
    List<Position> backlog = new ArrayList<>();
    for (int meters = 150; meters > -250; meters -= 50) {
      backlog.addAll(own.record(IN.east(meters), 1));
    }
    own.seconds(45).send(own.record(IN.east(-250), 1).getFirst().withFloor(19)).send(backlog);
    own.stay(IN.east(-250), 20).expect("enter A 13 late", "exit A 16 late");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void withNoSeqAnOutageAmongTheFirstPositionsIsRememberedToo(int before) {
    trip.live(trip.record(OUT, before).stream().map(Trip::withoutSeq).toList());
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.live(trip.record(OUT, 3).stream().map(Trip::withoutSeq).toList());
    trip.send(backlog.stream().map(Trip::withoutSeq).toList()).seconds(100);
    assertThat(trip.alerts())
        .allMatch(alert -> alert.has(Alert.LATE))
        .extracting(Alert::timeMillis)
        .containsExactly(Trip.timeOf(before + 11), Trip.timeOf(before + 21));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DDCBA", "BCDDA", "DDDDDCBA"})
  void aPageThatIsSentAgainDoesNotMakeABacklogSeemWhole(String pages) {
    trip.stay(OUT, 6);
    List<Position> backlog = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      backlog.addAll(join(trip.record(OUT, 20), trip.record(IN, 10), trip.record(OUT, 20)));
    }
    trip.stay(OUT, 20);
    pages
        .chars()
        .map(page -> 50 * (page - 'A'))
        .forEach(i -> trip.send(backlog.subList(i, i + 50)));
    assertThat(trip.alerts())
        .extracting(Alert::seq)
        .containsExactly(27L, 37L, 77L, 87L, 127L, 137L, 177L, 187L);
  }

  @Test
  void theWaitForItsRestStartsAgainIfWeHoldThatUp() {
    trip.stay(OUT, 6);
    List<Position> older = join(trip.record(OUT, 20), trip.record(IN, 10), trip.record(OUT, 20));
    List<Position> newer = join(trip.record(OUT, 20), trip.record(IN, 10), trip.record(OUT, 20));
    trip.stay(OUT, 20).send(newer);
    for (int tick = 0; tick < 100; tick++) {
      trip.pass(Duration.ofSeconds(10), Set.of(), Set.of(Trip.OPERATOR));
    }
    trip.seconds(50).send(older);
    trip.expect("enter A 27 late", "exit A 37 late", "enter A 77 late", "exit A 87 late");
  }

  @Test
  void withNoSeqItsSizeDoesNotShowThatItIsWhole() {
    trip.stepMillis = 20_000;
    trip.strict().live(trip.record(OUT, 10).stream().map(Trip::withoutSeq).toList());
    trip.stepMillis = 5_000;
    List<Position> backlog = new ArrayList<>();
    for (int visit = 0; visit < 4; visit++) {
      backlog.addAll(join(trip.record(OUT, 20), trip.record(IN, 10), trip.record(OUT, 20)));
    }
    trip.stepMillis = 20_000;
    trip.live(trip.record(OUT, 10).stream().map(Trip::withoutSeq).toList());
    trip.send(backlog.reversed().stream().map(Trip::withoutSeq).toList()).seconds(100);
    assertThat(trip.alerts()).hasSize(8).allMatch(alert -> alert.has(Alert.LATE));
  }

  @Test
  void aBacklogFromBeforeADeviceWasFirstHeardGivesItsVisits() {
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.stay(OUT, 5).send(backlog).seconds(100).expect("enter A 11 late", "exit A 21 late");
  }

  @Test
  void soItDoesHoweverManyOtherZonesTheDeviceHasLeftSince() {
    Trip.Place stacked = OUT.east(150);
    for (int i = 0; i < 40; i++) {
      trip.edit(Trip.zone("z" + i, Shape.circle(stacked.lon(), stacked.lat(), 70)));
    }
    List<Position> toA = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    List<Position> toStack = join(trip.record(stacked, 10), trip.record(OUT, 10));
    trip.stay(OUT, 5).stay(stacked, 5).stay(OUT, 5).send(join(toA, toStack)).seconds(100);

    assertThat(trip.alerts())
        .hasSize(82)
        .filteredOn(alert -> alert.has(Alert.LATE))
        .extracting(Alert::zone)
        .containsExactly("A", "A");
  }

  @Test
  void aVisitWithinASmallGapIsLoggedIfItComesWithinAMinute() {
    List<Position> missed = trip.strict().stay(OUT, 6).record(IN, 2);
    trip.stay(OUT, 10).expect().send(missed).expect("enter A 7 late", "exit A 9 late");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aSmallGapIsRememberedSoonAfterAnUnfilledOne(int between) {
    trip.strict().stay(OUT, 6).record(OUT, 1);
    List<Position> missed = trip.stay(OUT, between).record(IN, 2);
    trip.stay(OUT, 10).expect().send(missed);
    trip.expect("enter A " + (8 + between) + " late", "exit A " + (10 + between) + " late");
  }

  @Test
  void hundredsOfSmallGapsPushOutNoOutage() {
    List<Position> backlog = missAVisit();
    trip.send(trip.record(OUT, 800).stream().filter(each -> each.seq() % 5 % 2 == 0).toList());
    trip.seconds(10).send(backlog).seconds(100);
    trip.expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }

  @Test
  void aRetiredDevicesOutageIsStillRemembered() {
    List<Position> backlog = missAVisit();
    trip.engine.retire(Trip.OPERATOR, Trip.TRUCK);
    trip.seconds(1).send(backlog).seconds(100);
    trip.expect("enter A 11 late", "linger A 71 late", "exit A 81 late");
  }
}
