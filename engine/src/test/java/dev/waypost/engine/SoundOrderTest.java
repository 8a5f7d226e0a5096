package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A fault needs a contradiction. Whatever a link does to a sound tracker's positions, and however
/// many they are, their numbers and times order them.
class SoundOrderTest {
  private final Road road = new Road();

  @Test
  void latePositionsOfATruckThatTurnedRoundBeginNoEpoch() {
    road.zone("yard", -100, 100, ZoneRules.DEFAULT);
    Set<Integer> lost = Set.of(10, 11, 14, 16, 17, 18, 20, 21, 23);
    for (int seq = 1; seq <= 26; seq++) {
      double meters = seq <= 6 || seq > 24 ? 0 : 1_100 - 70 * Math.abs(seq - 16);
      road.arrives(lost.contains(seq) ? 28 * 60 : 60 * seq, road.at(seq, 60 * seq, meters));
    }
    assertStaysIn("yard");
  }

  @Test
  void norDoThoseOfOneWithUnevenIntervals() {
    road.zone("yard", -100, 100, ZoneRules.DEFAULT);
    int[] seconds = {
      0, 120, 180, 300, 420, 480, 540, 600, 900, 930, 960, 1080, 1140, 1440, 1560, 1860
    };
    Set<Integer> lost = Set.of(4, 5, 6, 8, 9);
    for (int seq = 1; seq <= seconds.length; seq++) {
      int second = seconds[seq - 1];
      road.arrives(
          lost.contains(seq) ? 1_980 : second,
          road.at(seq, second, 15 * Math.max(0, 1_440 - second)));
    }
    assertStaysIn("yard");
  }

  @ParameterizedTest
  @CsvSource({"362235894, true", "1, false"})
  void norThoseFromBeforeTheFirst(long firstSeq, boolean isTimed) {
    road.zone("yard", -100, 400, ZoneRules.DEFAULT);
    for (int n = 0; n < 14; n++) {
      Position row = road.at(firstSeq + n, 5 * n, 70 * (13 - n));
      road.arrives(
          n < 6 ? 80 : isTimed ? 66 : 5 * n, isTimed ? row : Trip.with(row, row.seq(), ABSENT));
    }
    assertStaysIn("yard");
  }

  /// The first numbers after a reboot are lost, or the counter resumes from a saved value.
  @ParameterizedTest
  @CsvSource({"5, 1, 20", "9, 1, 300", "4900, 1, 20", "5, 3, 0", "9, 6, 300"})
  void withNoTimesARestartIsHeardAtAnyNumber(long firstSeq, int batch, int pauseSeconds) {
    road.zone("yard", 2_000, 2_500, ZoneRules.DEFAULT);
    for (int n = 0; n < 78; n++) {
      boolean isAfter = n >= 18;
      long seq = isAfter ? firstSeq + n - 18 : 5_000 + n;
      road.arrives(
          2 * (n / batch * batch) + (isAfter ? pauseSeconds : 0),
          Trip.with(road.at(seq, 0, 50 * n), seq, ABSENT));
    }
    assertThat(road.visited()).containsExactly("yard");
    assertThat(road.trip.count(Counter.RESTARTS)).isOne();
    assertThat(road.trip.count(Counter.LATE)).isZero();
  }

  /// The last count passes its old number in the yard.
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 9, 1", "1, 9, 8", "5000, 5009, 1", "5000, 5009, 8", "1, 34, 1"})
  void alsoAtOneThatItHasUsed(long oldSeq, long firstSeq, int batch) {
    road.zone("yard", 1_295, 1_725, ZoneRules.DEFAULT);
    for (int n = 0; n < 90; n++) {
      boolean isAfter = n >= 50;
      long seq = isAfter ? firstSeq + n - 50 : oldSeq + n;
      road.arrives(
          isAfter ? 60 + (n - 50) / batch * batch : n,
          Trip.with(road.at(seq, 0, 21.5 * n), seq, ABSENT));
    }
    assertThat(road.visited()).containsExactly("yard");
    assertThat(road.trip.count(Counter.RESTARTS)).isOne();
  }

