package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Erratic.Road;
import dev.waypost.engine.Erratic.Sent;
import dev.waypost.engine.tick.Delay;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// No [Erratic] tracker goes deaf, and no replay alerts twice. Each position lies in a zone of its
/// own, so the enters show which were judged. For a long run, add `-Dseeds=5000`.
class DeafnessTest {
  private static final int MOST_LOST_IN_A_ROW = 4;

  /// Each has a coincidence that few seeds have, such as a retry across a small step of the clock.
  private static final long[] RARE_SEEDS = {
    834,
    1354,
    1633,
    2905,
    2995,
    3573,
    6578,
    7290,
    7646,
    8131,
    10_734,
    14_666,
    21_648,
    39_591,
    105_168,
    35_880,
    37_633,
    108_368,
    111_420,
    113_564,
    113_943,
    117_078,
    300_090,
    302_339,
    304_214,
    1_017_090,
    1_026_340,
    1_051_769,
    1_062_717,
    1_062_770,
    1_087_569,
    1_122_671,
    1_135_205,
    1_170_478,
    2_010_114,
    2_031_121,
    2_048_982,
    2_087_529,
    2_120_942,
    2_142_435,
    3_006_640,
    3_026_243,
    3_027_559,
    4_045_288,
    4_052_603,
    4_017_452,
    5_061_164,
    7_045_027,
    1103,
    1193,
    1401,
    1742,
    1763,
    2010,
    2116,
    2295,
    2801,
    2828,
    3587,
    4187,
    4433,
    4896,
    4948,
    8544,
    9489,
    10_291,
    10_433,
    11_136,
    17_690,
    18_539,
    21_776,
    23_804,
    49_994,
    23_256,
    100_837,
    919_882,
    901_369,
    906_220,
    114_243,
    907_642,
    903_893,
    1_501_292,
    1_501_426,
    1_503_130,
    1_504_659,
    1_510_561,
    1_513_235,
    3_007_047,
    3_016_536,
    3_029_541,
    3_031_112,
    3_032_093,
    3_032_811,
    3_032_853,
    3_055_326,
    9_001_531,
    9_013_822,
    9_200_068,
    9_200_941,
    30_000_336
  };

  enum Replays {
    NONE,
    AT_THE_END,
    ON_THE_WAY,
    /// There are none, but the clock of the waits keeps falling behind and catching up.
    NONE_WHILE_WE_LAG,
    /// There are none, but twice we take nothing for 5 s, and what was sent then comes at once.
    NONE_WHILE_WE_STALL
  }

  @Test
  void aDeviceIsHeardAgainWithinFivePositions() {
    check(Replays.NONE);
  }

  @Test
  void sendingItAllAgainIsHarmless() {
    check(Replays.AT_THE_END);
  }

  @Test
  void soAreRetriesOnTheWay() {
    check(Replays.ON_THE_WAY);
  }

  @Test
  void ourOwnDelaysMakeNoDeviceDeaf() {
    check(Replays.NONE_WHILE_WE_LAG);
  }

  @Test
  void norDoTheyChangeItsEpochsAndNumbers() {
    for (long seed :
        new long[] {
          1_033, 1_155, 1_318, 1_390, 1_742, 1_807, 2_160, 2_161, 2_002_070, 2_003_635, 2_007_091,
          2_021_778, 2_028_134
        }) {
      assertThat(marks(seed, Replays.NONE_WHILE_WE_LAG))
          .as("seed %d", seed)
          .isEqualTo(marks(seed, Replays.NONE));
    }
  }

  @Test
  void norDoesAStallThatBunchesItsPositions() {
    checkStalls(9_000_060, 9_000_165, 9_000_220, 9_000_879, 9_001_823);
  }

  @Test
  void evenIfTheyLookLikeCopies() {
    checkStalls(9_005_092, 9_007_269);
  }

  @Test
  void aRetryAcrossARestartIsNoStepAlongAWindingRoad() {
    assertThat(
            LongStream.of(1_500_727, 1_500_905)
                .mapToObj(seed -> fault(seed, Road.WINDING, Replays.ON_THE_WAY)))
        .containsOnly("");
  }

