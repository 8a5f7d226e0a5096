package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A van reports every 5 s, and retention drops its first 20 minutes.
class OldestKeptMinuteTest extends WithVan {
  private static final int FIRST_KEPT = 20 * 12;

  @Test
  void isReviewedLikeAnyOther() throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, true));
    shard.edit(Van.DOCK);
    List<Position> rows =
        IntStream.range(0, FIRST_KEPT + 60)
            .mapToObj(
                i ->
                    Position.of(
                        OPERATOR,
                        Story.DEVICE,
                        i + 1L,
                        minute(0) + i * 5_000L,
                        Town.lat(0),
                        Town.lon(i >= FIRST_KEPT + 6 && i < FIRST_KEPT + 30 ? 0 : 500)))
            .toList();
    van.drive(Van.without(rows, FIRST_KEPT + 4, FIRST_KEPT + 10));
    shard.dropPositions(minute(20) + 5_000);
    assertThat(shard.keptFromMillis).isBetween(minute(19), minute(20) + 5_000);

    shard.send(rows.subList(FIRST_KEPT + 4, FIRST_KEPT + 10)).settle();

    assertThat(shard.visits()).map(Visit::enteredAtMillis).containsExactly(minute(20) + 30_000);
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }
}
