package dev.waypost.engine;

import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What waits for a gap that nothing shows is little, and is soon let go.
class HiddenGapTest {
  @ParameterizedTest
  @ValueSource(longs = {1_000, 30_000})
  void aCounterThatSkipsByChanceHoldsOnlyItsLastFewSeconds(long stepMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Trip trip = skipByChance(seed, stepMillis);
      assertThat(trip.seconds(4).count(Counter.HELD)).isZero();
      assertThat(trip.count(Counter.LATE)).isLessThanOrEqualTo(9);
      assertThat(trip.count(Counter.GAPS_GIVEN_UP)).isLessThan(15);
    }
  }

  @Test
  void noneOfItsPositionsIsLate() {
    for (int seed = 0; seed < 20; seed++) {
      Trip trip = skipByChance(seed, 1_000);
      assertThat(trip.count(Counter.HELD)).isPositive();
      assertThat(trip.seconds(4).count(Counter.LATE)).isZero();
    }
  }

  @Test
  void norIsAnyOfARecording() {
    assertThat(skipByChance(0, 30_000).seconds(4).count(Counter.LATE)).isZero();
  }

  /// A position comes each second. Every tenth is timed just before the last, at a skipped number.
  private static Trip skipByChance(int seed, long stepMillis) {
    Trip trip = Trip.nearA();
    Random random = new Random(seed);
    long seq = 0;
    for (int round = 0; round < 90; round++) {
      long millis = Trip.START_MILLIS + 91_000 + (round - 90) * stepMillis;
      boolean fills = round % 10 == 5;
      seq += fills ? 0 : 5 + random.nextInt(50);
      trip.seconds(1)
          .send(
              fills
                  ? Trip.at(OUT, seq - 1, millis - stepMillis * 31 / 30)
                  : Trip.at(OUT, seq, millis));
      assertThat(trip.count(Counter.HELD)).isLessThanOrEqualTo(7);
    }
    return trip;
  }

  /// A position comes each second. Every tenth is timed just before the last, at a skipped number.
  @Test
  void aRecordingLosesNoneAndHoldsNoMoreWhileItsRestIsRefused() {
    Trip trip = Trip.nearA();
    Random random = new Random(1);
    long seq = 0;
    long millis = Trip.START_MILLIS - 120 * 30_000L;
    for (int round = 0; round < 90; round++) {
      boolean fills = round % 10 == 5;
      seq += fills ? 0 : 5 + random.nextInt(50);
      millis += fills ? 0 : 30_000;
      (round < 20 ? trip.seconds(1) : trip.storm(1))
          .send(fills ? Trip.at(OUT, seq - 1, millis - 1_000) : Trip.at(OUT, seq, millis));
      assertThat(trip.count(Counter.HELD)).isLessThanOrEqualTo(7);
    }
    assertThat(trip.seconds(4).count(Counter.HELD)).isZero();
    assertThat(trip.count(Counter.LATE)).isZero();
    assertThat(trip.count(Counter.DUPLICATES)).isZero();
  }
}
