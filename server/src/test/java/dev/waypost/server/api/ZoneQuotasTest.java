package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.catalog.StagedZones;
import dev.waypost.cluster.limit.Fills;
import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneQuotasTest {
  private final CatalogWriter saved = CatalogWriter.inMemory();
  private final MemoryBudget memory = new MemoryBudget(1L << 30);
  private final Verdicts verdicts = new Verdicts(memory);

  @Test
  void anOperatorAtItsShareOfMemoryIsRefusedOnlyNewJobZones() {
    saved.edit(0, List.of(job("acme", "old")));
    verdicts.set(Map.of("acme", Fills.ofMemory("acme", Action.REFUSE_NEW_DEVICES)));

    assertThatThrownBy(() -> stage(job("acme", "new"))).hasMessageContaining("limit 'memory'");
    assertThatCode(
            () -> {
              stage(job("acme", "old"));
              stage(job("acme", "new").withRules(ZoneRules.DEFAULT));
              stage(Zone.deletion("acme", "old"));
              stage(job("rival", "new"));
            })
        .doesNotThrowAnyException();
  }

  @Test
  void oneImportCannotNameMoreDevicesThanThereIsRoomFor() {
    memory.charge(
        "rival", MemoryBudget.Use.DEVICES, memory.spareBytes(MemoryBudget.Use.DEVICES) - 70);

    assertThatCode(() -> stage(job("acme", "a"))).doesNotThrowAnyException();
    assertThatThrownBy(() -> stage(job("acme", "a"), job("acme", "b")))
        .hasMessageContaining("limit 'memory'");
  }

  private void stage(Zone... some) {
    List<Zone> zones = List.of(some);
    ZoneQuotas.requireMemory(
        verdicts, zones, new StagedZones(saved.catalog(), 1).addAll(zones), new HashMap<>());
  }

  private static Zone job(String operator, String id) {
    return Zone.of(operator, id, Shape.circle(21, 52, 100))
        .withRules(ZoneRules.DEFAULT.withOnlyDevices(List.of("van")));
  }
}
