package dev.waypost.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.catalog.UnsavedZones;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.store.ZoneKeys;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaggedZonesTest {
  private CatalogWriter zones = UnsavedZones.create();
  private final TaggedZones tagged = new TaggedZones(() -> zones.catalog());

  @Test
  void aZoneHasEveryTagThatItEverHadAndOnlyForItsOperator() {
    zones.edit(0, List.of(zone("acme", "yard", "old"), zone("other", "dock", "old")));
    assertThat(having("old")).containsExactly("yard");
    assertThat(having("new")).isEmpty();

    zones.edit(1, List.of(zone("acme", "yard", "new"), zone("acme", "gate", "other")));
    zones.edit(2, List.of(Zone.deletion("acme", "yard")));

    assertThat(having("old")).containsExactly("yard");
    assertThat(having("new", "other")).containsExactly("yard", "gate");
  }

  @Test
  void itReadsAnotherCatalogFromItsStart() {
    zones.edit(0, List.of(zone("acme", "yard", "old")));
    assertThat(having("old")).containsExactly("yard");

    zones = UnsavedZones.create();
    zones.edit(0, List.of(zone("acme", "gate", "old")));

    assertThat(having("old")).containsExactly("gate");
  }

  @Test
  void aCommonTagNarrowsNothing() {
    zones.edit(0, IntStream.range(0, 60_000).mapToObj(i -> zone("acme", "z" + i, "all")).toList());
    zones.edit(1, List.of(zone("acme", "dock", "rare")));

    assertThat(having("rare")).containsExactly("dock");
    assertThat(tagged.of("acme", List.of("all"))).isNull();
  }

  private List<String> having(String... tags) {
    ZoneKeys keys = await().until(() -> tagged.of("acme", List.of(tags)), Objects::nonNull);
    return Stream.of("yard", "gate", "dock").filter(requireNonNull(keys)::mayHave).toList();
  }

  private static Zone zone(String operator, String id, String tag) {
    Shape shape = Shape.circle(Math.floorMod(id.hashCode(), 17_000) / 100.0, 2, 3);
    return new Zone(operator, id, shape, ZoneRules.DEFAULT, null, "{\"tags\":[\"" + tag + "\"]}");
  }
}
