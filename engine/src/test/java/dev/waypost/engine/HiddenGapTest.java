package dev.waypost.engine;

import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What waits for a gap that nothing shows is little, and is soon let go.
class HiddenGapTest {
  @ParameterizedTest
  @ValueSource(longs = {1_000, 30_000})
  void aCounterThatSkipsByChanceHoldsOnlyItsLastFewSeconds(long stepMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Trip trip = skipByChance(seed, stepMillis);
      assertThat(trip.seconds(4).count(Counter.HELD)).isZero();
      assertThat(trip.count(Counter.LATE)).isLessThanOrEqualTo(9);
      assertThat(trip.count(Counter.GAPS_GIVEN_UP)).isLessThan(15);
    }
  }

  @Test
  void noneOfItsPositionsIsLate() {
    for (int seed = 0; seed < 20; seed++) {
      Trip trip = skipByChance(seed, 1_000);
      assertThat(trip.count(Counter.HELD)).isPositive();
      assertThat(trip.seconds(4).count(Counter.LATE)).isZero();
    }
  }

  @Test
  void norIsAnyOfARecording() {
    assertThat(skipByChance(0, 30_000).seconds(4).count(Counter.LATE)).isZero();
  }

  /// The truck stands, and then drives off. One live position parts each of three gaps from the
  /// next, and all their backlogs come late.
  @Test
  void twoGapsInARowDoNotHideAThird() {
    Trip trip = Trip.nearA();
    List<Position> track = standAndDriveOff(trip);
    trip.live(track.subList(0, 28)).live(track.subList(34, 35));
    trip.seconds(13).send(track.subList(28, 34)).live(track.subList(48, 49));
    trip.seconds(4).send(track.subList(35, 48)).live(track.subList(56, 60));
    trip.seconds(1).send(Trip.join(track.subList(49, 56), track.subList(60, 61)));
    trip.live(track.subList(61, 90)).seconds(120);
    assertThat(trip.engine.outcome().guesses()).isEmpty();
    assertThat(trip.count(Counter.RESTARTS)).isZero();
  }

  @Test
  void norDoTwoWhoseBacklogsComeOnlyAfterTheThird() {
    Trip trip = Trip.nearA();
    List<Position> track = standAndDriveOff(trip);
    trip.live(track.subList(0, 28)).live(track.subList(34, 35));
    trip.live(track.subList(48, 49)).live(track.subList(56, 60));
    trip.seconds(1).send(Trip.join(track.subList(49, 56), track.subList(60, 61)));
    trip.live(track.subList(61, 90)).send(track.subList(28, 34)).send(track.subList(35, 48));
    assertThat(trip.seconds(120).engine.outcome().guesses()).isEmpty();
    assertThat(trip.count(Counter.RESTARTS)).isZero();
  }

  /// By then the device has reported slowly four times, just as one that has slowed down.
  @Test
  @KnownBug("two-gaps-become-the-usual-interval")
  void aVisitInTheFifthGapInARowGetsItsLateAlerts() {
    assertThat(visitedInLastOf(5)).containsExactly("yard late");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oneInAnEarlierGapDoes(int gaps) {
    assertThat(visitedInLastOf(gaps)).containsExactly("yard late");
  }

  /// One position in ten comes in time, for so many gaps. The rest come after the last.
  private static List<String> visitedInLastOf(int gaps) {
    int end = 20 + 10 * gaps;
    Road road = new Road().zone("yard", 20 * (end - 7), 20 * (end - 3), ZoneRules.DEFAULT);
    for (int second = 0; second < end + 40; second++) {
      boolean isLate = second > 20 && second < end && second % 10 != 0;
      road.arrives(isLate ? end + 15.5 : second, road.at(Position.ABSENT, second, 20 * second));
    }
    return road.visited();
  }

  /// Gaps in a row lengthen the usual interval, until a backlog seems to follow on from the last.
  @Test
  void eachBacklogGoesToItsOwnGapThoughEverySecondRequestStalls() {
    assertThat(Story.seeds(200).parallel().filter(HiddenGapTest::isNamedAmidStalls)).isEmpty();
  }

  static boolean isNamedAmidStalls(long seed) {
    Random random = new Random(seed * 7_919);
    Road road = new Road();
    List<Position> track = new ArrayList<>();
    double meters = 0;
    double mps = 0;
    for (int second = 0; second < 240; second++) {
      mps = random.nextInt(30) == 0 ? (random.nextInt(3) - 1) * 25 : mps;
      meters += mps;
      track.add(road.at(Position.ABSENT, second, meters + 2 * random.nextGaussian()));
    }
    boolean stalled = false;
    for (int next = 0; next < 190; ) {
      stalled = !stalled && next > 9 && random.nextInt(2) == 0;
      int end = next + (stalled ? 5 + random.nextInt(10) : 1);
      double second = end + 0.2 + (stalled ? random.nextInt(4, 14) : 0);
      track.subList(next, end).forEach(position -> road.arrives(second, position));
      next = end;
    }
    road.alerts(Alert.Type.ENTER);
    return !road.trip.engine.outcome().guesses().isEmpty();
  }

  private static List<Position> standAndDriveOff(Trip trip) {
    trip.stepMillis = 1_000;
    return IntStream.range(0, 90)
        .mapToObj(i -> Trip.OUT.east(i * 7 % 5 + 15.0 * Math.max(0, i - 58)))
        .map(place -> Trip.withoutSeq(trip.record(place, 1).getFirst()))
        .toList();
  }

  /// A position comes each second. Every tenth is timed just before the last, at a skipped number.
  private static Trip skipByChance(int seed, long stepMillis) {
    Trip trip = Trip.nearA();
    Random random = new Random(seed);
    long seq = 0;
    for (int round = 0; round < 90; round++) {
      long millis = Trip.START_MILLIS + 91_000 + (round - 90) * stepMillis;
      boolean fills = round % 10 == 5;
      seq += fills ? 0 : 5 + random.nextInt(50);
      trip.seconds(1)
          .send(
              fills
                  ? Trip.at(OUT, seq - 1, millis - stepMillis * 31 / 30)
                  : Trip.at(OUT, seq, millis));
      assertThat(trip.count(Counter.HELD)).isLessThanOrEqualTo(7);
    }
    return trip;
  }

  /// It cannot hold nothing: up to its first straggler, the recording below looks just the same.
  @Test
  void aRecordingHoldsOnlyItsLastThreeSecondsWhileItsRestIsRefused() {
    Trip trip = Trip.nearA();
    Random random = new Random(1);
    long seq = 0;
    for (int round = 0; round < 60; round++) {
      seq += 5 + random.nextInt(50);
      (round < 20 ? trip.seconds(1) : trip.storm(1))
          .send(Trip.at(OUT, seq, Trip.START_MILLIS + (round - 120) * 30_000L));
      assertThat(trip.count(Counter.HELD)).isLessThanOrEqualTo(round < 6 ? 5 : 3);
    }
    assertThat(trip.seconds(3).count(Counter.HELD)).isZero();
  }

  /// A position comes each second. Every tenth is timed just before the last, at a skipped number.
  @Test
  void aRecordingLosesNoneAndHoldsNoMoreWhileItsRestIsRefused() {
    Trip trip = Trip.nearA();
    Random random = new Random(1);
    long seq = 0;
    long millis = Trip.START_MILLIS - 120 * 30_000L;
    for (int round = 0; round < 90; round++) {
      boolean fills = round % 10 == 5;
      seq += fills ? 0 : 5 + random.nextInt(50);
      millis += fills ? 0 : 30_000;
      (round < 20 ? trip.seconds(1) : trip.storm(1))
          .send(fills ? Trip.at(OUT, seq - 1, millis - 1_000) : Trip.at(OUT, seq, millis));
      assertThat(trip.count(Counter.HELD)).isLessThanOrEqualTo(round < 10 ? 7 : 6);
    }
    assertThat(trip.seconds(4).count(Counter.HELD)).isZero();
    assertThat(trip.count(Counter.LATE)).isZero();
    assertThat(trip.count(Counter.DUPLICATES)).isZero();
  }
}
