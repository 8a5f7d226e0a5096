package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.engine.Engine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobMemoryTest {
  private static final List<String> TRUCKS =
      IntStream.range(0, 100).mapToObj(i -> "truck-" + i).toList();

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final Engine engine = new Engine(zones.catalog(), Spill.HEAP);
  private final MemoryBudget memory = new MemoryBudget(1L << 30);
  private final JobMemory jobs = new JobMemory(memory, Runnable::run);
  private final CompletableFuture<Void> saved = new CompletableFuture<>();

  @Test
  void newDevicesAreRefusedBeforeTheirJobsFillTheHeap() {
    zones.edit(0, IntStream.range(0, 1_100).mapToObj(JobMemoryTest::job).toList());
    memory.charge("rival", Use.DEVICES, memory.spareBytes(Use.DEVICES) - 8_000_000);

    assertThatThrownBy(() -> send("acme", TRUCKS)).hasMessageContaining("limit 'memory'");
    send("acme", TRUCKS.subList(0, 50));
    assertThatThrownBy(() -> send("acme", TRUCKS.subList(50, 100)))
        .as("while the first half is yet to be counted")
        .hasMessageContaining("limit 'memory'");
    send("acme", List.of("van"));
    send("other", TRUCKS);

    saved.complete(null);
    assertThat(memory.heldBytes(Use.NEW_DEVICES)).isZero();
  }

  private void send(String operator, List<String> devices) {
    var rows = new PositionWriter();
    devices.forEach(
        device -> rows.add(Position.of(operator, device, 1, 1_700_000_000_000L, 40, 5)));
    var _ = jobs.admit(rows.toByteArray(), engine, zones.catalog().jobs(), () -> saved);
  }

  private static Zone job(int number) {
    return Zone.of("acme", "job-" + number, Shape.circle(21, 52, 100))
        .withRules(ZoneRules.DEFAULT.withOnlyDevices(TRUCKS));
  }
}
