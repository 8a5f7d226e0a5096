package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.testing.KnownBug;
import org.junit.jupiter.api.Test;

/// A van with a sound clock uploads round trips from its depot, and lone positions from its rests.
/// A trip that is newer than all that was heard is not late.
class NextTripTest {
  private static final int DAY = 86_400;

  private final Road road = new Road().zone("customer", 1_200, 1_600, ZoneRules.DEFAULT);
  private int uploads;

  @Test
  @KnownBug("late-heartbeat-swallows-next-trip")
  void afterALatePositionFromAnEarlierRest() {
    uploadTrip(false, 0, 0);
    uploadTrip(false, 3_600, 0);
    uploadRest(ABSENT, 1_800);
    uploadTrip(false, 7_200, 0);
    assertThat(road.visited()).containsExactly("customer", "customer", "customer");
  }

  @Test
  @KnownBug("lone-fix-between-reboots-swallows-trip")
  void afterALonePositionBetweenTwoReboots() {
    uploadTrip(true, 0, 0);
    uploadRest(1, 2_700);
    uploadTrip(true, 3_030, 0);
    uploadTrip(true, 8_820, 6);
    assertThat(road.visited()).containsExactly("customer", "customer", "customer");
  }

  private void uploadRest(long seq, int second) {
    road.arrives(7 * uploads++, road.at(seq, second - DAY, 0));
  }

  /// It ends so many metres from where it began.
  private void uploadTrip(boolean counted, int second, double offMeters) {
    for (int i = 0; i < 39; i++) {
      double meters = 140 * Math.clamp(13 - Math.abs(i - 19), 0, 10) + (i > 19 ? offMeters : 0);
      road.arrives(7 * uploads, road.at(counted ? i + 1 : ABSENT, second + 10 * i - DAY, meters));
    }
    uploads++;
  }
}
