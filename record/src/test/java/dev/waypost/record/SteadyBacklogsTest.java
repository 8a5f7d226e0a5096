package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.record.Reviewer.Thrift;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van reports every 2 s. Every 30 s its link is down for 10 s, and of those five positions three
/// come late and two never. So the engine always waits for the rest of some backlog.
class SteadyBacklogsTest extends WithVan {
  @BeforeEach
  void waitBriefly() throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, true, 0, 0, 5_000));
    shard.edit(Van.DOCK);
  }

  /// The first backlog comes at 38 s.
  @ParameterizedTest
  @CsvSource({"false, 45", "true, 165"})
  void aVisitIsCorrectedWhileTheyKeepComing(boolean isBusy, int seconds) throws IOException {
    shard.thrift = isBusy ? Thrift.MOST : Thrift.NONE;
    drive(0, seconds, i -> i < 10);
    assertThat(shard.visits()).map(Trial::times).containsExactly("dock 0-20000");
  }

  @Test
  void aVisitThatTheEngineMayYetLogIsNeverThereTwice() throws IOException {
    for (int second = 0; second < 180; second++) {
      drive(second, second + 1, i -> i == 9 || i == 10);
      assertThat(shard.visits()).hasSizeLessThanOrEqualTo(1);
    }
    assertThat(shard.visits()).map(Trial::times).containsExactly("dock 18000-22000");
    assertThat(shard.alerts())
        .map(Alert::episode)
        .hasSize(2)
        .containsOnly(shard.visits().stream().map(Visit::episode).toArray(String[]::new));
  }

  /// Delivers what comes between two seconds.
  private void drive(int from, int to, IntPredicate isInside) throws IOException {
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < to / 2 + 1; i++) {
      int turn = i % 15;
      int second = 2 * (turn < 9 || turn > 13 ? i : i - turn + 19);
      if (turn != 12 && turn != 13 && second >= from && second < to) {
        Position row =
            Position.of(
                OPERATOR,
                Story.DEVICE,
                Position.ABSENT,
                START_MILLIS + 2 * SECOND * i,
                Town.lat(0),
                Town.lon(isInside.test(i) ? i : 150 + 7 * i));
        all.add(new Delivery(row, START_MILLIS + SECOND * second + 150));
      }
    }
    shard.deliver(all).passUntil(START_MILLIS + SECOND * to);
  }
}
