package dev.waypost.engine.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineTest {
  private static final long MILLIS = 1_800_000_000_000L;

  @Test
  void heldPositionsAreJudgedAlthoughTheirDeviceFailsTwice() {
    CatalogWriter zones = CatalogWriter.inMemory();
    long version = zones.edit(0, List.of(Zone.of("acme", "A", Shape.circle(10, 50, 100))));
    Pipeline pipeline = new Pipeline(zones.catalog(), Spill.HEAP);

    Schedule schedule = new Schedule(pipeline);
    Arrivals arrivals = new Arrivals(pipeline);
    schedule.advance(Tick.of(MILLIS, 0, version));
    PositionWriter rows = new PositionWriter();
    rows.add(Position.of("acme", "truck", 1, MILLIS - 60_000, 50.01, 10));
    rows.add(Position.of("acme", "truck", 13, MILLIS, 50, 10));
    arrivals.take(new PositionBatch().decode(rows.array(), 0, rows.size()), rows.size());

    Device truck = new Device(pipeline.world).moveTo(0);
    pipeline.onFault(truck, new IllegalStateException());
    pipeline.onFault(truck, new IllegalStateException());
    schedule.advance(Tick.of(MILLIS + 100_000, 100_000, version));
    new CatchUp(pipeline, arrivals).run();

    assertThat(pipeline.world.alerts.cursor().drain()).extracting(Alert::seq).containsExactly(13L);
  }
}