  @Test
  @KnownBug("untimed-restart-on-used-numbers-goes-deaf")
  void alsoIfItLosesItsOldLastNumber() {
    road.zone("yard", 5_050, 5_250, ZoneRules.DEFAULT);
    for (int n = 0; n < 70; n++) {
      long seq = n < 50 ? 1 + n : n - 4;
      if (n != 54) {
        road.arrives(n < 50 ? 5 * n : 5 * n + 30, Trip.with(road.at(seq, 0, 100 * n), seq, ABSENT));
      }
    }
    assertThat(road.visited()).containsExactly("yard");
  }

  @Test
  void butNotIfItOnlyRepeatsThem() {
    road.zone("yard", 195, 425, ZoneRules.DEFAULT);
    for (int n = 0; n < 50; n++) {
      Position row = Trip.with(road.at(1 + n, 0, 21.5 * n), 1 + n, ABSENT);
      road.arrives(n, row);
      if (n >= 8 && n < 40) {
        road.arrives(80 + n, row);
      }
    }
    assertThat(road.visited()).containsExactly("yard");
    assertThat(road.trip.count(Counter.RESTARTS)).isZero();
  }

  private void assertStaysIn(String zone) {
    Trip trip = road.play().seconds(4).seconds(100).seconds(1_000);
    assertThat(trip.count(Counter.RESTARTS)).isZero();
    assertThat(trip.alerts().getLast().type()).isEqualTo(Alert.Type.ENTER);
    assertThat(trip.alerts().getLast().zone()).isEqualTo(zone);
    assertThat(trip.engine.outcome().guesses()).isEmpty();
  }

