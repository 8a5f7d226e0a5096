package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static dev.waypost.record.Van.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van stands where the dock is then drawn, with a date in the past, and loses its link. A
/// recomputation adds its stay. Then the backlog comes, and the engine logs the same stay as late.
class RedrawnInAnOutageTest extends WithVan {
  @ParameterizedTest
  @CsvSource({
    "V7, false, false", "V7, false, true", "V7, true, false", "V7, true, true",
    "V6, false, false", "V6, false, true", "V6, true, false", "V6, true, true"
  })
  void itIsOneVisit(Rules rules, boolean hasRetention, boolean isRecomputedAgain)
      throws IOException {
    shard = new LoneShard(shard.zones, Files.createTempDirectory(folder, "shard"), rules);
    List<Position> rows = trip(160, 100, 124);
    shard.edit(Zone.of(OPERATOR, "dock", Town.box(0, 5000, 100, 5100)).withEffectiveAt(minute(-9)));
    shard.deliver(Delivery.timely(rows.subList(0, 112)));
    shard.passUntil(minute(111) + 5_000);
    shard.edit(DOCK.withEffectiveAt(minute(105) + 500));
    shard.passUntil(minute(111) + 6_000);
    shard.isDown = true; // No sweep finds the van where it stands.
    shard.passUntil(minute(126));
    shard.deliver(Delivery.timely(without(rows.subList(0, 127), 0, 126)));
    shard.isDown = false;
    shard.deliver(Delivery.timely(rows.subList(127, 140)));
    if (hasRetention) {
      shard.dropPositions(minute(70));
    }
    Jobs.apply(shard, Jobs.begin(shard, minute(95), minute(123)));

    shard.send(rows.subList(112, 126));
    assertThat(shard.alerts()).hasSize(2);
    // Rules 6 leave the second to a review.
    assertThat(shard.visits()).hasSize(rules == Rules.V6 ? 2 : 1);
    if (isRecomputedAgain) {
      Jobs.apply(shard, Jobs.begin(shard, minute(107), minute(138)));
    }
    shard.deliver(Delivery.timely(rows.subList(140, 160))).settle().checkFeed();
    assertThat(shard.visits()).map(Trial::times).containsExactly("dock 6300500-7440000");
  }
}
