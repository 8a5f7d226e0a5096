package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A device with no `seq` sends its present, and then an old history that jumps away and back.
class JumpyHistoryTest {
  @ParameterizedTest
  @CsvSource({"10,100,100,222", "10,1,100,222", "1000,100,3,222", "10000,100,1,5000"})
  void itIsLateAndNoNewClock(int stepMillis, int from, int away, int meters) {
    Trip trip = Trip.nearA().send(track(Duration.ofSeconds(70), 7, 10_000, _ -> 0)).seconds(30);
    trip.send(
        track(
            Duration.ofDays(100), 300, stepMillis, i -> i >= from && i < from + away ? meters : 0));
    assertThat(trip.seconds(200).count(Counter.LATE)).isEqualTo(300);
    assertThat(trip.alerts()).isNotEmpty().allMatch(alert -> alert.epoch() == 0);
  }

  private static List<Position> track(
      Duration ago, int count, long stepMillis, IntToDoubleFunction meters) {
    long start = Trip.START_MILLIS - ago.toMillis();
    return IntStream.range(0, count)
        .mapToObj(
            i -> Trip.at(Trip.IN.east(meters.applyAsDouble(i)), ABSENT, start + i * stepMillis))
        .toList();
  }
}
