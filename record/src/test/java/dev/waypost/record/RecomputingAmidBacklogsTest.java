package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/// A [Shuttle]'s last minute is recomputed again and again, while its backlogs come and retention
/// follows 200 s behind. `-Dwaypost.trips=N` tries more trucks.
class RecomputingAmidBacklogsTest {
  @TempDir Path folder;

  /// In the last three, a late position lies beside an exit that a cold filter moves.
  static IntStream seeds() {
    int first = Integer.getInteger("waypost.firstTrip", 0);
    return IntStream.concat(
        IntStream.range(first, first + Integer.getInteger("waypost.trips", 3)),
        IntStream.of(11, 31, 36));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itSpoilsNoVisitAndNamesOnlyStaysThatGoOn(int seed) throws IOException {
    var truck = new Shuttle(seed);
    LoneShard shard = Story.shardWith(folder, Shuttle.zones());
    var byMoment =
        truck.withBacklogs().stream()
            .collect(groupingBy(each -> each.millis() / (10 * SECOND), TreeMap::new, toList()));
    for (List<Delivery> some : byMoment.values()) {
      shard.deliver(some).history().cut();
      shard.dropPositions(shard.nowMillis() - 200 * SECOND);
      Recomputation job = Jobs.begin(shard, shard.nowMillis() - MINUTE, shard.nowMillis() + 1);
      assertThat(Jobs.apply(shard, job).named())
          .allMatch(stretch -> stretch.cause() == Unjudged.Cause.STAY_GOES_ON);
    }

    LoneShard twin =
        Story.shardWith(folder, Shuttle.zones()).deliver(Delivery.timely(truck.positions));
    assertThat(billOf(shard)).containsExactlyInAnyOrderElementsOf(billOf(twin));
  }

  /// Nothing follows them, as the truck's link has failed again.
  @ParameterizedTest
  @CsvSource({"true, 25", "false, 25", "true, 600"})
  void latePositionsThatComeAtTheirOwnPaceAreNoStepOfTheClock(boolean counts, int secondsLate)
      throws IOException {
    var van = new Van(folder);
    van.shard.edit(Van.DOCK);
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      long millis = START_MILLIS + 2 * SECOND * i;
      long seq = counts ? i + 1 : Position.ABSENT;
      Position row =
          Position.of(OPERATOR, Story.DEVICE, seq, millis, Town.lat(0), Town.lon(20 * i - 290));
      all.add(new Delivery(row, millis + (i == 20 || i == 21 ? secondsLate * SECOND : 0)));
    }
    van.shard.deliver(all);

    assertThat(van.recompute()).isEmpty();
    assertThat(billOf(van.shard)).singleElement().asString().endsWith("-42000 less 0");
  }

  private static List<String> billOf(LoneShard shard) throws IOException {
    return shard.settle().visits().stream().map(RecomputingAmidBacklogsTest::bill).toList();
  }

  private static String bill(Visit visit) {
    return Trial.times(visit) + " less " + visit.unobservedMillis() / SECOND;
  }
}
