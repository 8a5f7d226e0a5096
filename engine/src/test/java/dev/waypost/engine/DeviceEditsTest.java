package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.EditLog;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeviceEditsTest {
  @Test
  void aMoveMeetsEveryDatedEditAndTheLastOtherOneOnItsWay() {
    CatalogWriter zones = CatalogWriter.inMemory();
    for (int version = 1; version <= 9; version++) {
      Zone zone = Zone.of(version == 7 ? "other" : "acme", "z" + version, Shape.circle(1, 2, 30));
      zones.edit(version, List.of(version % 3 == 2 ? zone.withEffectiveAt(99) : zone));
    }
    DeviceEdits edits = new EditIndex(zones.catalog()).of("acme", "van");

    assertThat(versionsIn(edits, 0, 9)).containsExactly(1, 2, 3, 4, 5, 6, 8, 9);
    assertThat(versionsIn(edits.forMovesTo(() -> 8), 0, 8)).containsExactly(2, 5, 6, 8);
    assertThat(versionsIn(edits.forMovesTo(() -> 4), 2, 4)).containsExactly(4);
    assertThat(edits.at(6))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("zones")
        .isEqualTo(zones.catalog().edited(6));
  }

  private static long[] versionsIn(EditLog edits, long after, long through) {
    return LongStream.iterate(edits.after(after), each -> each <= through, edits::after).toArray();
  }
}