  @Test
  void withNoSeqEachDroppedPositionGoesToItsOwnGap() {
    for (int seed = 0; seed < 200; seed++) {
      Road own = new Road();
      own.zones(5, 500);
      Random random = new Random(seed);
      for (int n = 0; n < 30; n++) {
        boolean isDropped = n > 5 && n < 26 && random.nextInt(5) < 2;
        own.arrives(isDropped ? 96 : 3 * n + random.nextDouble(0.3), own.at(ABSENT, 3 * n, 75 * n));
      }
      Trip trip = own.play().seconds(4).seconds(100).seconds(1_000);
      assertThat(trip.alerts())
          .as("seed %d", seed)
          .allMatch(alert -> alert.epoch() == 0 && alert.seq() == alert.timeMillis());
      assertThat(trip.engine.outcome().guesses()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void withNoSeqALongSleepInABatchIsNoLeapOfTheClock() {
    road.zone("yard", 9_000, 11_000, ZoneRules.DEFAULT);
    for (int n = 0; n < 13; n++) {
      double meters = n == 10 ? 10_000 : 3_000 * (n % 2);
      road.arrives(n == 10 ? 3_600 * 11 + 1.5 : 3_600 * n, road.at(ABSENT, 3_600 * n, meters));
    }
    road.trip.strict();
    assertThat(road.visited()).containsExactly("yard");
  }

  @Test
  void withNoTimesABacklogOfHundredsIsNoLeapOfTheCounter() {
    road.zone("yard", 2_995, 3_005, ZoneRules.DEFAULT).trip.strict();
    for (int seq = 1; seq <= 310; seq++) {
      Position row = Trip.with(road.at(seq, 0, 10 * seq), seq, ABSENT);
      road.arrives(seq > 10 && seq < 300 ? 30 * 300 + 10 + seq / 100 : 30 * seq, row);
    }
    assertThat(road.visited()).containsExactly("yard");
    assertThat(road.trip.count(Counter.LATE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLatePositionOfAnHourlyTrackerIsNotHeld(boolean counted) {
    road.zone("yard", -100, 100, ZoneRules.DEFAULT);
    int[] minutes = {0, 60, 70, 190, 250, 310, 370};
    for (int n = 0; n < minutes.length; n++) {
      road.arrives(
          n == 2 ? 90_010 : 90_000,
          road.at(counted ? n + 1 : ABSENT, 60 * minutes[n], n == 2 ? 0 : 3_000 + 700 * n));
    }
    assertThat(road.visited()).containsExactly("yard late");
    assertThat(road.trip.waits()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {360, 3_000})
  void aLongBacklogWithNoSeqIsSentTwice(int size) {
    List<Position> all = shuttle(false, size + 60, n -> 5 * n);
    Trip trip = road.trip.seconds(5L * all.size()).send(all.subList(0, 60)).seconds(8);
    trip.send(all.subList(60, all.size())).seconds(1).send(all.subList(60, all.size()));
    assertAsInOrder(all);
  }

  /// Three gateways each send their share twice, while waits stand still.
  @ParameterizedTest
  @CsvSource({"true, 300", "true, 3000", "false, 300", "false, 3000"})
  void anyNumberOfHeldPositionsKeepTheirOrder(boolean counted, int size) {
    for (int seed = 0; seed < 6_000 / size; seed++) {
      Random random = new Random(seed);
      Road own = new Road();
      own.zones(3, 500);
      List<Position> all = new ArrayList<>();
      double second = 0;
      for (int n = 0; n < size + 20; n++) {
        second += n > 20 && random.nextInt(8) == 0 ? random.nextDouble(0.1, 6) : 1;
        double meters = counted ? random.nextDouble(1_500) : 750 + 700 * Math.sin(second / 40);
        all.add(own.at(counted ? n + 1 : ABSENT, second, meters));
      }
      Trip trip = own.trip.strict().live(all.subList(0, 20)).seconds(4);
      trip.pass(Duration.ofSeconds((long) second - 20), Set.of(Trip.OPERATOR), Set.of());
      List<List<Position>> shares =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      all.subList(20, all.size()).forEach(row -> shares.get(random.nextInt(3)).add(row));
      for (int n = 0; n < 6; n++) {
        trip.pass(Duration.ofMillis(700), Set.of(Trip.OPERATOR), Set.of()).send(shares.get(n % 3));
      }
      assertAsInOrder(trip, all);
    }
  }

  /// The copies come when their hashes have been forgotten, and while the first are being judged.
  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void alsoIfTheirSharesAreSentAgainAtOnce(int apartMillis) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Road own = new Road();
      own.zones(3, 500);
      List<Position> all = new ArrayList<>();
      double second = 0;
      double meters = 0;
      for (int n = 0; n < 350; n++) {
        boolean stalls = n > 50 && n < 310 && random.nextInt(40) == 0;
        second = Math.max(n / 2.0 + (stalls ? 6 : random.nextDouble(0.125)), second + 0.1);
        meters = random.nextInt(4) == 0 ? random.nextDouble(1_500) : meters;
        all.add(own.at(n + 1, second, meters));
      }
      Trip trip = own.trip.strict().live(all.subList(0, 50));
      trip.pass(Duration.ofSeconds(150), Set.of(Trip.OPERATOR), Set.of());
      List<List<Position>> shares =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      all.subList(50, all.size()).forEach(row -> shares.get(random.nextInt(3)).add(row));
      for (int n = 0; n < 6; n++) {
        trip.pass(Duration.ofMillis(apartMillis), Set.of(), Set.of()).send(shares.get(n % 3));
      }
      assertAsInOrder(trip, all);
    }
  }

  /// A gateway deals a backlog out to its connections, and has to send one share again.
  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2", "8, 5"})
  void aBacklogInPartsKeepsTheOutagesWait(int connections, int retried) {
    List<Position> all = shuttle(true, 81, n -> 30 * n);
    Trip trip = road.trip.live(all.subList(0, 20)).live(all.subList(80, 81));
    List<List<Position>> shares = new ArrayList<>();
    for (int k = 0; k < connections; k++) {
      shares.add(
          IntStream.iterate(20 + k, n -> n < 80, n -> n + connections).mapToObj(all::get).toList());
    }
    Collections.swap(shares, retried, connections - 1);
    shares.subList(0, connections - 1).forEach(trip.seconds(1)::send);
    trip.seconds(5).send(shares.getLast());
    assertAsInOrder(all);
  }

  /// The floor is the oldest number that is yet to be sent. The counter wraps, or restarts.
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aFloorEndsNoWaitForAnotherCount(boolean wraps, boolean newestFirst) {
    List<Position> all = new ArrayList<>();
    for (Position row : shuttle(true, 120, n -> n)) {
      long n = row.seq() - 1;
      long seq = wraps ? (65_512 + n) % 65_536 : n < 25 ? n + 1 : n - 24;
      all.add(Trip.with(row, seq, row.timeMillis()));
    }
    List<Position> backlog = all.subList(12, 50);
    long oldest = backlog.getFirst().seq();
    Trip trip = road.trip.live(all.subList(0, 12));
    trip.live(all.subList(50, 53).stream().map(row -> row.withFloor(wraps ? oldest : 1)).toList());
    for (Position row : newestFirst ? backlog.reversed() : backlog) {
      long floor =
          !newestFirst
              ? row.seq()
              : wraps || row.timeMillis() < all.get(25).timeMillis() ? oldest : 1;
      trip.pass(Duration.ofMillis(20)).send(row.withFloor(floor));
    }
    trip.live(all.subList(53, 120));
    assertAsInOrder(all);
  }

  /// Events have a time and no number. One comes alone, and others amid an outage's backlog.
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 14, 50})
  void aRowWithNoSeqAmongNumberedOnesIsJudged(int oneIn) {
    List<Position> plain = shuttle(true, 200, n -> 5 * n);
    List<Position> all = new ArrayList<>();
    for (int n = 0, seq = 1; n < plain.size(); n++) {
      boolean isEvent = n > 8 && n % oneIn == 0;
      all.add(Trip.with(plain.get(n), isEvent ? ABSENT : seq++, plain.get(n).timeMillis()));
    }
    Trip trip = road.trip.live(all.subList(0, 90)).live(all.subList(121, 123));
    trip.send(all.subList(90, 121)).live(all.subList(123, 200));

    Road twin = new Road();
    twin.zones(3, 500);
    assertThat(crossings(trip)).isEqualTo(crossings(twin.trip.strict().live(plain)));
    assertThat(trip.count(Counter.LATE) + trip.count(Counter.WILD)).isZero();
  }

  @Test
  @KnownBug("rows-with-no-seq-among-numbered-ones")
  void alsoIfTheNextNumberOvertakesIt() {
    road.zone("yard", -100, 100, ZoneRules.DEFAULT).trip.strict();
    for (int n = 0; n < 20; n++) {
      long seq = n == 10 ? ABSENT : n < 10 ? n + 1 : n;
      road.arrives(n == 10 ? 30 * 11 + 1.5 : 30 * n, road.at(seq, 30 * n, n == 10 ? 0 : 300));
    }
    assertThat(road.visited()).containsExactly("yard");
  }

  @Test
  @KnownBug("a-backlog-at-its-own-pace-passes-for-live")
  void withNoSeqABacklogThatComesAtItsOwnPaceBeginsNoEpoch() {
    road.zone("yard", -100, 100, ZoneRules.DEFAULT);
    for (int n = 0; n < 100; n++) {
      double meters = n < 30 ? 1_000 + 30 * n : n > 60 ? 0 : 30 * (60 - n);
      road.arrives(n < 30 ? 15_000 + 10 * n : 10 * n, road.at(ABSENT, 10 * n, meters));
    }
    assertStaysIn("yard");
  }

  private static List<String> crossings(Trip trip) {
    return trip.seconds(4).alerts().stream()
        .map(alert -> alert.type() + alert.zone() + alert.timeMillis())
        .toList();
  }

  /// To and fro through three zones.
  private List<Position> shuttle(boolean counted, int count, IntToDoubleFunction secondOf) {
    road.zones(3, 500);
    road.trip.strict();
    return IntStream.range(0, count)
        .mapToObj(
            n ->
                road.at(
                    counted ? n + 1 : ABSENT,
                    secondOf.applyAsDouble(n),
                    750 + 700 * Math.sin(n / 7.0)))
        .toList();
  }

  private void assertAsInOrder(List<Position> all) {
    assertAsInOrder(road.trip, all);
  }

  private static void assertAsInOrder(Trip trip, List<Position> all) {
    Road twin = new Road();
    twin.zones(3, 500);
    twin.trip.strict().live(all);
    assertThat(lines(trip)).hasSizeGreaterThan(10).isEqualTo(lines(twin.trip));
    assertThat(trip.engine.outcome().guesses()).isEmpty();
  }

  private static List<String> lines(Trip trip) {
    return trip.seconds(4).seconds(100).seconds(100).alerts().stream().map(Trip::line).toList();
  }
}
