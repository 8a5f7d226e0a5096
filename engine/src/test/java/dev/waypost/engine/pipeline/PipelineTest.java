package dev.waypost.engine.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Guess;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineTest {
  private static final long MILLIS = 1_800_000_000_000L;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final long version =
      zones.edit(0, List.of(Zone.of("acme", "A", Shape.circle(10, 50, 100))));
  private final Pipeline pipeline = new Pipeline(zones.catalog(), Spill.HEAP);
  private final Schedule schedule = new Schedule(pipeline);
  private final Arrivals arrivals = new Arrivals(pipeline);

  /// Its second position, which is in the zone, waits on a gap.
  private Device waitingTruck() {
    schedule.advance(Tick.of(MILLIS, 0, version), schedule.ownCalendar());
    PositionWriter rows = new PositionWriter();
    rows.add(Position.of("acme", "truck", 1, MILLIS - 60_000, 50.01, 10));
    rows.add(Position.of("acme", "truck", 13, MILLIS, 50, 10));
    arrivals.take(new PositionBatch().decode(rows.array(), 0, rows.size()), rows.size());
    return new Device(pipeline.world).moveTo(0);
  }

  @Test
  void heldPositionsAreJudgedAlthoughTheirDeviceFailsTwice() {
    Device truck = waitingTruck();
    pipeline.onFault(truck, new IllegalStateException());
    pipeline.onFault(truck, new IllegalStateException());
    schedule.advance(Tick.of(MILLIS + 100_000, 100_000, version), schedule.ownCalendar());
    new CatchUp(pipeline, arrivals).run();

    assertThat(pipeline.world.alerts.cursor().drain()).extracting(Alert::seq).containsExactly(13L);
  }

  @Test
  void thoseThatAreGivenUpAreNamedAndReviewed() {
    Device truck = waitingTruck();
    pipeline.onFault(truck, new IllegalStateException());
    pipeline.onFault(truck, new IllegalStateException());
    pipeline.world.guesses.clear();
    pipeline.world.late.clear();
    pipeline.onFault(truck, new IllegalStateException());

    assertThat(truck.heldPositions()).isZero();
    assertThat(pipeline.world.guesses.named())
        .extracting(Guess::fromMillis, Guess::toMillis, Guess::cause)
        .containsExactly(tuple(MILLIS - 60_000, MILLIS, Guess.Cause.FAILED));
    assertThat(pipeline.world.late.stretches())
        .extracting(LateStretch::fromMillis, LateStretch::toMillis)
        .containsExactly(tuple(MILLIS - 60_000, MILLIS));
  }

  @Test
  void aFailureOfTheNodesFilesIsNoFaultOfADevice() {
    Device truck = waitingTruck();
    var damage = new UncheckedIOException(new IOException("zones.journal is damaged"));

    assertThatThrownBy(() -> pipeline.onFault(truck, damage)).isSameAs(damage);
    assertThat(pipeline.faults).isEmpty();
  }
}
