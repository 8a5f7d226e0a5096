package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A live truck stays a minute in a depot, whatever its clock and its counter do there.
class BriefClockTest {
  enum Count {
    SOUND,
    REBOOTS,
    NONE;

    long seq(int index, int faultAt) {
      return this == NONE
          ? ABSENT
          : index + 1L - (this == REBOOTS && index >= faultAt ? faultAt : 0);
    }
  }

  @Test
  void aSleepBeforeAWildClockCountsOnlyForTheStaysThatItLiesIn() {
    Road road =
        new Road()
            .zone("town", -100, 900, ZoneRules.DEFAULT)
            .zone("depot", 310, 810, Trip.LINGER_300);
    for (int i = 0; i < 20; i++) {
      road.arrives(i, road.at(i + 1L, i, 0));
    }
    for (int i = 0; i < 52; i++) {
      double error = i < 25 ? -7_300 * 86_400.0 : 0;
      road.arrives(20_000.0 + i, road.at(i + 21L, 20_000 + error + i, 20.0 * i));
    }
    assertThat(road.alerts(Alert.Type.EXIT))
        .extracting(exit -> exit.dwellMillis() / 10_000)
        .containsExactly(2L, 2_004L);
    assertThat(road.alerts(Alert.Type.EXIT).getFirst().unobservedMillis()).isZero();
    assertThat(road.alerts(Alert.Type.LINGER)).isEmpty();
  }

  @Test
  void aRecordingKeepsASleepThatIsAsLongAsAnEarlierStepBack() {
    Road road = new Road().zone("depot", 175, 575, ZoneRules.DEFAULT);
    int second = 0;
    for (int i = -100; i < 40; i++) {
      road.arrives(
          4_900,
          road.at(
              i + 101L, second + (i < -60 ? 3_600.0 : 0), 50.0 * (i - Math.clamp(i - 8, 0, 8))));
      second += i == 12 ? 3_500 : 10;
    }
    assertThat(road.alerts(Alert.Type.EXIT))
        .extracting(Alert::dwellMillis)
        .containsExactly(3_650_000L);
  }

  @Test
  void aPositionThatWaitsLessInAGatewayIsNoStepOfTheClock() {
    Road road = new Road().zone("depot", -100, 380, ZoneRules.DEFAULT);
    for (int i = 0; i < 30; i++) {
      int second = i < 8 ? 600 * i + 10 : 5_200 + 2 * i;
      road.arrives(
          600.0 * Math.ceilDiv(second, 600), road.at(i + 1L, second, 40.0 * Math.max(0, i - 7)));
    }
    assertThat(road.alerts(Alert.Type.EXIT))
        .singleElement()
        .satisfies(exit -> assertThat(exit.dwellMillis()).isBetween(5_220_000L, 5_230_000L));
  }

  @Test
  void theFirstPositionsOfANewClockAreKeptUntilTheNextBatch() {
    Road road = new Road().zone("dock", 2_150, 2_350, ZoneRules.DEFAULT);
    for (int i = 0; i < 32; i++) {
      road.arrives(
          10.0 * (i - i % 8 + 7), road.at(ABSENT, 10.0 * i - (i >= 22 ? 120 : 0), 100.0 * i));
    }
    assertThat(road.visited()).containsExactly("dock");
  }

  @ParameterizedTest
  @EnumSource
  void aStepAsItDrivesOffAddsNoParkedIntervals(Count count) {
    for (int errorSeconds : new int[] {-86_400, -7_200, -900, -100, 100, 900, 1_500, 7_200}) {
      Road road = new Road().zone("depot", -100, 380, ZoneRules.DEFAULT);
      for (int i = 0; i < 30; i++) {
        double second = i < 8 ? 600.0 * i : 4_200 + 2.0 * (i - 7);
        road.arrives(
            second,
            road.at(
                count.seq(i, 8), second + (i < 8 ? 0 : errorSeconds), 40.0 * Math.max(0, i - 7)));
      }
      assertThat(road.alerts(Alert.Type.EXIT).getFirst().dwellMillis())
          .as("out by %d s", errorSeconds)
          .isBetween(4_210_000L, 4_225_000L);
    }
  }

  @ParameterizedTest
  @EnumSource
  void noTimeIsBilledThatDidNotPass(Count count) {
    for (int errorSeconds : new int[] {-86_400, -7_200, -600, 600, 7_200, 86_400}) {
      for (int wrong : new int[] {1, 2, 3, 5, 8, 99}) {
        Road road = new Road().zone("depot", 180, 1_380, Trip.LINGER_300);
        for (int i = 0; i < 45; i++) {

          int error = i >= 20 && i < 20 + wrong ? errorSeconds : 0;
          road.arrives(2.0 * i, road.at(count.seq(i, 20), 2.0 * i + error, 40.0 * i));
        }
        String story = "%d positions are out by %d s".formatted(wrong, errorSeconds);
        assertThat(road.alerts(Alert.Type.EXIT))
            .as(story)
            .singleElement()
            .satisfies(
                exit -> assertThat(exit.dwellMillis()).as(story).isBetween(56_000L, 64_000L));
        assertThat(road.alerts(Alert.Type.LINGER)).as(story).isEmpty();
      }
    }
  }
}
