package dev.waypost.record;

import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.asleep;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The dock is drawn late, after minutes 10 to 30 have been erased. A recomputation adds or names
/// each visit that lies outside that period.
class BesideAnErasureTest extends WithVan {
  private List<Unjudged> recomputeAfterErasing(List<Position> rows) throws IOException {
    van.drive(rows);
    shard.settle().erase(Story.DEVICE, minute(10) + 1, minute(30) - 1);
    shard.edit(DOCK.withEffectiveAt(minute(-10)));
    return van.recompute();
  }

  private static void assertNamed(List<Unjudged> named, int from, int to) {
    assertThat(named)
        .containsExactly(
            new Unjudged(
                Town.OPERATOR, Story.DEVICE, minute(from), minute(to), Unjudged.Cause.ERASED));
  }

  @Test
  void oneThatBeginsWithTheNextPositionIsNamed() throws IOException {
    assertNamed(recomputeAfterErasing(trip(70, 30, 40, 50, 60)), 30, 40);
    assertThat(van.visits()).containsExactly("50 to 60");
  }

  @Test
  void soIsOneWhoseExitMayHaveBeenAGlitch() throws IOException {
    assertNamed(recomputeAfterErasing(trip(70, 2, 10)), 2, 10);
  }

  @Test
  void bothAreAddedIfTheCounterShowsThatNothingWasErased() throws IOException {
    assertThat(recomputeAfterErasing(asleep(trip(70, 2, 10, 30, 40), 11, 30))).isEmpty();
    assertThat(van.visits()).containsExactly("2 to 10", "30 to 40");
  }

  @Test
  void oneThatTheErasureTookIsNeitherAddedNorNamed() throws IOException {
    shard.passUntil(minute(100));
    shard.edit(DOCK);
    van.upload(trip(70, 20, 40));
    shard.settle().erase(Story.DEVICE, minute(10) + 1, minute(30) - 1);
    assertThat(van.recompute()).isEmpty();
  }
}
