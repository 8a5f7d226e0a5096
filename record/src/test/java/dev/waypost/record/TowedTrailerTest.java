package dev.waypost.record;

import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A trailer sleeps from minute 15, a zone begins round it at 30, and it wakes elsewhere at 50.
/// Every way of judging that gives the same visit.
class TowedTrailerTest extends WithVan {
  private static List<Position> rows(boolean counts) {
    List<Position> rows = Van.asleep(Van.trip(70, 5, 40), 15, 50);
    return counts ? rows : Van.exported(rows, millis -> millis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecomputationKeepsTheLiveVisit(boolean counts) throws IOException {
    van.drive(rows(counts).subList(0, 15));
    shard.passUntil(minute(30));
    shard.edit(DOCK);
    van.drive(rows(counts).subList(15, 35));
    assertThat(van.visits()).containsExactly("30 to 50");
    assertThat(van.recompute()).isEmpty();
    assertThat(van.visits()).containsExactly("30 to 50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecomputationFindsItForAZoneThatIsBackDated(boolean counts) throws IOException {
    van.drive(rows(counts));
    shard.edit(DOCK.withEffectiveAt(minute(30)));
    assertThat(van.recompute()).isEmpty();
    assertThat(van.visits()).containsExactly("30 to 50");
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 15})
  void aReviewFindsItOnceTheMissingPositionsHaveCome(int from) throws IOException {
    List<Position> rows = rows(true);
    shard.edit(DOCK.withEffectiveAt(minute(30)));
    van.drive(Van.without(rows, from, from + 3));
    assertThat(van.visits()).isEmpty();
    shard.send(rows.subList(from, from + 3)).settle();
    assertThat(van.visits()).containsExactly("30 to 50");
  }
}
