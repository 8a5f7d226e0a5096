package dev.waypost.engine.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TermsTest {
  @Test
  void eachTimeGetsItsOwnVersionWhicheverWereAskedBefore() {
    CatalogWriter writer = CatalogWriter.inMemory();
    List<Zone> zone = List.of(Zone.of("acme", "depot", Shape.circle(21, 52, 200)));
    for (long millis : new long[] {100, 200, 200, 300, 700}) {
      writer.edit(millis, zone);
    }
    long version = writer.edit(900, zone);
    var terms = new Terms(writer.catalog(), version, 900, 0);
    var random = new Random(1);

    for (long millis = 500, i = 0; i < 5_000; i++) {
      millis = Math.clamp(millis + random.nextInt(-60, 61), 0, 1_000);
      assertThat(terms.undatedVersionAt(millis)).isEqualTo(writer.catalog().versionAt(millis));
    }
  }
}
