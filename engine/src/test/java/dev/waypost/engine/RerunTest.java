package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.Position;
import org.junit.jupiter.api.Test;

class RerunTest {
  private static final long NOW = 1_800_000_000_000L;

  /// An endless tick would end the wait, and would never end for a timer that sets itself again.
  @Test
  void aStepToTheEarliestTimeLetsNoTimePass() {
    var run = new Rerun(new EditIndex(CatalogWriter.inMemory().catalog()), "acme", "van", true);
    run.add(Position.of("acme", "van", 1, NOW, 52.0, 21.0), NOW, 0);
    run.add(Position.of("acme", "van", 3, NOW + 2_000, 52.0, 21.0), NOW + 2_000, 0);

    run.advanceTo(Long.MIN_VALUE, 0);

    assertThat(run.engine().queries().device("acme", "van").orElseThrow().held()).isOne();
  }
}