  @Test
  void positionsWithOneNumberAndOneTimeStayInOrderThere() {
    assertThat(fault(9_001_569, Road.WINDING, Replays.NONE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "30002870, STRAIGHT, NONE",
    "30000769, WINDING, NONE",
    "30000233, STRAIGHT, AT_THE_END"
  })
  void oneFaultStraightAfterAnotherLosesNoPosition(long seed, Road road, Replays replays) {
    assertThat(fault(seed, road, replays)).isEmpty();
  }

  private static void checkStalls(long... seeds) {
    for (long seed : seeds) {
      assertThat(marks(seed, Replays.NONE_WHILE_WE_STALL))
          .as("seed %d", seed)
          .isEqualTo(marks(seed, Replays.NONE));
    }
  }

  private static List<String> marks(long seed, Replays replays) {
    return play(new Erratic(seed), replays, new Random(seed)).stream()
        .map(each -> "%s %s %d:%d".formatted(each.type(), each.zone(), each.epoch(), each.seq()))
        .toList();
  }

  @Test
  void aClockThatSticksJustBeforeTheFirstPositionIsNoBacklog() {
    Trip trip = Trip.nearA().strict();
    trip.seconds(3).send(Trip.at(Trip.OUT, Position.ABSENT, Trip.START_MILLIS + 3_000));
    for (int i = 0; i < 25; i++) {
      Trip.Place place = i < 20 ? Trip.OUT : Trip.IN.east(i);
      trip.seconds(10).send(Trip.at(place, Position.ABSENT, Trip.START_MILLIS));
    }
    assertThat(trip.seconds(5).alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  private static void check(Replays replays) {
    List<String> faults =
        LongStream.concat(Story.seeds(120), LongStream.of(RARE_SEEDS))
            .mapToObj(seed -> fault(seed, Road.STRAIGHT, replays))
            .filter(fault -> !fault.isEmpty())
            .toList();
    assertThat(faults).isEmpty();
  }

  static boolean isHeardAmidRetries(long seed, Trip trip) {
    return faultOf(seed, Road.STRAIGHT, Replays.ON_THE_WAY, trip).isEmpty();
  }

  private static String fault(long seed, Road road, Replays replays) {
    return faultOf(seed, road, replays, new Trip());
  }

  private static String faultOf(long seed, Road road, Replays replays, Trip trip) {
    Erratic tracker = new Erratic(seed, road);
    List<Integer> judged =
        play(tracker, replays, new Random(seed), trip).stream()
            .filter(alert -> alert.type() == Alert.Type.ENTER)
            .map(alert -> Integer.parseInt(alert.zone()))
            .toList();
    int last = -1;
    for (int i = 0; i <= judged.size(); i++) {
      int next = i < judged.size() ? judged.get(i) : Erratic.POSITIONS;
      if (next <= last || next - last - 1 > MOST_LOST_IN_A_ROW) {
        Sent at = tracker.sent.get(next <= last ? next : last + 1);
        return "%n-Dseed=%d -Dseeds=1: %d was judged %s %d (%s)"
            .formatted(
                seed, next, judged.indexOf(next) < i ? "again, after" : "after", last, at.spell());
      }
      last = next;
    }
    return "";
  }

  static List<Alert> play(Erratic tracker, Replays replays, Random random) {
    return play(tracker, replays, random, new Trip());
  }

  private static List<Alert> play(Erratic tracker, Replays replays, Random random, Trip trip) {
    trip.strict()
        .edit(
            IntStream.range(0, Erratic.POSITIONS)
                .mapToObj(number -> zone(number, tracker.road.place(number)))
                .toArray(Zone[]::new));
    int stallAt = replays == Replays.NONE_WHILE_WE_STALL ? random.nextInt(80) : -1;
    for (Sent each : tracker.sent) {
      if (replays == Replays.NONE_WHILE_WE_LAG) {
        long leadMillis = random.nextInt(3) == 0 ? random.nextInt(3_000) : 0;
        trip.delays = Map.of(Trip.OPERATOR, new Delay(0, leadMillis, leadMillis));
      }
      trip.pass(Duration.ofMillis(Math.max(0, each.arrivalMillis() - trip.wallMillis)));
      if (each.number() % 80 == stallAt) {
        trip.pass(Duration.ofSeconds(5), Set.of(Trip.OPERATOR), Set.of());
      }
      trip.send(each.position());
      if (replays == Replays.ON_THE_WAY && random.nextInt(10) == 0) {
        int from = Math.max(0, each.number() - random.nextInt(random.nextBoolean() ? 3 : 12));
        trip.send(
            tracker.sent.subList(from, each.number() + 1).stream().map(Sent::position).toList());
      }
    }
    if (replays == Replays.AT_THE_END) {
      trip.seconds(random.nextInt(100)).send(tracker.sent.stream().map(Sent::position).toList());
      for (Sent each : tracker.sent) {
        trip.pass(Duration.ofMillis(tracker.intervalMillis)).send(each.position());
      }
    }
    List<Alert> alerts = trip.pass(Duration.ofHours(1)).alerts();
    SimulationTest.checkPromises(alerts);
    return alerts;
  }

  private static Zone zone(int number, Trip.Place place) {
    return Trip.zone(
        Integer.toString(number), Shape.circle(place.lon(), place.lat(), Erratic.STEP_METERS / 3));
  }
}
