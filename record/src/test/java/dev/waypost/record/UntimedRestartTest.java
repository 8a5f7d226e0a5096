package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van with `seq` and no times reports live, and restarts its counter during its first stay.
class UntimedRestartTest extends WithVan {
  private static final int RESTARTS_AT = 24;

  @ParameterizedTest(name = "from {0}, and then from {1}")
  @CsvSource({"1, 0", "1, 1", "1, 9", "500, 510", "10, 1", "500, 1", "100000, 1"})
  void itsVisitsKeepTheirTimes(int first, int again) throws IOException {
    List<Position> trip = trip(54, 10, 31, 37, 47);
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < trip.size(); i++) {
      int seq = i < RESTARTS_AT ? first + i : again + i - RESTARTS_AT;
      // No two have the same place, which with the same number would make them copies.
      double lat = Town.lat(i / 10.0);
      double lon = trip.get(i).lonE7() / 1e7;
      var position = Position.of(Town.OPERATOR, Story.DEVICE, seq, ABSENT, lat, lon);
      all.add(new Delivery(position, minute(i)));
    }
    shard.edit(DOCK);
    shard.deliver(all).settle();
    assertThat(van.visits()).containsExactly("10 to 31", "37 to 47");
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }
}
