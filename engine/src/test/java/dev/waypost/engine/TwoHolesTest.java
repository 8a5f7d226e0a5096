package dev.waypost.engine;

import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A truck with no `seq` is heard once, at second 38, amid an outage. Its backlog comes in pieces,
/// and the long steps have stretched its usual interval. So the rows of the second hole seem to
/// follow on from those of the first, which are still unread.
class TwoHolesTest {
  private final Trip trip = Trip.nearA().strict();

  /// It is in the zone for five seconds from the one that is given.
  @ParameterizedTest
  @CsvSource({"31, 30", "40, 30", "40, 36"})
  void eachBacklogGoesIntoItsOwnHole(int enters, int firstSent) {
    List<Position> all =
        IntStream.range(0, 200)
            .mapToObj(
                second ->
                    Trip.at(
                        OUT.east(28.0 * (second - enters - 7)),
                        Position.ABSENT,
                        START_MILLIS + 1_000L * second))
            .toList();
    trip.live(all.subList(0, 20))
        .live(all.subList(38, 39))
        .seconds(4)
        .live(all.subList(48, 49))
        .seconds(4);
    trip.send(all.subList(firstSent, 38)).seconds(1).send(all.subList(39, 48));
    trip.send(all.subList(20, firstSent)).live(all.subList(49, 200));

    assertThat(trip.engine.outcome().guesses()).isEmpty();
    assertThat(trip.alerts())
        .map(Alert::timeMillis)
        .containsExactly(START_MILLIS + 1_000L * enters, START_MILLIS + 1_000L * (enters + 5));
  }
}
