package dev.waypost.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Engine;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScansTest {
  private static final long START = 1_700_000_000_000L;
  private static final int VANS = 5_000;

  private static final Zone GONE = Zone.of("acme", "gone", Shape.circle(10, 40, 100));
  private static final Zone DEPOT = Zone.of("acme", "depot", Shape.circle(21, 52, 500));

  @Test
  void aLookThatACompactionOvertakesMissesNoDevice() throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.edit(START - 3_000, List.of(GONE));
    zones.edit(START - 2_000, List.of(Zone.deletion("acme", "gone")));
    long version = zones.edit(START - 1_000, List.of(DEPOT));
    var engine = new Engine(zones.catalog());
    var rows = new PositionWriter();
    for (int i = 0; i < VANS; i++) {
      rows.add(Position.of("acme", "van-" + i, 1, START, 52, 21));
    }
    engine.apply(Tick.of(START, 0, version), rows.array(), 0, rows.size(), new AlertWriter());
    var all = new DeviceScan.Range("acme", SlotRange.ALL, null);
    var look = new Scans.Look<>(questions -> questions.scanInside(all, "depot", VANS));
    assertThat(look.advance(engine)).isNull();

    var horizon = new Horizon(1, version, START, START);
    var next = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    next.carry(version, START - 1_000, next.store(List.of(DEPOT)), IntList.of(1), List.of());
    var survivors = new Survivors(zones.catalog().revisions(), horizon);
    engine.prepareMove(survivors, new AlertWriter());
    Engine moved = engine.moveTo(next.catalog(), survivors);

    List<DeviceScan.Found> found = null;
    while (found == null) {
      found = look.advance(moved);
    }
    assertThat(found).hasSize(VANS);
  }
}
