package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Uneven intervals, batches, stops and coarse times are no sign of a fault.
class SoundTrackerTest {
  private final Road road = new Road();

  @Test
  void anUnevenBatchWithNoSeqKeepsItsOrder() {
    SimulationTest.forEach(Story.seeds(100), SoundTrackerTest::sendUnevenBatch);
  }

  private static void sendUnevenBatch(long seed) {
    Random random = new Random(seed);
    Road road = new Road();
    List<String> zones = road.zones(5, 400);
    int[] seconds = new int[30];
    for (int i = 1; i < seconds.length; i++) {
      seconds[i] = seconds[i - 1] + (i >= 7 && i <= 14 ? random.nextInt(1, 13) : 5);
    }
    for (int i = 0; i < seconds.length; i++) {
      road.arrives(
          seconds[i >= 7 ? Math.max(i, 14) : i],
          road.at(ABSENT, seconds[i], 20.0 * seconds[i] + 7));
    }
    assertThat(road.visited()).isSubsetOf(zones).isSorted().doesNotHaveDuplicates();
    assertThat(road.trip.count(Counter.RESTARTS) + road.trip.count(Counter.LATE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, -200})
  void aGlitchInAShuffledBacklogWithNoSeqIsNoOtherClock(int glitchMeters) {
    SimulationTest.forEach(LongStream.range(0, 50), seed -> sendBacklog(seed, glitchMeters));
  }

  /// The backlog of 20 positions comes in five requests, among later positions.
  private static void sendBacklog(long seed, int glitchMeters) {
    Trip trip = Trip.nearA().strict();
    trip.stepMillis = 10_000;
    trip.timeMillis -= Limits.DAY;
    List<Position> rows = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      Trip.Place place = Trip.OUT.east(25 * i + (i == 21 + seed % 18 ? glitchMeters : 0));
      rows.add(Trip.withoutSeq(trip.record(place, 1).getFirst()));
    }
    List<Position> backlog = new ArrayList<>(rows.subList(20, 40));
    Collections.shuffle(backlog, new Random(seed));
    for (int i = 0; i < 40; i++) {
      trip.pass(Duration.ofMillis(500)).send(rows.get(i < 20 ? i : i + 20));
      if (i > 20 && i <= 25) {
        trip.send(backlog.subList(4 * (i - 21), 4 * (i - 20)));
      }
    }
    trip.seconds(4).seconds(200);
    assertThat(trip.count(Counter.RESTARTS) + trip.count(Counter.LATE)).isZero();
  }

  @Test
  void theCounterOrdersAShuffledBatchWhosePositionsShareTheirTimes() {
    SimulationTest.forEach(Story.seeds(40), SoundTrackerTest::sendFiveASecond);
  }

  private static void sendFiveASecond(long seed) {
    Random random = new Random(seed);
    Road road = new Road();
    List<String> zones = road.zones(5, 200);
    int size = seed % 2 == 0 ? 6 : 12;
    for (int first = 0; first < 300; first += size) {
      List<Position> rows = new ArrayList<>();
      for (int i = first; i < first + size; i++) {
        rows.add(road.at(i + 1L, Math.floorDiv(i, 5), 4.0 * i + 7));
      }
      Collections.shuffle(rows, random);
      for (Position row : rows) {
        road.arrives((first + size) / 5.0, row);
      }
    }
    assertThat(road.visited()).isEqualTo(zones);
    assertThat(road.trip.count(Counter.RESTARTS)).isZero();
  }

  @Test
  void soDoesOneThatGoesByTensIfTheBatchIsNewestFirst() {
    List<String> zones = road.zones(9, 200);
    for (int i = 53; i >= 0; i--) {
      road.arrives(2.0 * (i - i % 6 + 5), road.at(10L * i + 1, 2.0 * (i - i % 30), 40.0 * i + 7));
    }
    assertThat(road.visited()).isEqualTo(zones);
  }

  @Test
  void anOutageThatIsShorterThanTheIntervalAtRestIsAwaited() {
    List<String> zones = road.zones(3, 300);
    setOffUnheard(134.5);
    assertThat(road.visited()).isEqualTo(zones);
  }

  @Test
  void andIsRememberedForALateBacklog() {
    road.zones(3, 300);
    setOffUnheard(155);
    assertThat(road.visited()).containsExactly("z2", "z0 late", "z1 late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aHeldPlaceIsNoOldFixThoughItHasTheHashOfAnEmptySlotOrOfOneBehind(int behind) {
    road.zone("dock", 3_500, 3_700, ZoneRules.DEFAULT);
    List<Position> way =
        IntStream.range(0, 12).mapToObj(i -> road.at(i + 1L, 30.0 * i, 300.0 * i + 150)).toList();
    int hash = behind == 0 ? 0 : hashOf(way.get(way.size() - behind));
    Trip.Place stop =
        IntStream.range(0, 1_000_000)
            .mapToObj(
                i ->
                    new Trip.Place(
                        Trip.IN.east(3_600).lon() + i % 1_000 * 1e-7,
                        Trip.IN.lat() + Math.floorDiv(i, 1_000) * 1e-7))
            .filter(place -> hashOf(Trip.at(place, 1, 0)) == hash)
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < 36; i++) {
      Position standing = Trip.at(stop, i + 1L, Trip.START_MILLIS + 30_000L * i);
      road.arrives(
          30.0 * i,
          i < 12 ? way.get(i) : i < 32 ? standing : road.at(i + 1L, 30.0 * i, 300.0 * (i - 19)));
    }
    assertThat(road.visited()).containsExactly("dock");
  }

  private static int hashOf(Position position) {
    return (position.latE7() * 0x9e3779b1 + position.lonE7() * 0x85ebca6b) >>> 16;
  }

  @Test
  void aGlitchInAShuffledBatchWithNoSeqStaysWhereItsTimePutsIt() {
    SimulationTest.forEach(
        Story.seeds(40),
        seed -> {
          Random random = new Random(seed);
          Road glitchy = new Road();
          for (int first = 0; first < 120; first += 6) {
            List<Position> rows = new ArrayList<>();
            for (int i = first; i < first + 6; i++) {
              rows.add(
                  glitchy.at(
                      ABSENT,
                      10.0 * i,
                      28.0 * i + (random.nextInt(20) == 0 ? random.nextGaussian(0, 250) : 0)));
            }
            Collections.shuffle(rows, random);
            for (Position row : rows) {
              glitchy.arrives(10.0 * (first + 5), row);
            }
          }
          Trip trip = glitchy.play().seconds(100);
          assertThat(trip.count(Counter.RESTARTS) + trip.count(Counter.LATE)).isZero();
        });
  }

  private void setOffUnheard(double backlogSecond) {
    for (int second = 0; second <= 156; second += second < 100 ? 25 : 2) {
      boolean stored = second > 100 && second < 134;
      road.arrives(
          stored ? backlogSecond : second,
          road.at(ABSENT, second, Math.max(0, 20.0 * (second - 100))));
    }
  }
}
