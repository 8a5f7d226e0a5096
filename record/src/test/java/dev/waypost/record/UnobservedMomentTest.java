package dev.waypost.record;

import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A zone begins round a van just before the end of a gap in its track.
class UnobservedMomentTest extends WithVan {
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 300})
  void theLatePositionsTakeAwayEvenAMoment(int millis) throws IOException {
    shard.zones.configure(new OperatorSettings(Town.OPERATOR, true));
    shard.edit(Van.DOCK.withEffectiveAt(minute(20) - millis));
    List<Position> rows = Van.trip(40, 5, 30);
    van.drive(Van.without(rows, 18, 20));
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly((long) millis);

    shard.send(rows.subList(18, 20)).settle();

    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(0L);
  }
}
