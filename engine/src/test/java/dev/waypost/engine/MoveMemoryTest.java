package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.waypost.engine.state.DeviceRow;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveMemoryTest {
  private static final int DEVICES = 50_000;

  private final CatalogWriter zones = CatalogWriter.inMemory();

  private Engine engineWithDevices(Spill spill, Rules rules) {
    long version = zones.edit(Trip.START_MILLIS, List.of(Trip.zone("A", Trip.A)));
    var engine = new Engine(zones.catalog(), spill, rules);
    var rows = new PositionWriter();
    for (int i = 0; i < DEVICES; i++) {
      rows.add(Position.of(Trip.OPERATOR, "van-" + i, 1, Trip.START_MILLIS, 40, 5));
    }
    engine.apply(
        Tick.of(Trip.START_MILLIS, 0, version), rows.array(), 0, rows.size(), new AlertWriter());
    return engine;
  }

  @Test
  void anEngineMovesToTheNextCatalogWithNoSnapshotOnTheHeapAndNoCopyOfItsRows() throws IOException {
    Engine engine = engineWithDevices(Spill.HEAP, Rules.CURRENT);
    Compaction compaction = Compaction.of(zones, Trip.START_MILLIS, Long.MIN_VALUE);
    byte[] saved = Replica.bytes(engine.capture());
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // Classes are loaded.
    var _ =
        compaction.move(
            Engine.restore(
                zones.catalog(), Spill.HEAP, new ByteArrayInputStream(saved), SlotRange.ALL),
            new AlertWriter());

    long before = thread.getCurrentThreadAllocatedBytes();
    Engine.restore(zones.catalog(), Spill.HEAP, new ByteArrayInputStream(saved), SlotRange.ALL);
    long newEngineBytes = thread.getCurrentThreadAllocatedBytes() - before - saved.length;
    before = thread.getCurrentThreadAllocatedBytes();
    Engine moved = compaction.move(engine, new AlertWriter());

    assertThat(thread.getCurrentThreadAllocatedBytes() - before - newEngineBytes)
        .isLessThan(saved.length / 2 - (long) DEVICES * DeviceRow.WORDS * Long.BYTES);
    assertThat(moved.count(Counter.DEVICES)).isEqualTo(DEVICES);
  }

  @Test
  void underEarlierRulesItMovesThroughItsSpill() throws IOException {
    var blocks = new IntSummaryStatistics();
    Spill spill =
        block -> {
          blocks.accept(block.length);
          return Spill.HEAP.keep(block);
        };
    Engine engine = engineWithDevices(spill, Rules.V5);

    Engine moved =
        Compaction.of(zones, Trip.START_MILLIS, Long.MIN_VALUE).move(engine, new AlertWriter());

    assertThat(moved.count(Counter.DEVICES)).isEqualTo(DEVICES);
    assertThat(blocks.getSum()).isGreaterThanOrEqualTo(Replica.bytes(moved.capture()).length);
    assertThat(blocks.getMax()).isLessThanOrEqualTo(256 << 10);
  }
}
