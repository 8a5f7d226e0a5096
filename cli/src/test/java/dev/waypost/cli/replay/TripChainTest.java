package dev.waypost.cli.replay;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cli.replay.DeviceOrder.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A vehicle makes twelve trips with a rest after each, and the file has them shuffled.
class TripChainTest {
  private static final int TRIPS = 12;
  private static final int STEPS = 20;
  private static final long MINUTE = 60_000;

  enum Route {
    ANYWHERE,
    TO_AND_FRO,
    /// Every third trip or so begins somewhere else than the last one ended.
    WITH_UNSEEN_MOVES
  }

  enum Fault {
    RESTARTS_AT_EACH_TRIP,
    BOTH_AMID_A_TRIP,
    BOTH_AT_A_REST,
    EACH_AT_ITS_OWN_TIME
  }

  @ParameterizedTest
  @EnumSource
  void placesNeverOverruleASoundClock(Route route) {
    assertThat(wrongSeeds(route, Fault.RESTARTS_AT_EACH_TRIP, 200)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"BOTH_AMID_A_TRIP", "EACH_AT_ITS_OWN_TIME"})
  void tripsAreChainedThoughCounterAndClockHaveBothGoneBack(Fault fault) {
    assertThat(wrongSeeds(Route.ANYWHERE, fault, 200)).isEmpty();
  }

  /// The misses are files that a sound clock explains, as below.
  @Test
  void soTheyAreIfBothGoBackAtARest() {
    assertThat(wrongSeeds(Route.ANYWHERE, Fault.BOTH_AT_A_REST, 500)).hasSizeLessThan(15);
  }

  /// One van makes its eastern round first, with a sound clock. Another makes its northern round
  /// first, and its clock is then set back. Both restart at the depot in between.
  @Test
  void twoRoundsFromOneDepotCannotBeToldApartSoTheClockIsBelieved() {
    List<List<Row>> sound = List.of(round(0, 1, 8 * 60, 0), round(1, 0, 10 * 60, 0));
    List<List<Row>> setBack = List.of(round(1, 0, 10 * 60, 0), round(0, 1, 11 * 60, -3 * 60));

    List<Row> file = rowsOf(sound);
    assertThat(rowsOf(setBack.reversed())).isEqualTo(file);
    assertThat(ordered(file)).isEqualTo(rowsOf(sound)).isNotEqualTo(rowsOf(setBack));
    assertThat(isNamed(file)).as("a sound clock is no guess").isFalse();
  }

  /// Here the times overlap, so one clock was set back. Either round can have been the first.
  @Test
  void norCanTheyIfTheirTimesOverlapSoEachIsKeptWholeAndNamed() {
    List<List<Row>> eastFirst = List.of(round(0, 1, 480, 0), round(1, 0, 510, -25));
    List<List<Row>> northFirst = List.of(round(1, 0, 485, 0), round(0, 1, 515, -35));

    List<Row> file = rowsOf(eastFirst);
    assertThat(rowsOf(northFirst.reversed())).isEqualTo(file);
    assertThat(ordered(file)).isEqualTo(file);
    assertThat(DeviceOrder.of(file).guessedMillis())
        .extracting(LongSummaryStatistics::getMin, LongSummaryStatistics::getMax)
        .containsExactly(480 * MINUTE, 505 * MINUTE);
  }

  @ParameterizedTest
  @EnumSource
  void noSoundClockIsNamed(Route route) {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      List<List<Row>> trips = trips(route, Fault.RESTARTS_AT_EACH_TRIP, random);
      Collections.shuffle(trips, random);
      assertThat(isNamed(rowsOf(trips))).as("seed %d", seed).isFalse();
    }
  }

  /// Any other miss has a clock that never goes back, and so is the file of a sound device too.
  @ParameterizedTest
  @EnumSource(names = {"ANYWHERE", "TO_AND_FRO"})
  void aWrongOrderThatNeedsAStepOfTheClockIsNamed(Route route) {
    for (Fault fault : Fault.values()) {
      for (int seed : wrongSeeds(route, fault, 500)) {
        var random = new Random(seed);
        List<List<Row>> trips = trips(route, fault, random);
        Collections.shuffle(trips, random);
        if (!isNamed(rowsOf(trips))) {
          assertThat(ordered(rowsOf(trips)))
              .as("%s, seed %d", fault, seed)
              .isSortedAccordingTo(Comparator.comparingLong(Row::timeMillis));
        }
      }
    }
  }

  private static boolean isNamed(List<Row> file) {
    return DeviceOrder.of(file).guessedMillis().getCount() > 0;
  }

  private static List<Row> round(int north, int east, int startMinute, int errorMinutes) {
    return IntStream.rangeClosed(0, STEPS)
        .mapToObj(
            i -> {
              int outE7 = 30_000 * Math.min(i, STEPS - i);
              long millis = (startMinute + errorMinutes + i) * MINUTE;
              return new Row(ABSENT, i, millis, north * outE7, east * outE7);
            })
        .toList();
  }

  private static int[] wrongSeeds(Route route, Fault fault, int count) {
    return IntStream.range(0, count)
        .filter(
            seed -> {
              var random = new Random(seed);
              List<List<Row>> trips = trips(route, fault, random);
              List<Row> life = rowsOf(trips);
              Collections.shuffle(trips, random);
              return !ordered(rowsOf(trips)).equals(life);
            })
        .toArray();
  }

  private static List<List<Row>> trips(Route route, Fault fault, Random random) {
    int restart = STEPS * random.nextInt(1, TRIPS);
    restart += fault == Fault.BOTH_AT_A_REST ? 0 : random.nextInt(2, STEPS - 1);
    int setBack = fault == Fault.EACH_AT_ITS_OWN_TIME ? random.nextInt(1, TRIPS * STEPS) : restart;
    boolean sound = fault == Fault.RESTARTS_AT_EACH_TRIP;
    long seq = random.nextBoolean() ? 0 : 5_000;
    long millis = 1_800_000_000_000L;
    int[] from = {0, 0};
    List<List<Row>> trips = new ArrayList<>();
    for (int trip = 0; trip < TRIPS; trip++) {
      from = route == Route.WITH_UNSEEN_MOVES && random.nextInt(3) == 0 ? anywhere(random) : from;
      int[] to =
          route == Route.TO_AND_FRO ? new int[] {0, trip % 2 == 0 ? 600_000 : 0} : anywhere(random);
      trips.add(new ArrayList<>());
      for (int step = 0; step < STEPS; step++) {
        int number = trip * STEPS + step;
        seq = (sound ? step == 0 : number == restart) ? 1 : seq + 1;
        millis +=
            30_000 - (number == setBack && !sound ? random.nextLong(MINUTE, 300 * MINUTE) : 0);
        int latE7 = from[0] + (to[0] - from[0]) * step / (STEPS - 1) + random.nextInt(1_000);
        int lonE7 = from[1] + (to[1] - from[1]) * step / (STEPS - 1) + random.nextInt(1_000);
        trips.getLast().add(new Row(ABSENT, seq, millis, latE7, lonE7));
      }
      millis += random.nextLong(5 * MINUTE, 30 * MINUTE);
      from = to;
    }
    return trips;
  }

  private static int[] anywhere(Random random) {
    return new int[] {random.nextInt(1_000_000), random.nextInt(1_000_000)};
  }

  private static List<Row> rowsOf(List<List<Row>> trips) {
    return trips.stream().flatMap(List::stream).toList();
  }

  private static List<Row> ordered(List<Row> file) {
    return IntStream.of(DeviceOrder.of(file).order()).mapToObj(file::get).toList();
  }
}
