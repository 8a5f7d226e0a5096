package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import java.util.List;
import org.junit.jupiter.api.Test;

class OddPropertiesTest {
  @Test
  void tagsAreFoundBesideAnyNameOrNumber() {
    String properties =
        "{\"%s\":%s,\"tags\":[\"depot\"]}".formatted("n".repeat(60_000), "9".repeat(1_100));
    var zone = new Zone("acme", "odd", Shape.circle(1, 2, 3), ZoneRules.DEFAULT, null, properties);
    var tags = new ZoneTags((_, _, _) -> List.of(new ZoneRevision(zone, 1, 1, 0)));
    assertThat(tags.hasAny(List.of("depot"), "acme", "odd", 1, 0)).isTrue();
    assertThat(tags.hasAny(List.of("yard"), "acme", "odd", 1, 0)).isFalse();
  }
}
