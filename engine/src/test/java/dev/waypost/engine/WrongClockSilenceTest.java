package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Alert;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A device that reports is not silent, whatever its clock says.
class WrongClockSilenceTest {
  private final Road road = new Road();

  private static void watch(Road road, int seconds) {
    road.trip.zones.configure(
        new OperatorSettings(Trip.OPERATOR, false, 0, seconds * 1_000L, 60_000));
  }

  @Test
  void notIfItWasSetBackDuringAPause() {
    watch(road, 55);
    for (int i = 0; i < 40; i++) {
      int second = 2 * i + (i > 8 ? 48 : 0);
      road.arrives(second, road.at(i + 1L, second - (i > 8 ? 35.0 : 0), 40.0 * i));
    }
    road.play().expect().seconds(56).expect("silent 40 presumed");
  }

  @Test
  void norIfItIsFastAndABacklogOnceShowedOurTime() {
    watch(road, 20);
    for (int second = 0; second <= 85; second += second < 40 ? 2 : 15) {
      road.arrives(
          second > 12 ? Math.max(second, 26) : second,
          road.at(ABSENT, second + 70.0, 10.0 * Math.min(second, 42)));
    }
    road.play().seconds(1).expect();
  }

  @ParameterizedTest
  @EnumSource
  void norHoweverItCountsAndSendsAsItsClockSteps(Workday.Count count) {
    List<String> silent = new ArrayList<>();
    for (int batch : new int[] {1, 3, 7}) {
      for (int errorSeconds : new int[] {-7_200, -300, -45, 45, 300, 7_200}) {
        for (int wrong : new int[] {2, 9, 99}) {
          for (int fastSeconds : new int[] {0, 100}) {
            if (!reboot(
                    count, batch, i -> fastSeconds + (i >= 19 && i < 19 + wrong ? errorSeconds : 0))
                .isEmpty()) {
              silent.add(
                  "%d s fast, %d at a time, %d out by %d s"
                      .formatted(fastSeconds, batch, wrong, errorSeconds));
            }
          }
        }
      }
    }
    assertThat(silent).isEmpty();
  }

  /// The alerts of a tracker that takes a position every 2 s, and starts a new count at its 20th.
  private static List<Alert> reboot(Workday.Count count, int batch, IntUnaryOperator errorSeconds) {
    Road road = new Road();
    watch(road, 20);
    long seq = 30_000;
    for (int i = 0; i < 84; i++) {
      seq = i == 19 ? 1 : seq;
      road.arrives(
          2.0 * (i - i % batch + batch - 1),
          road.at(
              count == Workday.Count.NONE ? ABSENT : seq,
              2.0 * i + errorSeconds.applyAsInt(i),
              20.0 * i));
      seq +=
          count == Workday.Count.BY_TEN
              ? 10
              : count == Workday.Count.SKIPPING ? new int[] {1, 2, 1, 3}[i % 4] : 1;
    }
    return road.play().alerts();
  }

  @Test
  void norIfItShowsOnlyWholeMinutes() {
    watch(road, 20);
    for (int i = 119; i >= 0; i--) {
      road.arrives(2.0 * (i - i % 6 + 5), road.at(10L * i + 1, 2.0 * (i - i % 30), 40.0 * i));
    }
    road.play().expect();
  }

  @Test
  void norIfItLeapsAheadForAFewPositions() {
    watch(road, 8);
    for (int i = 0; i < 40; i++) {
      road.arrives(5.0 * i, road.at(ABSENT, 5.0 * i + (i >= 20 && i < 23 ? 7_200 : 0), 60.0 * i));
    }
    road.play().expect();
  }
}
