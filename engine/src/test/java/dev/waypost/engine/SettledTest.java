package dev.waypost.engine;

import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// The devices that wait, and the positions that count as yet to be judged, end together.
class SettledTest {
  private final Trip trip = Trip.nearA().strict();

  @Test
  void partOfALateBacklogIsHeldOnlyUntilItHasBeenRead() {
    List<Position> backlog = trip.stay(OUT, 10).record(OUT, 20);
    trip.stay(OUT, 30).send(backlog.subList(0, 8)).seconds(5);
    assertWaiting(1, 8);
    trip.seconds(60);
    assertWaiting(0, 0);
  }

  /// Its positions come five at a time, 30 times faster than life, and every tenth fills a gap.
  @Test
  void aCounterThatSkipsByChanceLeavesNoneHeld() throws IOException {
    var random = new Random(0);
    long seq = 0;
    for (int round = 0; round < 90; round++) {
      long millis = Trip.START_MILLIS - 3_600_000 + round * 30_000L;
      boolean fills = round % 10 == 5;
      seq += fills ? 0 : 5 + random.nextInt(50);
      trip.seconds(round % 5 == 0 ? 5 : 0)
          .send(fills ? Trip.at(OUT, seq - 1, millis - 31_000) : Trip.at(OUT, seq, millis));
    }
    trip.restart().seconds(5).seconds(60);
    assertWaiting(0, 0);
  }

  private void assertWaiting(int devices, int positions) {
    var queries = trip.engine.queries();
    assertThat(queries.waiting(OPERATOR)).isEqualTo(devices);
    assertThat(queries.usage(OPERATOR).get(OPERATOR).heldPositions()).isEqualTo(positions);
  }
}
