package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Workday.Fault;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Over the trips of each generator, none is both misjudged and unnamed, no sound one is named, and
/// few faulty ones are.
class NamingTest {
  private static final long FIRST_SEED = 61_000_000;
  private static final int MOST_NAMED_PERCENT = 2;

  private record Result(long seed, boolean sound, boolean right, boolean named) {
    Result(long seed, boolean sound, boolean right, Trip played) {
      this(seed, sound, right, !played.engine.outcome().guesses().isEmpty());
    }
  }

  @Test
  void uploads() {
    check(
        8_000,
        seed -> {
          var logbook = new Logbook(seed);
          return new Result(seed, true, logbook.isJudgedRightly(), logbook.trip());
        });
  }

  /// Having no counter is no fault here.
  @Test
  void journeys() {
    check(
        6_000,
        seed -> {
          var journey = new Journey(seed, Journey.Route.STRAIGHT);
          boolean sound = journey.faults() == (journey.count == Journey.Count.NONE ? 1 : 0);
          var trip = new Trip();
          return new Result(seed, sound, JourneyTest.isJudgedRightly(seed, trip), trip);
        });
  }

  @ParameterizedTest
  @EnumSource
  void workdays(Fault fault) {
    check(
        1_500,
        seed -> {
          var trip = new Trip();
          boolean right = WorkdayTest.isJudgedRightly(new Workday(seed, fault), trip);
          return new Result(seed, fault == Fault.NONE, right, trip);
        });
  }

  @Test
  void erraticTrackers() {
    check(
        500,
        seed -> {
          var trip = new Trip();
          return new Result(seed, false, DeafnessTest.isHeardAmidRetries(seed, trip), trip);
        });
  }

  private static void check(int count, LongFunction<Result> play) {
    List<Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + count).parallel().mapToObj(play).toList();
    long faulty = results.stream().filter(each -> !each.sound).count();

    assertThat(results).filteredOn(each -> !each.right && !each.named).isEmpty();
    assertThat(results).filteredOn(each -> each.sound && each.named).isEmpty();
    assertThat(results)
        .filteredOn(Result::named)
        .hasSizeLessThanOrEqualTo((int) (faulty * MOST_NAMED_PERCENT / 100));
  }
}
