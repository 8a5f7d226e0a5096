package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A tracker with no `seq` sends one batch by a clock that is nine hours fast, and the next by one
/// that has been corrected.
class CorrectedClockTest {
  private static final Trip.Place AWAY = Trip.IN.east(200);

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 10, 15, 20, 29, 58, 70, 300, 3_000})
  void theNextBatchIsJudgedHoweverLongItTakesToCome(int seconds) {
    assertHeard(correctedAfter(seconds));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 29, 70})
  void andIfWeAreDownWhileItIsHeld(int seconds) {
    Trip trip = correctedAfter(seconds).seconds(2);
    trip.wallMillis += 70_000;
    assertHeard(trip);
  }

  private static Trip correctedAfter(int seconds) {
    Trip trip = Trip.nearA();
    long correctionMillis = Duration.ofHours(9).toMillis();
    trip.timeMillis += correctionMillis - 96_000;
    trip.send(withoutSeq(trip.record(AWAY, 8)));
    tick(trip, seconds);
    trip.timeMillis -= correctionMillis;
    return trip.send(withoutSeq(Trip.join(trip.record(Trip.IN, 6), trip.record(AWAY, 6))));
  }

  private static void assertHeard(Trip trip) {
    tick(trip, 120);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
    assertThat(trip.count(Counter.LATE)).isZero();
  }

  private static void tick(Trip trip, int seconds) {
    for (int second = 0; second < seconds; second++) {
      trip.seconds(1);
    }
  }

  private static List<Position> withoutSeq(List<Position> positions) {
    return positions.stream().map(Trip::withoutSeq).toList();
  }
}
