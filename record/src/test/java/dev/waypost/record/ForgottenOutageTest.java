package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static dev.waypost.record.Van.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van at the dock sends the backlog of an outage two days later, when the engine has forgotten
/// that outage.
class ForgottenOutageTest extends WithVan {
  @ParameterizedTest
  @CsvSource({"35, 39", "40, 42", "38, 41", "45, 48"})
  void aRoundTripInItsBacklogIsNoRestart(int leaves, int returns) throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(70, 24, leaves, returns);
    van.drive(without(rows, 35, 50));
    shard.passUntil(minute(70) + 2 * DAY);

    shard.send(rows.subList(35, 50)).settle();

    assertThat(shard.alerts()).map(Alert::epoch).containsOnly(0L);
    assertThat(van.visits()).containsExactly("24 to " + leaves, returns + " to now");
  }
}
