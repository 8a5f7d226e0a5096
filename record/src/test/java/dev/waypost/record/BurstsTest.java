package dev.waypost.record;

import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A van with no `seq` sends five positions a second apart each minute, and stays from 5 to 40.
class BurstsTest extends WithVan {
  private final List<Position> rows = new ArrayList<>();

  BurstsTest() {
    for (Position row : Van.trip(50, 5, 40)) {
      for (int second = 0; second < 5; second++) {
        rows.add(Story.copy(row, Position.ABSENT, row.timeMillis() + 1_000L * second));
      }
    }
  }

  @Test
  void aRecomputationCountsNoPauses() throws IOException {
    van.drive(rows);
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    assertThat(van.recompute()).isEmpty();
    assertWhollyObserved();
  }

  @Test
  void norDoesAReviewThatFillsAnOutage() throws IOException {
    shard.edit(DOCK);
    van.drive(rows.subList(0, 100));
    van.drive(rows.subList(125, rows.size()));
    assertThat(shard.visits().getFirst().unobservedMillis()).isGreaterThan(300_000);
    shard.send(rows.subList(100, 125)).settle();
    assertWhollyObserved();
  }

  private void assertWhollyObserved() throws IOException {
    assertThat(van.visits()).containsExactly("5 to 40");
    assertThat(shard.visits().getFirst().unobservedMillis()).isZero();
  }
}
