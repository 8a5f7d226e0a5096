package dev.waypost.cluster.shard;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    List<Alert> alerts =
        new Rehearsal(Spill.HEAP)
            .play(zones, zones.version(), NOW_MILLIS, () -> true)
            .cursor()
            .drain();

    assertThat(
            alerts.stream()
                .collect(groupingBy(each -> each.zone() + " " + each.type(), counting())))
        .containsOnlyKeys(
            "depot ENTER",
            "depot EXIT",
            "pole ENTER",
            "pole EXIT",
            "date-line ENTER",
            "date-line EXIT")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(500));
    assertThat(zones.version()).isEqualTo(2);
  }

  @Test
  void aDisasterHasARedrawAndBacklogsAndLeavesNoFile(@TempDir Path folder) throws IOException {
    var rehearsal = new Rehearsal(folder, new DiskSpace(folder.toFile()));

    byte[] alerts = rehearsal.playDisaster(NOW_MILLIS, () -> true).toByteArray();

    List<Alert> all = new ArrayList<>();
    for (AlertCursor group = AlertCursor.over(alerts); group.next(); ) {
      for (AlertItems items = group.items(); items.next(); ) {
        all.add(items.toAlert());
      }
    }
    assertThat(all)
        .filteredOn(alert -> (alert.flags() & Alert.ZONE_EDIT) != 0)
        .hasSizeGreaterThan(3_000)
        .anyMatch(alert -> alert.type() == Alert.Type.ENTER)
        .anyMatch(alert -> alert.type() == Alert.Type.EXIT)
        .anyMatch(alert -> (alert.flags() & Alert.PRESUMED) != 0);
    assertThat(all)
        .filteredOn(alert -> Math.abs(NOW_MILLIS - 400_000 - alert.timeMillis()) < 300_000)
        .as("from the middle of the outage")
        .hasSizeGreaterThan(1_000);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void itEndsAtTheEntryAtWhichRealWorkHasCome() throws IOException {
    ZoneCatalog zones = zones();
    var asked = new AtomicInteger();

    List<Alert> alerts =
        new Rehearsal(Spill.HEAP)
            .play(zones, zones.version(), NOW_MILLIS, () -> asked.incrementAndGet() < 40)
            .cursor()
            .drain();

    assertThat(asked).hasValue(40);
    assertThat(alerts).isNotEmpty().allMatch(alert -> alert.timeMillis() < NOW_MILLIS + 20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3_000})
  void stackedZonesRaiseNoMoreAlertsThanASmallHeapHolds(int stacked) throws IOException {
    CatalogWriter writer = CatalogWriter.inMemory();
    writer.edit(
        1_000,
        IntStream.range(0, stacked)
            .mapToObj(
                i -> Zone.of("acme", new UUID(i, i).toString(), Shape.circle(21, 52, 2_000 + i)))
            .toList());
    ZoneCatalog zones = writer.catalog();

    AlertWriter alerts =
        new Rehearsal(Spill.HEAP).play(zones, zones.version(), NOW_MILLIS, () -> true);

    assertThat(alerts.size()).isLessThan(2 * Rehearsal.MOST_ALERT_BYTES);
  }

  @Test
  void aNodeWithFewZonesHasNone() throws IOException {
    assertThat(new Rehearsal(Spill.HEAP).act(zones(), NOW_MILLIS, () -> true)).isZero();
  }
}
