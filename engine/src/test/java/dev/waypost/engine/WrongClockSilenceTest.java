package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.testing.KnownBug;
import org.junit.jupiter.api.Test;

/// A device that reports is not silent, whatever its clock says.
class WrongClockSilenceTest {
  private final Road road = new Road();

  private void watch(int seconds) {
    road.trip.zones.configure(
        new OperatorSettings(Trip.OPERATOR, false, 0, seconds * 1_000L, 60_000));
  }

  @Test
  void notIfItWasSetBackDuringAPause() {
    watch(55);
    for (int i = 0; i < 40; i++) {
      int second = 2 * i + (i > 8 ? 48 : 0);
      road.arrives(second, road.at(i + 1L, second - (i > 8 ? 35.0 : 0), 40.0 * i));
    }
    road.play().expect().seconds(56).expect("silent 40 presumed");
  }

  @Test
  void norIfItIsFastAndABacklogOnceShowedOurTime() {
    watch(20);
    for (int second = 0; second <= 85; second += second < 40 ? 2 : 15) {
      road.arrives(
          second > 12 ? Math.max(second, 26) : second,
          road.at(ABSENT, second + 70.0, 10.0 * Math.min(second, 42)));
    }
    road.play().seconds(1).expect();
  }

  @Test
  @KnownBug("reboot-with-skipping-counter-false-silent")
  void norIfItGoesBackAsACounterThatSkipsRestarts() {
    watch(20);
    for (int i = 0; i < 90; i++) {
      road.arrives(
          2.0 * i,
          road.at(
              (i < 19 ? 30_000L : -31L) + i / 4 * 7L + new int[] {0, 1, 3, 4}[i % 4],
              2.0 * i - (i < 19 ? 0 : 300),
              20.0 * i));
    }
    road.play().expect();
  }

  @Test
  void norIfItShowsOnlyWholeMinutes() {
    watch(20);
    for (int i = 119; i >= 0; i--) {
      road.arrives(2.0 * (i - i % 6 + 5), road.at(10L * i + 1, 2.0 * (i - i % 30), 40.0 * i));
    }
    road.play().expect();
  }

  @Test
  void norIfItLeapsAheadForAFewPositions() {
    watch(8);
    for (int i = 0; i < 40; i++) {
      road.arrives(5.0 * i, road.at(ABSENT, 5.0 * i + (i >= 20 && i < 23 ? 7_200 : 0), 60.0 * i));
    }
    road.play().expect();
  }
}
