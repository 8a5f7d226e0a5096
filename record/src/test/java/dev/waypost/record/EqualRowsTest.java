package dev.waypost.record;

import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van with no `seq` calls at the dock in an outage. Its clock is then set back over that, while
/// it stands where it stood before the call, and only then does the backlog come.
class EqualRowsTest extends WithVan {
  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "21, false", "21, true"})
  void theVisitIsKeptThoughRowsBesideItEqualThoseOfTheNewClock(int first, boolean newestFirst)
      throws IOException {
    List<Position> rows = Van.exported(Van.trip(45, 25, 30), millis -> millis);
    List<Position> again = Van.exported(Van.trip(31), millis -> millis);
    shard.edit(DOCK);
    van.drive(rows.subList(0, 20));
    van.drive(rows.subList(40, 45));
    shard.deliver(
        IntStream.range(21, 31).mapToObj(i -> new Delivery(again.get(i), minute(i + 24))).toList());

    List<Position> backlog = rows.subList(first, 40);
    shard.send(newestFirst ? backlog.reversed() : backlog).settle();

    assertThat(van.visits()).containsExactly("25 to 30");
  }
}
