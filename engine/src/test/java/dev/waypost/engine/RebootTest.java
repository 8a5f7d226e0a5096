package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Counters that restart during an outage.
class RebootTest {
  private final Trip trip = Trip.nearA(LINGER_300);

  private List<Position> missAVisit() {
    return join(trip.record(OUT, 20), trip.record(IN, 70), trip.record(OUT, 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldCountsBacklogGivesItsVisits(boolean givesEpoch) {
    trip.live(inEpoch(trip.record(OUT, 20), givesEpoch, 0));
    List<Position> backlog = inEpoch(missAVisit(), givesEpoch, 0);
    trip.seq = 1;
    trip.live(inEpoch(trip.record(OUT, 5), givesEpoch, 1)).send(backlog).seconds(100);
    trip.expect("enter A 41 late", "linger A 101 late", "exit A 111 late");
  }

  private static List<Position> inEpoch(List<Position> positions, boolean given, long epoch) {
    return positions.stream().map(p -> given ? p.withEpoch(epoch) : p).toList();
  }

  @Test
  void oneThatStartsAtOnceIsAwaitedToItsEnd() {
    List<Position> backlog = missAVisitAfter(20);
    trip.seq = 1;
    trip.stay(OUT, 3)
        .trickle(backlog, 1)
        .seconds(100)
        .expect("enter A 41", "linger A 101", "exit A 111");
  }

  private List<Position> missAVisitAfter(int positions) {
    trip.stay(OUT, positions);
    return missAVisit();
  }

  @Test
  void aTrackerThatRestartsAsItWakesStillWaitsOnlyThreeSeconds() {
    trip.strict().stay(OUT, 20).sleep(Duration.ofHours(1)).seq = 1;
    trip.stay(IN, 3).seconds(3).expect("enter A 1:1");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "15, false", "15, true"})
  void aLateBacklogWhoseNewCountHasPassedTheOldChangesNoState(int ofOldCount, boolean newestFirst) {
    trip.stay(OUT, 20);
    List<Position> old = trip.record(OUT, ofOldCount);
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(OUT, 80));
    trip.stay(IN, 15)
        .send(newestFirst ? backlog.reversed() : backlog)
        .stay(IN, 20)
        .expect("enter A 81");
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsVisitsHaveTheirTrueTimesAndNoSeqThatWasUsedBefore(boolean newestFirst) {
    trip.stay(OUT, 20).seq = 1;
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 40), trip.record(OUT, 30));
    trip.stay(OUT, 15).send(newestFirst ? backlog.reversed() : backlog).stay(OUT, 20);
    trip.expect("enter A 21 late", "exit A 51 late");
    assertThat(trip.alerts()).extracting(Alert::timeMillis).containsExactly(timeOf(31), timeOf(71));
  }

  @Test
  void aGlitchJustBeforeARebootAndASleepIsNotBelieved() {
    Trip own = Trip.nearA().stay(Trip.IN, 20).stay(Trip.IN.east(600), 1);
    own.seq = 1;
    own.stay(Trip.IN, 1).sleep(Duration.ofMinutes(10)).stay(Trip.IN, 10).seconds(100);
    own.expect("enter A 1 first_seen");
  }

  @ParameterizedTest
  @CsvSource({"49, 0", "49, 1", "100, 0", "100, 1"})
  void liveNumbersThatTheOldCountReachesInTheBacklogAreOfTheNewOne(int ofOldCount, int seconds) {
    rebootUnheard(100, ofOldCount, seconds);
  }

  @Test
  void soAreThoseThatLeaveOnlyASmallGap() {
    rebootUnheard(147, 50, 0);
  }

