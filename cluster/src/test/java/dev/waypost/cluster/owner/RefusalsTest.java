package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalsTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"7,V7,true", "0,V7,false", "0,V6,true"})
  void aBatchThatANodeHasMergedPutsNoSilenceOff(long sender, Rules rules, boolean putsOff) {
    var engine = new Engine(CatalogWriter.inMemory().catalog());
    var rows = new PositionWriter();
    rows.add(Position.of("acme", "known", 1, NOW_MILLIS, 52, 21));
    engine.apply(Tick.of(NOW_MILLIS, 0, 0), rows.array(), 0, rows.size(), new AlertWriter());
    rows.add(Position.of("acme", "new", 1, NOW_MILLIS, 52, 21));
    var refusals = new Refusals();

    refusals.onRefused(new Origin(sender, 0), rows.toByteArray(), engine, rules);

    assertThat(refusals.take().contains("acme")).isEqualTo(putsOff);
  }
}
