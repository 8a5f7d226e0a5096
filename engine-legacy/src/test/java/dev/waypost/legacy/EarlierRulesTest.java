package dev.waypost.legacy;

import static dev.waypost.legacy.Truck.IN;
import static dev.waypost.legacy.Truck.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// What the rules of release 0.2.0 did, and left behind, that no [Recital] shows.
class EarlierRulesTest {
  private static final Shape YARD = Shape.circle(10, IN, 150);

  private final Truck truck = new Truck(Rules.V2);

  @Test
  void anOutageIsForgottenRatherThanRememberedForEachOfVeryManyZones() {
    truck.zones.edit(
        0, IntStream.range(0, 20_000).mapToObj(i -> Zone.of("acme", "z" + i, YARD)).toList());
    truck.drive(OUT, 6);
    var _ = truck.take(OUT, 20);
    truck.drive(IN, 1);
    truck.seconds(61);

    assertThat(truck.log.alerts()).isEqualTo(20_000);
    assertThat(truck.engine.count(Counter.LATE_BACKLOGS_SKIPPED)).isEqualTo(1);
    assertThat(truck.engine.queries().usage("acme"))
        .hasEntrySatisfying("acme", usage -> assertThat(usage.heapBytes()).isLessThan(2_000));
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void aDeviceThatTheyLeftAtAWildDateComesBackAtTheUpgrade(Rules next) {
    truck.zones.edit(truck.nowMillis, List.of(Zone.of("acme", "A", YARD)));
    long wildMillis = Instant.parse("2080-01-06T00:00:00Z").toEpochMilli();
    truck.send(List.of(Position.of("acme", "truck", truck.nextSeq++, wildMillis, OUT, 10)));
    truck.drive(OUT, 10);
    truck.engine = truck.engine.under(next);
    truck.seconds(1);
    truck.zones.edit(
        truck.nowMillis,
        List.of(Zone.deletion("acme", "A").withEffectiveAt(truck.nowMillis + 30 * Limits.DAY)));
    truck.drive(IN, 6);

    truck.expect("ENTER 12");
  }
}
