package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveMemoryTest {
  @Test
  void anEngineMovesToTheNextCatalogThroughItsSpillAndNotTheHeap() throws IOException {
    var blocks = new IntSummaryStatistics();
    Spill spill =
        block -> {
          blocks.accept(block.length);
          return Spill.HEAP.keep(block);
        };
    CatalogWriter zones = CatalogWriter.inMemory();
    long version = zones.edit(Trip.START_MILLIS, List.of(Trip.zone("A", Trip.A)));
    var engine = new Engine(zones.catalog(), spill);
    var rows = new PositionWriter();
    for (int i = 0; i < 50_000; i++) {
      rows.add(Position.of(Trip.OPERATOR, "van-" + i, 1, Trip.START_MILLIS, 40, 5));
    }
    engine.apply(
        Tick.of(Trip.START_MILLIS, 0, version), rows.array(), 0, rows.size(), new AlertWriter());

    Engine moved =
        Compaction.of(zones, Trip.START_MILLIS, Long.MIN_VALUE).move(engine, new AlertWriter());

    assertThat(moved.count(Counter.DEVICES)).isEqualTo(50_000);
    assertThat(blocks.getSum()).isGreaterThanOrEqualTo(Replica.bytes(moved.capture()).length);
    assertThat(blocks.getMax()).isLessThanOrEqualTo(256 << 10);
  }
}