  /// That is also what a tracker sends as it wakes, so it is judged at once.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsTheVeryNextOfTheOldCountIsNotReversedByItsBacklog(boolean newestFirst) {
    List<Position> old = trip.strict().stay(OUT, 149).record(OUT, 50);
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(OUT, 135), trip.record(IN, 14));
    trip.stay(IN, 1).expect("enter A 150");
    trip.send(newestFirst ? backlog.reversed() : backlog).stay(IN, 20).seconds(100);
    trip.expect("enter A 150");
    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "10, false", "10, true"})
  void norIfTheOutageLastedUnderAMinute(int live, boolean newestFirst) {
    trip.stepMillis = 2_000;
    List<Position> old = trip.strict().stay(IN, 13).record(IN, 5);
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(IN, 3), trip.record(OUT, 10));
    trip.stay(OUT, live).send(newestFirst ? backlog.reversed() : backlog).stay(OUT, 20);
    trip.seconds(100).expect("enter A 1 first_seen", "exit A 14");
  }

  @Test
  void norIfItWasOnlyASmallGap() {
    trip.stepMillis = 1_000;
    trip.strict().stay(IN, 13).seq = 1;
    List<Position> backlog = join(trip.record(IN, 3), trip.record(OUT, 10));
    trip.stay(OUT, 1).send(backlog).stay(OUT, 20).seconds(100);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void aVisitInSuchABacklogIsLoggedAtOnce() {
    trip.stepMillis = 2_000;
    List<Position> old = trip.strict().stay(OUT, 13).record(OUT, 5);
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(IN, 6), trip.record(OUT, 7));
    trip.stay(OUT, 1).send(backlog).stay(OUT, 5);
    assertThat(trip.alerts()).hasSize(2);
  }

  @Test
  void butAFastClockThatIsSetRightByTheLengthOfASilenceIsHeard() {
    trip.stepMillis = 1_000;
    trip.timeMillis += 50_000;
    trip.strict().trickle(trip.record(OUT, 9), 1).sleep(Duration.ofSeconds(50));
    trip.trickle(trip.record(OUT, 4), 1).timeMillis -= 50_000;
    List<Position> retried = trip.record(OUT, 1);
    trip.trickle(retried, 1).send(retried).trickle(trip.record(IN, 2), 1);
    trip.expect("enter A 15");
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void aLateBacklogWhoseOldCountPassesTheLiveOneChangesNoState(boolean newestFirst, int seconds)
      throws IOException {
    trip.edit(Trip.zone("B", Shape.circle(Trip.FAR.lon(), Trip.FAR.lat(), 50)));
    trip.strict().stay(OUT, 60);
    List<Position> old = join(trip.record(OUT, 60), trip.record(Trip.FAR, 9), trip.record(OUT, 31));
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(OUT, 79));
    backlog = newestFirst ? backlog.reversed() : backlog;
    trip.stay(IN, 21).trickle(backlog.subList(0, 100), seconds).restart();
    trip.trickle(backlog.subList(100, 179), seconds).stay(IN, 5).seconds(100);
    trip.expect("enter A 80", "enter B 79 late", "exit B 79 late");
    assertThat(trip.alerts().getLast().enteredAtMillis()).isEqualTo(timeOf(121));
    assertThat(trip.alerts().getLast().timeMillis()).isEqualTo(timeOf(130));
  }

  @Test
  void butAClockThatIsSetBackByTheLengthOfASleepIsHeard() {
    trip.strict().stay(OUT, 20).sleep(Duration.ofHours(1)).stay(OUT, 10);
    trip.timeMillis -= Duration.ofHours(1).toMillis();
    trip.trickle(join(trip.record(IN, 3), trip.record(OUT, 10)), 5).seconds(100);
    assertThat(trip.alerts())
        .extracting(Alert::type, Alert::seq)
        .containsExactly(tuple(Alert.Type.ENTER, 31L), tuple(Alert.Type.EXIT, 34L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 20})
  void aNewCountIsNoBacklogOfAGapThatTheOldOneLeftOpen(int heard) {
    trip.strict().stay(OUT, heard).record(OUT, 30);
    trip.stay(IN, 2).seq = heard < 7 ? 1 : heard + 1;
    trip.stay(OUT, 40).seconds(100);
    trip.expect("enter A " + (heard + 31), "exit A 1:" + (heard < 7 ? 1 : heard + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 120})
  void aClockThatIsSetBackIntoTheSleepBeforeARestartIsHeard(int stepSeconds) {
    trip.stepMillis = stepSeconds * 1_000L;
    trip.strict().stay(OUT, 10).sleep(Duration.ofHours(8)).seq = 1;
    trip.stay(OUT, 20).timeMillis -= Duration.ofHours(1).toMillis();
    trip.trickle(join(trip.record(IN, 2), trip.record(OUT, 6)), stepSeconds);
    trip.expect("enter A 1:21", "exit A 1:23");
  }

  @Test
  void soIsOneThatIsSetBackJustAfterARestart() {
    trip.strict().stay(OUT, 20).seq = 1;
    trip.stay(IN, 2).timeMillis -= Duration.ofHours(1).toMillis();
    assertThat(trip.trickle(trip.record(OUT, 20), 5).seconds(100).alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void alsoIfItIsSetBackByOnlyAFewIntervals() {
    trip.strict().stay(OUT, 20).seq = 1;
    trip.stay(OUT, 1).timeMillis -= 15_000;
    assertThat(trip.trickle(join(trip.record(IN, 2), trip.record(OUT, 20)), 5).alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void andIfBothLieInABacklogThatComesTwice() {
    trip.strict().stay(OUT, 20).seq = 1;
    List<Position> backlog = join(trip.record(OUT, 3));
    trip.timeMillis -= Duration.ofHours(1).toMillis();
    backlog.addAll(trip.record(OUT, 3));
    trip.seconds(30).send(backlog.reversed()).send(backlog.reversed());
    assertThat(trip.trickle(trip.record(IN, 10), 5).alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER);
  }

  @Test
  void butTheOldCountsBacklogAtItsOwnPaceIsNot() {
    List<Position> backlog = join(trip.strict().stay(OUT, 10).record(IN, 30), trip.record(OUT, 9));
    trip.seq = 1;
    trip.stay(OUT, 20).trickle(backlog, 5).seconds(100).expect("enter A 11 late", "exit A 41 late");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 11})
  void twoRebootsInOneOutageAreThreeCounts(int ofThirdCount) {
    rebootTwice(ofThirdCount, false);
  }

  @Test
  void alsoIfTheBacklogComesNewestFirst() {
    rebootTwice(11, true);
  }

  @Test
  void andIfItComesLate() {
    trip.strict().stay(OUT, 30).seq = 1;
    List<Position> backlog = join(trip.record(OUT, 14), trip.record(IN, 8), trip.record(OUT, 8));
    trip.seq = 1;
    backlog.addAll(trip.record(OUT, 11));
    assertThat(trip.stay(OUT, 20).send(backlog).seconds(100).alerts())
        .extracting(Alert::timeMillis)
        .containsExactly(timeOf(45), timeOf(53));
  }

  @Test
  void butAClockThatIsSetBackWithinTheNewCountIsNoSecondReboot() {
    trip.strict().seq = 500;
    trip.stay(OUT, 20).sleep(Duration.ofHours(1)).seq = 1;
    List<Position> backlog = trip.record(OUT, 3);
    trip.timeMillis -= Duration.ofMinutes(10).toMillis();
    backlog.addAll(trip.record(IN, 8));
    trip.seconds(55).send(backlog).trickle(trip.record(IN, 10), 5).seconds(100);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  private void rebootTwice(int ofThirdCount, boolean newestFirst) {
    List<Position> backlog = new ArrayList<>(trip.strict().stay(OUT, 30).record(OUT, 9));
    trip.seq = 1;
    backlog.addAll(join(trip.record(OUT, 14), trip.record(IN, 8), trip.record(OUT, 8)));
    trip.seq = 1;
    backlog.addAll(trip.record(OUT, ofThirdCount));
    List<Position> live = trip.record(IN, 10);
    trip.seconds((live.getLast().timeMillis() - trip.wallMillis) / 1_000).send(live);
    trip.send(newestFirst ? backlog.reversed() : backlog).stay(IN, 30).seconds(100);
    trip.expect("enter A 1:15", "exit A 1:23", "enter A 2:" + (ofThirdCount + 1));
  }

  /// The new count is first heard at 150.
  private void rebootUnheard(int heard, int ofOldCount, int seconds) {
    trip.stay(OUT, heard);
    List<Position> old = trip.record(OUT, ofOldCount);
    trip.seq = 1;
    List<Position> backlog = join(old, trip.record(OUT, 135), trip.record(IN, 14));
    trip.stay(IN, 1).trickle(backlog, seconds).stay(IN, 20).seconds(100).expect("enter A 1:136");
  }
}
