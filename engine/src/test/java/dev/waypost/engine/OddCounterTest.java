package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Counters that have no times beside them, restart among repeats, or run two at once.
class OddCounterTest {
  private final Road road = new Road();

  @ParameterizedTest
  @CsvSource({"2, 9, 2", "3, 11, 2", "3, 9, 2", "3, 9, 3", "5, 9, 4"})
  void repeatsJustBeforeARebootAreNotJudgedAgain(int seconds, int first, int repeats) {
    List<String> zones = road.zones(6, 200);
    for (int i = 0; i < 35; i++) {
      Position position = road.at(i % 20 + 1L, (double) i * seconds, 20.0 * seconds * i + 7);
      road.arrives((double) i * seconds, position);
      if (i >= first && i < first + 3 * repeats && (i - first) % 3 == 0) {
        road.arrives(19.0 * seconds + 0.4 + 0.2 * (i - first), position);
      }
    }
    assertThat(road.visited()).isEqualTo(zones);
  }

  @Test
  void aRebootWithNoTimesAtTheVeryFirstPlaceIsNoReplay() {
    List<String> zones = road.zones(5, 200);
    for (int i = 0; i < 70; i++) {
      road.arrives(i, Trip.at(Trip.IN, i + 1L, ABSENT));
    }
    road.arrives(75, Trip.at(Trip.IN, 1, ABSENT));
    for (int i = 1; i < 60; i++) {
      road.arrives(75.0 + i, timeless(i + 1, 20.0 * i));
    }
    assertThat(road.visited()).isEqualTo(zones);
  }

  /// The backlog ends 100 m out, so only the wider depot would be left with an open stay.
  @ParameterizedTest
  @ValueSource(ints = {50, 150})
  void lateNumbersWithNoTimesThatFillAGapAreNoNewCount(int meters) {
    road.zone("depot", -meters, meters, ZoneRules.DEFAULT);
    for (int seq = 1; seq <= 118; seq++) {
      boolean stored = seq > 30 && seq < 60;
      int steps = stored ? Math.min(seq - 30, 60 - seq) : Math.max(0, seq - 89);
      road.arrives(stored ? 5 : 0, timeless(seq, 100.0 * steps));
    }
    for (int second = 0; second < 100; second++) {
      road.play().seconds(1);
    }
    assertThat(road.alerts(Alert.Type.ENTER)).extracting(Alert::seq).containsExactly(1L);
  }

  private Position timeless(int seq, double meters) {
    return Trip.with(road.at(seq, 0, meters), seq, ABSENT);
  }

  @ParameterizedTest(name = "every {0} s and {1} s, posted every {2} s")
  @CsvSource({
    "20, 20, 0",
    "20, 20, 60",
    "20, 20, 120",
    "20, 20, 9999",
    "10, 30, 0",
    "30, 10, 0",
    "60, 10, 0",
    "10, 30, 120",
    "10, 60, 9999"
  })
  void twoTrackersUnderOneIdMakeOneVisit(int oneSeconds, int otherSeconds, int postSeconds) {
    road.zone("dock", 2_950, 3_050, ZoneRules.DEFAULT);
    for (int second = 0; second < 1_500; second += 5) {
      boolean first = second % 10 == 0;
      int since = first ? second : second - 5;
      int interval = first ? oneSeconds : otherSeconds;
      if (since % interval == 0) {
        double meters = 10.0 * (Math.min(second, 300) + Math.max(0, second - 1_200));
        int posted =
            postSeconds == 0
                ? second
                : Math.ceilDiv(since, postSeconds) * postSeconds + second - since;
        road.arrives(
            postSeconds > 1_500 ? postSeconds : posted,
            road.at((first ? 71_200L : 930L) + since / interval, second, meters));
      }
    }
    assertThat(road.alerts(Alert.Type.EXIT))
        .singleElement()
        .satisfies(exit -> assertThat(exit.dwellMillis()).isBetween(880_000L, 940_000L));
  }
}
