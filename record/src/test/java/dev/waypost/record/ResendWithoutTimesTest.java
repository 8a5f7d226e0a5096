package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van with `seq` and no times drives to a customer and back. Its counter then falls back, and it
/// sets off again at its usual beat. Only the saved track shows whether that is a second trip.
class ResendWithoutTimesTest {
  private static final int FAR_END = 30;
  private static final int RESUMES_AT = 8;

  @ParameterizedTest(name = "{0} m north of the first time")
  @CsvSource({"0, 1", "3, 2"})
  void onlyOtherPlacesMakeItOne(double north, int visits, @TempDir Path folder) throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    Zone customer = Zone.of(OPERATOR, "customer", Town.box(2_000, -100, 4_000, 100));
    zones.edit(START_MILLIS - 1_000, List.of(customer));
    List<Delivery> deliveries = new ArrayList<>();
    int last = 2 * FAR_END - RESUMES_AT + 1;
    for (int seq = 1; seq <= last; seq++) {
      deliveries.add(delivery(seq, 0, deliveries.size()));
    }
    for (int seq = RESUMES_AT; seq <= last; seq++) {
      deliveries.add(delivery(seq, north, deliveries.size()));
    }
    LoneShard shard = new LoneShard(zones, folder).deliver(deliveries).settle();
    assertThat(shard.alerts()).filteredOn(each -> each.type() == Alert.Type.ENTER).hasSize(visits);
    assertThat(shard.visits()).hasSize(visits);
  }

  private static Delivery delivery(int seq, double north, int turn) {
    double east = 100.0 * (FAR_END - Math.abs(seq - FAR_END));
    double lane = seq > FAR_END ? 10 : 0;
    return new Delivery(
        Position.of(OPERATOR, "van", seq, Position.ABSENT, Town.lat(lane + north), Town.lon(east)),
        START_MILLIS + 5_000L * turn);
  }
}
