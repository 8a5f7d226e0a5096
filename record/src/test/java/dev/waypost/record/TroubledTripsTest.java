package dev.waypost.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.record.Reviewer.Thrift;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// However a trip's positions are delayed, repeated and shuffled, it ends with the visits that it
/// has when they come in time, and the feed of changes adds up to them.
///
/// `-Dwaypost.trips=N` and `-Dwaypost.firstTrip=N` choose other trips.
class TroubledTripsTest {
  private static final int TRIPS = Integer.getInteger("waypost.trips", 200);
  private static final int FIRST = Integer.getInteger("waypost.firstTrip", 0);

  @TempDir Path folder;

  @Test
  void endWithTheVisitsThatTheyWouldHaveHadInTime() {
    Trial trial =
        new Trial(folder, Delivery::troubled, _ -> {})
            .inEveryDetail()
            .run(IntStream.range(FIRST, FIRST + TRIPS));
    assertThat(trial.wrong).isEmpty();
  }

  @Test
  void alsoIfABacklogIsResentOrHidesASilenceOrSeemsLiveByChance() {
    IntStream trips =
        IntStream.of(229, 1458, 1655, 1826, 1947, 10478, 10550, 4970, 7532, 9128, 12647);
    assertThat(new Trial(folder, Delivery::troubled, _ -> {}).run(trips).wrong).isEmpty();
  }

  @Test
  void alsoIfTheEngineTakesTheirBacklogForANewClock() {
    IntStream trips =
        IntStream.of(
            690, 755, 868, 1255, 1588, 1621, 1744, 1786, 10095, 10501, 10569, 10773, 10810, 10816,
            10989, 11107, 11522, 11694, 2416, 3532, 500055, 540, 1028, 1696, 1822, 1838);
    assertThat(new Trial(folder, Delivery::troubled, _ -> {}).run(trips).wrong).isEmpty();
  }

  /// Their visits are not promised to be right, so the trial's own checks are all that hold.
  @Test
  void withUnsoundTimesTheyStillSettleAndTheFeedAddsUp() {
    Trial trial =
        new Trial(
                folder,
                (trip, random) -> Delivery.garbled(Delivery.troubled(trip, random), random),
                _ -> {})
            .run(IntStream.range(FIRST, FIRST + TRIPS / 2));
    assertThat(trial.counts).containsKeys("JUDGED", "GIVEN_UP");
  }

  @Test
  void aWrongClockOrCounterAloneLeavesTheVisitsAsTheEngineHasThem() {
    Trial trial =
        new Trial(
            folder, (trip, random) -> Delivery.garbled(Delivery.timely(trip), random), _ -> {});
    IntStream rare =
        IntStream.of(
            530, 903, 1030, 1174, 1377, 1773, 1919, 1969, 2633, 2772, 3293, 3551, 3967, 6510,
            911074);
    trial
        .withNothingLate()
        .run(IntStream.concat(IntStream.range(FIRST, FIRST + TRIPS), rare).distinct());
    assertThat(trial.wrong).isEmpty();
  }

  @Test
  void alsoIfAShuffledBacklogSeemsLiveAndItsSleepANewClock() {
    Trial trial = new Trial(folder, Delivery::troubled, _ -> {});
    assertThat(trial.run(IntStream.of(4_200_803)).wrong).isEmpty();
  }

  /// The engine judges every position of these, so none is late. It takes a sleep for a new clock
  /// in 260 and 1937, misses an edit's silence in 813, and puts two counts in the wrong order in
  /// 1221.
  @Test
  void alsoIfTheEngineMisreadsABacklogThatItHasWaitedFor() {
    Trial trial = new Trial(folder, Delivery::shuffledFromTheStart, _ -> {});
    assertThat(trial.run(IntStream.of(260, 813, 1221, 1937)).wrong).isEmpty();
  }

  /// In time, our clock fires the customer's linger at 120 s. So the exit is not dated back to the
  /// position in the margin, at 126 s.
  @Test
  void alsoIfASilentLingerFallsDueInABacklogJustBeforeTheExit() throws IOException {
    List<Delivery> backlog = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      double lon = Town.lon(1000 - 112 * Math.max(0, i - 8));
      long millis = Town.START_MILLIS + 14_000L * i;
      var position = Position.of(Town.OPERATOR, "van", i + 1, millis, Town.lat(0), lon);
      backlog.add(new Delivery(position, Town.START_MILLIS + 300_000));
    }
    var timely = Delivery.timely(backlog.stream().map(Delivery::position).toList());
    for (List<Delivery> deliveries : List.of(timely, backlog)) {
      var shard = new LoneShard(Town.zones(), Files.createTempDirectory(folder, "shard"));
      assertThat(shard.deliver(deliveries).settle().visits())
          .map(Trial::times)
          .contains("customer 0-140000");
    }
  }

  /// In 92 a backlog comes just after its wait, in 44 a review comes before the engine has reached
  /// it, in 223 reviews come amid it, and in 335 some of it is only overtaken. In 2117 a run
  /// without it does not find the stay.
  @Test
  void longStaysEndWithTheirUnobservedTimeToo() {
    Trial trial = new Trial(folder, Delivery::troubled, _ -> {}).ofLongTrips().inEveryDetail();
    assertThat(trial.run(IntStream.of(44, 92, 223, 335, 2117)).wrong).isEmpty();
  }

  @Test
  void aTruckThatSeldomReportsIsNotMovedInsideByAColdRun() {
    Trial trial = new Trial(folder, Delivery::troubled, _ -> {}).ofLongTrips();
    assertThat(trial.run(IntStream.of(424)).wrong).isEmpty();
  }

  @Test
  void aBacklogWithNoCounterIsReviewedThoughTheEngineSawNoGapThere() {
    Trial trial = new Trial(folder, Delivery::troubled, _ -> {}).ofLongTrips().inEveryDetail();
    assertThat(trial.run(IntStream.of(1275)).wrong).isEmpty();
  }

  @Test
  void alsoIfStragglersMoveTheirVisits() {
    Trial trial = new Trial(folder, Delivery::stragglingOnTheMove, _ -> {});
    assertThat(trial.inEveryDetail().run(IntStream.range(FIRST, FIRST + TRIPS)).wrong).isEmpty();
  }

  @Test
  void andOnABusyNodeToo() {
    Trial trial =
        new Trial(folder, Delivery::stragglingOnTheMove, shard -> shard.thrift = Thrift.MOST);
    assertThat(trial.inEveryDetail().run(IntStream.range(FIRST, FIRST + TRIPS)).wrong).isEmpty();
  }

  @Test
  void reviewingWatchedDevicesSeldomLeavesNoVisitWrong() {
    Trial trial = new Trial(folder, Delivery::straggling, shard -> shard.thrift = Thrift.SOME);
    assertThat(trial.run(IntStream.range(FIRST, FIRST + TRIPS)).wrong).isEmpty();
  }

  @Test
  void aBusyNodeLetsStragglersWaitAndLeavesNoneOut() {
    Trial trial = new Trial(folder, Delivery::straggling, shard -> shard.thrift = Thrift.MOST);
    IntStream rare = IntStream.of(358, 979, 1109);
    assertThat(
            trial.run(IntStream.concat(IntStream.range(FIRST, FIRST + TRIPS), rare).distinct())
                .wrong)
        .isEmpty();
  }
}
