package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Workday.Fault;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Over the trips of each generator, each mistake lies in a stretch that is named, no sound trip is
/// named, and few faulty ones are.
class NamingTest {
  private static final long FIRST_SEED = 61_000_000;
  private static final int MOST_NAMED_PERCENT = 2;

  private record Result(boolean sound, Scored scored) {}

  @Test
  void uploads() {
    check(
        8_000,
        seed -> {
          var logbook = new Logbook(seed);
          return new Result(
              true, Scored.of("seed " + seed, logbook.isJudgedRightly(), logbook.trip()));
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
          return new Result(sound, JourneyTest.score(seed, JourneyTest.Variant.STREETS));
        });
  }

  @ParameterizedTest
  @EnumSource
  void workdays(Fault fault) {
    check(1_500, seed -> new Result(fault == Fault.NONE, WorkdayTest.score(seed, fault)));
  }

  @Test
  void erraticTrackers() {
    check(
        500,
        seed -> {
          var trip = new Trip();
          return new Result(
              false, Scored.of("seed " + seed, DeafnessTest.isHeardAmidRetries(seed, trip), trip));
        });
  }

  private static void check(int count, LongFunction<Result> play) {
    List<Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + count).parallel().mapToObj(play).toList();
    long faulty = results.stream().filter(each -> !each.sound).count();

    assertThat(results).filteredOn(each -> each.scored.hasUnnamedMistake()).isEmpty();
    assertThat(results).filteredOn(each -> each.sound && !each.scored.named().isEmpty()).isEmpty();
    assertThat(results)
        .filteredOn(each -> !each.scored.named().isEmpty())
        .hasSizeLessThanOrEqualTo((int) (faulty * MOST_NAMED_PERCENT / 100));
  }
}
