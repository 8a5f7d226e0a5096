package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.formats.zone.ZoneReader.Entry;
import dev.waypost.formats.zone.ZoneReader.Naming;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedZonesTest {
  @Test
  void aRedrawnZoneWithAUniqueNameTakesNoMemory(@TempDir Path folder) throws IOException {
    try (ZoneStore store = ZoneStore.open(folder)) {
      byte[] stage = new StagedZones(store.catalog(), 1).addAll(List.of(dock(100))).lastStage();
      store.append(CatalogRecords.commit(1, new long[0], stage, null, EditRules.SCHEDULE));
      var redrawn = new Entry(dock(150), 0, null, false, new Naming("Dock", "Dock-0123456789"));
      var named = new NamedZones(store::saved, taker -> taker.accept(redrawn));

      assertThat(named.holds(redrawn)).isFalse();
      assertThat(named.bytes()).isZero();
    }
  }

  private static Zone dock(double radiusMeters) {
    return Zone.of("acme", "Dock", Shape.circle(10, 50, radiusMeters));
  }
}
