package dev.waypost.engine;

import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.START_MILLIS;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.with;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Clocks that are wrong for a while, from a tracker whose counter is sound.
class WrongClockTest {
  private static final long GPS_EPOCH_MILLIS = Instant.parse("1980-01-06T00:00:00Z").toEpochMilli();
  private static final long YEAR_2080_MILLIS = Instant.parse("2080-01-06T00:00:00Z").toEpochMilli();

  private final Trip trip = Trip.nearA(LINGER_300);

  private static List<Position> shifted(List<Position> positions, long millis) {
    return positions.stream().map(p -> with(p, p.seq(), p.timeMillis() + millis)).toList();
  }

  private static List<Position> dated(List<Position> positions, long firstMillis) {
    return shifted(positions, firstMillis - positions.getFirst().timeMillis());
  }

  @ParameterizedTest
  @CsvSource({
    "120, 50, 5",
    "120, 50, 15",
    "30, 50, 5",
    "250, 50, 15",
    "3600, 50, 5",
    "3600, 200, 5",
    "3600, 200, 15"
  })
  void aBacklogFromBeforeTheClockWasCorrectedIsNoRestart(int fastSeconds, int missing, int lateBy) {
    for (boolean newestFirst : new boolean[] {false, true}) {
      Trip own = Trip.nearA().strict();
      own.trickle(shifted(own.record(OUT, 20), 1_000L * fastSeconds), 5);
      List<Position> backlog = shifted(own.record(OUT, missing), 1_000L * fastSeconds);
      own.stay(IN, lateBy).send(newestFirst ? backlog.reversed() : backlog).stay(IN, 30);
      own.expect("enter A " + (21 + missing));
      assertThat(own.count(Counter.RESTARTS)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdStartKeepsTheDwell(boolean hasFix) {
    trip.stay(OUT, 6).stay(IN, 10).sleep(Duration.ofHours(4));
    trip.trickle(dated(trip.record(hasFix ? IN : new Trip.Place(0, 0), 3), GPS_EPOCH_MILLIS), 5);
    trip.stay(IN, 6).stay(OUT, 6).expect("enter A 7", "linger A 20", "exit A 26");
    Alert exit = trip.alerts().getLast();
    assertThat(exit.dwellMillis()).isEqualTo(4 * Limits.HOUR + 19 * 5_000);
    assertThat(exit.enteredAtMillis()).isEqualTo(timeOf(7));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void theFirstFixesAfterARebootAndAColdStartAreJudged(int blind) {
    trip.seq = 101;
    trip.strict().stay(OUT, 12);
    trip.seq = 1;
    trip.trickle(dated(trip.record(new Trip.Place(0, 0), blind), GPS_EPOCH_MILLIS), 5);
    trip.trickle(join(trip.record(IN, 2), trip.record(OUT, 8)), 5);

    assertThat(trip.alerts()).extracting(Alert::seq).containsExactly(blind + 1L, blind + 3L);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, false", "0, 1, true", "10, 3, false", "10, 3, true"})
  void aWildDateBringsNoFutureEditIntoForce(int before, int wild, boolean editedFirst) {
    Zone closing = Zone.deletion(OPERATOR, "A").withEffectiveAt(START_MILLIS + 30 * Limits.DAY);
    if (editedFirst) {
      trip.edit(closing);
    }
    trip.stay(OUT, before)
        .trickle(dated(trip.record(OUT, wild), YEAR_2080_MILLIS), 5)
        .stay(OUT, 10);
    if (!editedFirst) {
      trip.edit(closing);
    }
    trip.stay(IN, 6).stay(OUT, 6);
    trip.expect("enter A " + (before + wild + 11), "exit A " + (before + wild + 17));
  }

  @Test
  void norDoesAClockThatRanAheadByHours() {
    trip.stay(OUT, 10).trickle(shifted(trip.record(OUT, 5), 8 * Limits.HOUR), 5).stay(OUT, 10);
    trip.edit(Zone.deletion(OPERATOR, "A").withEffectiveAt(START_MILLIS + 4 * Limits.HOUR));
    trip.stay(IN, 6).stay(OUT, 6).expect("enter A 26", "exit A 32");
  }

  @Test
  void aRevisionThatAFastClockMetEarlyIsGivenUpWithIt() {
    trip.edit(Zone.deletion(OPERATOR, "A").withEffectiveAt(START_MILLIS + 4 * Limits.HOUR));
    trip.stay(OUT, 10).trickle(shifted(trip.record(OUT, 5), 8 * Limits.HOUR), 5).stay(OUT, 10);
    trip.stay(IN, 6).stay(OUT, 6).sleep(Duration.ofHours(4)).stay(IN, 6).stay(OUT, 6);
    trip.expect("enter A 26", "exit A 32");
  }

  @Test
  void unlessAPairHasHadAnAlertUnderIt() throws IOException {
    trip.edit(Trip.zone("A", Trip.A).withEffectiveAt(START_MILLIS + 4 * Limits.HOUR));
    trip.stay(OUT, 10);
    trip.trickle(shifted(join(trip.record(IN, 6), trip.record(OUT, 6)), 8 * Limits.HOUR), 5);
    trip.restart().stay(OUT, 10).stay(IN, 6).stay(OUT, 6);
    trip.expect("enter A 11 r2", "exit A 17 r2", "enter A 33 r2", "exit A 39 r2");
  }

  @Test
  void anEarlyAlertInOneZoneBringsNoRevisionOfAnotherIntoForce() {
    long date = START_MILLIS + 4 * Limits.HOUR;
    trip.edit(
        Zone.deletion(OPERATOR, "A").withEffectiveAt(date),
        Trip.zone("B", Shape.circle(OUT.lon(), OUT.lat(), 20)).withEffectiveAt(date));
    trip.stay(OUT, 10).trickle(shifted(trip.record(OUT, 5), 8 * Limits.HOUR), 5).stay(OUT, 10);
    assertThat(trip.stay(IN, 6).alerts()).extracting(Alert::zone).contains("A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andItsOwnZoneKeepsItAlsoThroughARetirement(boolean retired) throws IOException {
    trip.edit(Trip.zone("A", Trip.ELSEWHERE).withEffectiveAt(START_MILLIS + 4 * Limits.HOUR));
    trip.stay(IN, 10).trickle(shifted(trip.record(IN, 5), 8 * Limits.HOUR), 5);
    trip.restart().stay(IN, 10);
    if (retired) {
      trip.engine.retire(OPERATOR, Trip.TRUCK);
    }
    trip.restart().stay(OUT, 6).stay(IN, 6).sleep(Duration.ofHours(4)).stay(IN, 6);
    assertThat(trip.alerts()).extracting(Alert::revision).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"40, false", "1, true", "40, true"})
  void norDoAlertsInManyOrARetirement(int zones, boolean retired) throws IOException {
    long date = START_MILLIS + 4 * Limits.HOUR;
    trip.edit(Zone.deletion(OPERATOR, "A").withEffectiveAt(date));
    for (int i = 0; i < zones; i++) {
      trip.edit(Trip.zone("B" + i, Shape.circle(OUT.lon(), OUT.lat(), 20)).withEffectiveAt(date));
    }
    trip.stay(OUT, 10).trickle(shifted(trip.record(OUT, 5), 8 * Limits.HOUR), 5).stay(OUT, 10);
    if (retired) {
      trip.engine.retire(OPERATOR, Trip.TRUCK);
    }
    assertThat(trip.restart().seconds(1).stay(IN, 6).alerts())
        .extracting(Alert::zone)
        .contains("A");
    SimulationTest.checkPromises(trip.stay(OUT, 6).alerts());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void summerTimeAddsNoHourToAStay(boolean withSeq) {
    List<Position> all =
        join(
            trip.record(OUT, 10),
            trip.record(IN, 3),
            shifted(join(trip.record(IN, 3), trip.record(OUT, 10)), Limits.HOUR));
    trip.trickle(withSeq ? all : withoutSeq(all), 5).seconds(100);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
    assertThat(trip.alerts().getLast().dwellMillis()).isEqualTo(30_000);
    assertThat(trip.alerts().getLast().doubtfulMillis()).isZero();
  }

  @Test
  void aFastClocksBacklogThatIsSentTwiceLogsItsVisitOnce() {
    trip.strict().trickle(shifted(trip.record(OUT, 20), Limits.HOUR), 5);
    List<Position> backlog =
        shifted(join(trip.record(OUT, 7), trip.record(IN, 7), trip.record(OUT, 7)), Limits.HOUR);
    trip.stay(OUT, 90).send(backlog).seconds(3).send(backlog).seconds(100);
    trip.expect("enter A 28 late", "exit A 35 late");
  }

  /// The truck either stood for a minute while its slow clock was set right, or slept for an hour
  /// and then sent what it had stored at its own pace. What arrives is the same.
  @Test
  void aStayThatMayHaveLastedAnHourLongerIsBilledShortAndHasNoLinger() {
    trip.trickle(shifted(trip.record(IN, 6), -Limits.HOUR), 5).stay(IN, 6).stay(OUT, 6);
    trip.expect("enter A 1 first_seen", "exit A 13");
    assertThat(trip.alerts().getLast().dwellMillis()).isEqualTo(60_000);
    assertThat(trip.alerts().getLast().doubtfulMillis()).isEqualTo(Limits.HOUR);
  }

  @Test
  void thatHourOutlastsARestartAndBelongsToNoOtherStay() throws IOException {
    trip.strict().trickle(shifted(trip.record(IN, 6), -Limits.HOUR), 5).stay(IN, 6);
    trip.restart();
    trip.stay(OUT, 6).stay(IN, 6).stay(OUT, 6);
    assertThat(trip.alerts())
        .extracting(Alert::doubtfulMillis)
        .containsExactly(0L, Limits.HOUR, 0L, 0L);
  }

  /// The trailer either woke after a month, or its last date is wrong. Only another row can tell.
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anAlertAtARecordingsLastRowIsMarkedIfItsTimeLeapsFar(int rowsAfter) {
    trip.strict().send(shifted(trip.record(IN, 6), -60 * Limits.DAY));
    trip.send(shifted(trip.record(OUT, rowsAfter), -30 * Limits.DAY)).seconds(100);
    assertThat(trip.alerts())
        .extracting(alert -> alert.has(Alert.DOUBTFUL_TIME))
        .containsExactly(false, rowsAfter == 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 600", "30, 0", "30, 600"})
  void aSlowClockThatIsSetRightAddsNoDwellAndHidesNoGlitch(int hours, int glitchMeters) {
    trip.trickle(shifted(trip.record(IN, 20), -hours * Limits.HOUR), 5);
    trip.trickle(join(trip.record(IN.east(glitchMeters), 1), trip.record(IN, 9)), 5).stay(OUT, 6);
    Alert exit = trip.expect("enter A 1 first_seen", "exit A 31").alerts().getLast();
    assertThat(exit.timeMillis() - exit.enteredAtMillis()).isEqualTo(150_000);
  }

  @Test
  void norWithNoSeq() {
    List<Position> slow = shifted(trip.record(IN, 20), -Limits.HOUR);
    trip.trickle(withoutSeq(join(slow, trip.record(IN, 10), trip.record(OUT, 6))), 5);
    Alert exit = trip.seconds(100).alerts().getLast();
    assertThat(exit.timeMillis() - exit.enteredAtMillis()).isEqualTo(150_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 22})
  void norInBatches(int slow) {
    setRightInBatches(slow);
  }

  @Test
  void norInBatchesThatSpanMinutes() {
    trip.stepMillis = 30_000;
    setRightInBatches(20);
  }

  @Test
  void norSoonAfterAFirstBatch() {
    List<Position> buffered = shifted(trip.record(IN, 3), -Limits.HOUR);
    trip.seconds(10).send(buffered);
    shifted(trip.record(IN, 2), -Limits.HOUR).forEach(live -> trip.seconds(5).send(live));
    Alert exit = trip.stay(IN, 3).stay(OUT, 6).seconds(100).alerts().getLast();
    assertThat(exit.timeMillis() - exit.enteredAtMillis()).isEqualTo(8 * trip.stepMillis);
  }

  private void setRightInBatches(int slow) {
    List<Position> all =
        join(
            shifted(trip.record(IN, slow), -Limits.HOUR),
            trip.record(IN, 30 - slow),
            trip.record(OUT, 6));
    for (int i = 0; i < all.size(); i += 4) {
      trip.seconds((i == 0 ? 3 : 4) * trip.stepMillis / 1_000).send(all.subList(i, i + 4));
    }
    Alert exit = trip.seconds(100).alerts().getLast();
    assertThat(exit.timeMillis() - exit.enteredAtMillis()).isEqualTo(30 * trip.stepMillis);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 8", "2, 3", "2, 15"})
  void anUploadThatCatchesUpOrFallsBehindIsNoSlowClock(int rows, int seconds) {
    List<Position> stored = shifted(trip.record(IN, 21), -Limits.HOUR);
    for (int i = 0; i < stored.size(); i += rows) {
      trip.seconds(seconds).send(stored.subList(i, Math.min(stored.size(), i + rows)));
    }
    trip.timeMillis = trip.seconds(5).wallMillis;
    trip.stay(IN, 3).stay(OUT, 6);
    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(START_MILLIS - Limits.HOUR);
  }

  @Test
  void butTheTimeSinceARecordingHasPassed() {
    trip.send(shifted(trip.record(IN, 20), -Limits.HOUR)).seconds(5);
    trip.send(trip.record(IN.east(600), 1)).seconds(3).expect("enter A 1 first_seen", "exit A 21");
    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(START_MILLIS - Limits.HOUR);
  }

  @Test
  void aFastClocksLateBacklogMeetsNoRevisionThatTheDeviceHasGivenUp() {
    trip.edit(Trip.zone("A", Trip.A).withEffectiveAt(START_MILLIS + 50 * Limits.MINUTE));
    trip.trickle(shifted(trip.record(OUT, 20), Limits.HOUR), 5);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.stay(OUT, 21).send(shifted(backlog, Limits.HOUR)).seconds(100);
    trip.expect("enter A 31 late", "exit A 41 late");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 4"})
  void aColdStartInAFirstUploadLosesNothingBeforeIt(int firstSeq, int blind) {
    trip.seq = 5_000;
    List<Position> log = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.seq = firstSeq;
    log.addAll(dated(trip.record(new Trip.Place(0, 0), blind), 315_964_800_000L));
    log.addAll(join(trip.record(OUT, 10), trip.record(IN, 10)));
    trip.seconds(300).send(log).seconds(100);
    trip.expect("enter A 5010", "exit A 5020", "enter A 1:" + (firstSeq + blind + 10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"twice", "with a tie", "with no fix", "from midway", "newest first"})
  void howeverItWasSent(String how) {
    trip.seq = how.equals("from midway") ? 500 : 1;
    List<Position> stored = shifted(trip.record(IN, 20), -Limits.HOUR);
    trip.send(
        switch (how) {
          case "twice" -> join(stored, stored);
          case "with a tie" ->
              join(stored, List.of(Trip.at(IN, trip.seq++, stored.getLast().timeMillis())));
          case "with no fix" ->
              join(stored, List.of(Trip.at(new Trip.Place(0, 0), trip.seq++, GPS_EPOCH_MILLIS)));
          case "newest first" -> stored.reversed();
          default -> stored;
        });
    trip.timeMillis = trip.seconds(5).wallMillis;
    trip.stay(IN, 3).stay(OUT, 6);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.LINGER, Alert.Type.EXIT);
    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(START_MILLIS - Limits.HOUR);
  }

  @ParameterizedTest
  @CsvSource({"30, false", "30, true", "3600, false", "3600, true"})
  void aFastClocksBacklogFromBeforeTheFirstPositionIsNoRestart(int seconds, boolean newestFirst) {
    List<Position> backlog = shifted(trip.strict().record(OUT, 7), seconds * Limits.SECOND);
    trip.stay(IN, 1).send(newestFirst ? backlog.reversed() : backlog);
    trip.stay(IN, 20).stay(OUT, 1).expect("enter A 8", "exit A 29");
  }

  @Test
  void ifItComesLateTheDeviceIsStillHeard() {
    sendAFastBacklogLate();
    assertThat(trip.stay(OUT, 20).stay(IN, 1).alerts().getLast())
        .extracting(Alert::type, Alert::seq)
        .containsExactly(Alert.Type.ENTER, 51L);
  }

  @Test
  void andItsStateStands() {
    sendAFastBacklogLate();
    trip.stay(IN, 20).expect("enter A 20 first_seen");
  }

  @Test
  void alsoIfItsTimesAreNearOurs() {
    List<Position> backlog = shifted(trip.strict().record(OUT, 19), 2 * Limits.MINUTE);
    trip.stay(IN, 11).send(backlog).stay(IN, 20).expect("enter A 20 first_seen");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void butARestartThatSetsTheClockAheadIsOne(int fastSeconds) {
    trip.stepMillis = 1_000;
    trip.timeMillis += fastSeconds * Limits.SECOND;
    trip.strict().seq = 500;
    trip.trickle(trip.record(OUT, 20), 1).seq = 1;
    trip.trickle(shifted(join(trip.record(IN, 2), trip.record(OUT, 8)), Limits.HOUR), 1);
    trip.expect("enter A 1:1", "exit A 1:3");
  }

  private void sendAFastBacklogLate() {
    List<Position> backlog = shifted(trip.strict().record(OUT, 19), Limits.HOUR);
    trip.stay(IN, 11).send(backlog);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void aFastClocksBacklogThatIsPartlySentAgainIsNoRestart(int repeated) {
    trip.strict().trickle(shifted(trip.record(OUT, 10), 5 * Limits.MINUTE), 5);
    List<Position> backlog =
        shifted(join(trip.record(OUT, 8), trip.record(IN, 12)), 5 * Limits.MINUTE);
    trip.stay(IN, 1).send(backlog.subList(0, 5)).send(backlog.subList(5 - repeated, 20));
    trip.stay(IN, 5).stay(OUT, 20).expect("enter A 19", "exit A 37");
  }

  @Test
  void butARestartOnTheCorrectedClockIsOne() {
    trip.strict().trickle(shifted(trip.record(OUT, 10), 5 * Limits.MINUTE), 5).record(OUT, 20);
    trip.stay(OUT, 1).seq = 1;
    trip.stay(IN, 3).stay(OUT, 20).expect("enter A 1:1", "exit A 1:4");
  }

  @Test
  void aFirstUploadThatSpansARestartKeepsItsOrderOnASlightlyFastClock() {
    trip.stepMillis = 2_000;
    trip.strict().seq = 500;
    List<Position> beforeRestart = trip.record(OUT, 4);
    trip.seq = 1;
    trip.seconds(4).send(join(beforeRestart, trip.record(IN, 2)));
    trip.trickle(join(trip.record(IN, 3), trip.record(OUT, 20)), 2);
    trip.expect("enter A 1:1", "exit A 1:6");
  }

  @Test
  void aRecordingWhoseLastRowComesAloneIsNoSlowClock() {
    List<Position> stored = shifted(trip.record(IN, 21), -Limits.HOUR);
    trip.send(stored.subList(0, 20)).seconds(3).send(stored.getLast());
    trip.timeMillis = trip.seconds(5).wallMillis;
    trip.stay(IN, 3).stay(OUT, 6);
    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(START_MILLIS - Limits.HOUR);
  }

  @Test
  void aFarReplayWithNoSeqIsKnownAfterADuplicate() {
    List<Position> sent = new ArrayList<>();
    for (int i = 0; i < 153; i++) {
      sent.addAll(withoutSeq(trip.record(IN.east(100 * (i - 27)), 1)));
    }
    trip.strict().live(sent).seconds(1).send(sent.get(151)).trickle(sent.subList(13, 32), 5);
    assertThat(trip.seconds(100).alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void oneWrongTimeLeavesALateBacklogWhole() {
    trip.strict().stay(OUT, 6);
    List<Position> backlog =
        join(trip.record(OUT, 10), shifted(trip.record(IN, 1), -Limits.DAY), trip.record(OUT, 10));
    trip.stay(OUT, 20).send(backlog).expect("enter A 17 late", "exit A 18 late");
  }

  @Test
  void aWildFirstDateInAFileBringsNoFutureEditIntoForce() {
    trip.engine.setTrueClock(false);
    trip.edit(Zone.deletion(OPERATOR, "A").withEffectiveAt(START_MILLIS + 30 * Limits.DAY));
    trip.send(dated(trip.record(OUT, 1), YEAR_2080_MILLIS))
        .stay(OUT, 10)
        .stay(IN, 6)
        .expect("enter A 12");
  }

  @Test
  void aReplayFromMidwayAtItsOwnPaceIsOld() {
    replayFromMidway(FAR);
  }

  @Test
  void alsoIfItBeginsWhereTheDeviceIs() {
    replayFromMidway(OUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butABacklogInWhichTheClockWentBackIsNoReplay(boolean newestFirst) {
    trip.stepMillis = 1_000;
    trip.strict().live(withoutSeq(trip.record(OUT.east(6_000), 700)));
    List<Position> backlog = new ArrayList<>();
    for (int i = 0; i < 120; i++) {
      trip.timeMillis -= i == 5 ? 10 * Limits.MINUTE : 0;
      backlog.addAll(withoutSeq(trip.record(OUT.east(6_000 - 50 * i), 1)));
    }
    trip.seconds(120).send(newestFirst ? backlog.reversed() : backlog);
    trip.trickle(withoutSeq(join(trip.record(OUT, 10), trip.record(IN, 10))), 1);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageAfterTheClockWentBackHasItsLateVisits(boolean newestFirst) {
    trip.strict().trickle(withoutSeq(shifted(trip.record(OUT, 40), 242_000)), 5);
    trip.live(withoutSeq(trip.record(OUT, 10)));
    List<Position> backlog =
        withoutSeq(join(trip.record(OUT, 5), trip.record(IN, 5), trip.record(OUT, 5)));
    trip.live(withoutSeq(trip.record(OUT, 10))).send(newestFirst ? backlog.reversed() : backlog);
    assertThat(trip.seconds(100).alerts())
        .extracting(Alert::timeMillis)
        .containsExactly(timeOf(56), timeOf(61));
  }

  @Test
  void aClockThatGoesBackIntoAnOutageIsNoBacklogOfIt() {
    trip.strict().live(withoutSeq(trip.record(OUT.east(1_000), 20))).record(OUT, 20);
    trip.live(withoutSeq(trip.record(OUT, 5))).timeMillis -= 2 * Limits.MINUTE;
    trip.trickle(withoutSeq(join(trip.record(OUT, 2), trip.record(IN, 6))), 5);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  /// Where the truck is back at the very same place, some rows of the two clocks are equal in every
  /// field. One of the backlog also has the time of the present.
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "0, false", "0, true"})
  void andThatOutageKeepsItsOwn(int metersAway, boolean newestFirst) {
    List<Position> backlog = setBackOverAnOutage(OUT.east(metersAway));
    for (int copies = 0; copies < 2; copies++) {
      trip.send(newestFirst ? backlog.reversed() : backlog).seconds(100);
      assertThat(trip.alerts())
          .extracting(Alert::timeMillis)
          .containsExactly(timeOf(26), timeOf(31));
      assertThat(trip.engine.takeOutcome().guesses()).isEmpty();
    }
  }

  @Test
  void twoThatAreLateAtTheirOwnPaceShowNoOtherClock() {
    trip.stepMillis = 1_000;
    trip.strict().live(withoutSeq(trip.record(OUT, 20))).record(OUT, 30);
    List<Position> late = withoutSeq(trip.record(IN, 2));
    trip.live(withoutSeq(trip.record(IN, 1))).trickle(late, 1);
    trip.live(withoutSeq(trip.record(IN, 20))).seconds(100);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
    assertThat(trip.engine.takeOutcome().guesses()).isEmpty();
  }

  /// These may be a retry of the new clock's rows, and then a backlog that lacks its start. The
  /// truck may have come in at any time since it was last heard, so the visit is left to a review.
  @Test
  void aBacklogThatBeginsWithEqualRowsIsNamed() {
    List<Position> backlog = setBackOverAnOutage(OUT);
    trip.send(backlog.subList(1, backlog.size())).seconds(100).expect();
    assertThat(trip.engine.takeOutcome().guesses())
        .anyMatch(guess -> guess.fromMillis() < timeOf(26) && timeOf(26) <= guess.toMillis());
  }

  /// Returns the backlog.
  private List<Position> setBackOverAnOutage(Trip.Place afterwards) {
    trip.strict().live(withoutSeq(trip.record(OUT.east(1_000), 20)));
    List<Position> backlog = join(trip.record(OUT, 5), trip.record(IN, 5), trip.record(OUT, 10));
    trip.live(withoutSeq(trip.record(OUT, 5))).timeMillis -= 2 * Limits.MINUTE;
    trip.trickle(withoutSeq(trip.record(afterwards, 10)), 5);
    return withoutSeq(backlog);
  }

  private static List<Position> withoutSeq(List<Position> positions) {
    return positions.stream().map(Trip::withoutSeq).toList();
  }

  private void replayFromMidway(Trip.Place last) {
    List<Position> sent =
        withoutSeq(join(trip.record(OUT, 20), trip.record(IN, 10), trip.record(last, 20)));
    List<Alert> once = trip.strict().live(sent).alerts();
    assertThat(trip.trickle(sent.subList(10, 40), 5).alerts()).isEqualTo(once);
  }

  /// This tracker has no `seq`. It gives one time that is 1,000 s ahead, and after two minutes of
  /// silence a shuffled backlog. From second 201 on it is live, and drives through several zones.
  @Test
  void livePositionsAreNoBacklogOfTheHoleBeforeATimeInOurFuture() {
    var story = new Story(1020, Story.Trouble.NONSENSE);
    var replica = new Replica(story, IndexOptions.DEFAULT);
    List<Story.Arrival> own =
        story.arrivals.stream()
            .filter(each -> each.sent().operator().equals("strict"))
            .filter(each -> each.sent().device().equals("d3"))
            .toList();
    for (int second = 0; second < 400; second++) {
      int now = second;
      long version = replica.versionAt(now);
      replica.apply(
          new Tick(Story.millis(now), 1_000, version, Map.of(), Set.of(), Tick.Portion.UNMETERED),
          own.stream().filter(each -> each.second() == now).toList());
    }
    assertThat(replica.finish())
        .filteredOn(alert -> alert.type() == Alert.Type.ENTER && !alert.has(Alert.LATE))
        .extracting(alert -> alert.zone() + " " + Story.secondOf(alert.timeMillis()))
        .contains("z2 201", "z1 206", "z2 211", "z2 226", "z1 246", "z2 256");
  }

  @Test
  void aLateBacklogFromAFastClockIsKnownAfterThePresentHasPassedIt() {
    trip.strict().trickle(shifted(trip.record(OUT, 20), Limits.HOUR), 5).sleep(Duration.ofHours(2));
    List<Position> backlog =
        shifted(join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10)), Limits.HOUR);
    trip.stay(OUT, 20).sleep(Duration.ofHours(2)).stay(OUT, 5).send(backlog).seconds(100);
    trip.expect("enter A 31 late", "exit A 41 late");
  }
}
