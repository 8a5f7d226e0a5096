package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A phone with no `seq` reports every minute. It is silent from minute 10 to minute 600, far from
/// the dock, and then calls there from minute 625 to minute 646.
class TwoClocksTest extends WithVan {
  @BeforeEach
  void sleep() throws IOException {
    shard.edit(Van.DOCK);
    List<Position> evening = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      evening.add(at(minute(i), eastAt(0)));
    }
    van.drive(evening);
  }

  /// Of every `turn` positions, the last `slow` are timed by a clock that is behind.
  @ParameterizedTest
  @CsvSource({"2, 1, 60", "2, 1, 300", "3, 1, 120", "3, 2, 60", "5, 2, 20"})
  void positionsOfASlowerClockAddNoVisit(int turn, int slow, int behind) throws IOException {
    List<Delivery> day = new ArrayList<>();
    for (int i = 0; i < 71; i++) {
      boolean isSlow = i > 10 && i % turn >= turn - slow;
      Position row = at(minute(600 + i - (isSlow ? behind : 0)), eastAt(i));
      day.add(new Delivery(row, minute(600 + i) + 400));
    }
    assertThat(shard.deliver(day).settle().visits())
        .singleElement()
        .satisfies(
            visit -> {
              assertThat(visit.enteredAtMillis()).isBetween(minute(625), minute(625 + slow));
              assertThat(visit.endMillis()).isBetween(minute(646), minute(646 + slow));
            });
    assertThat(Jobs.preview(shard, van.job()).differences()).isEmpty();
  }

  @Test
  void aBacklogThatComesOneWithEachLivePositionStillDoes() throws IOException {
    List<Delivery> day = new ArrayList<>();
    for (int i = 0; i < 71; i++) {
      day.add(new Delivery(at(minute(600 + i), eastAt(70) + 600 * i), minute(600 + i)));
      day.add(new Delivery(at(minute(500 + i), eastAt(i)), minute(600 + i) + MINUTE / 2));
    }
    shard.deliver(day).settle();
    assertThat(van.visits()).containsExactly("525 to 546");
  }

  private static double eastAt(int minutes) {
    return 600.0 * (Math.min(0, minutes - 25) + Math.max(0, minutes - 45));
  }

  private static Position at(long millis, double east) {
    return Position.of(
        OPERATOR, Story.DEVICE, Position.ABSENT, millis, Town.lat(0), Town.lon(east));
  }
}
