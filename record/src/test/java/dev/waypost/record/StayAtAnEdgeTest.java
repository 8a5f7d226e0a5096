package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A van comes to the dock during an outage, and is heard again just outside its fence. It stands
/// there for two hours, and its backlog comes late.
class StayAtAnEdgeTest extends WithVan {
  private List<Position> standOutsideAndThenGoTo(int outside, double meters) throws IOException {
    shard.edit(DOCK);
    List<Position> rows =
        IntStream.range(0, 160)
            .mapToObj(
                i ->
                    Position.of(
                        OPERATOR,
                        Story.DEVICE,
                        i + 1L,
                        minute(i),
                        Town.lat(0),
                        Town.lon(i < 20 ? 500 : i < 30 ? 0 : i < 150 ? 100 + outside : meters)))
            .toList();
    van.drive(without(rows.subList(0, 40), 15, 30));
    shard.send(rows.subList(15, 30));
    shard.passUntil(minute(40));
    assertThat(van.visits()).as("within a minute").hasSize(1);
    van.drive(rows.subList(40, 150));
    assertThat(shard.alerts()).isEmpty();
    return rows.subList(150, 160);
  }

  /// At 4 or 5 m no engine can tell whether it has left.
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void itsVisitIsListedWhileItStands(int outside) throws IOException {
    standOutsideAndThenGoTo(outside, 0);
    assertThat(van.visits()).containsExactly("20 to now");
  }

  /// No review has time to come between the alerts and the list.
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void itIsListedOnceAtTheMomentOfItsAlerts(int meters) throws IOException {
    List<Position> rest = standOutsideAndThenGoTo(1, meters);
    shard.reviewing = false;
    van.drive(rest);
    assertThat(shard.alerts()).isNotEmpty();
    assertThat(shard.visits())
        .filteredOn(visit -> visit.endMillis() >= minute(meters == 0 ? 150 : 0))
        .hasSize(1);
    shard.checkFeed();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void ifItGoesBackInItHasOneEnterAndOneVisit(int outside) throws IOException {
    van.drive(standOutsideAndThenGoTo(outside, 0));
    shard.settle().checkFeed();
    assertThat(shard.alerts()).map(Alert::type).containsExactly(Alert.Type.ENTER);
    assertThat(van.visits()).containsExactly("20 to now");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void ifItLeavesItsLateAlertsMakeNoSecondVisit(int outside) throws IOException {
    van.drive(standOutsideAndThenGoTo(outside, 500));
    shard.settle().checkFeed();
    assertThat(shard.alerts()).hasSize(2).allMatch(alert -> alert.has(Alert.LATE));
    assertThat(van.visits()).containsExactly("20 to 150");
  }
}
