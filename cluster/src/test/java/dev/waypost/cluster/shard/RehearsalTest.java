package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private static ZoneCatalog zones() {
    CatalogWriter writer = CatalogWriter.inMemory();
    writer.edit(
        1_000,
        List.of(
            Zone.of("acme", "depot", Shape.circle(21, 52, 200)),
            Zone.of("acme", "pole", Shape.circle(0, 89.999, 500)),
            Zone.of("fiji", "date-line", Shape.circle(179.999, -17, 500)),
            Zone.of("fiji", "gone", Shape.circle(178, -17, 500))));
    writer.edit(2_000, List.of(Zone.deletion("fiji", "gone")));
    return writer.catalog();
  }

  @Test
  void itsVehiclesComeAndGoInTheCatalogsOwnZonesWhereverThoseLie() throws IOException {
    ZoneCatalog zones = zones();

    long alerts = new Rehearsal().play(zones, zones.version(), NOW_MILLIS, () -> true);

    assertThat(alerts).isGreaterThan(1_000);
    assertThat(zones.version()).isEqualTo(2);
  }

  @Test
  void itEndsAtTheEntryAtWhichRealWorkHasCome() throws IOException {
    ZoneCatalog zones = zones();
    var asked = new AtomicInteger();

    new Rehearsal().play(zones, zones.version(), NOW_MILLIS, () -> asked.incrementAndGet() < 5);

    assertThat(asked).hasValue(5);
  }

  @Test
  void aNodeWithFewZonesHasNone() throws IOException {
    assertThat(new Rehearsal().act(zones(), NOW_MILLIS, () -> true)).isZero();
  }
}
