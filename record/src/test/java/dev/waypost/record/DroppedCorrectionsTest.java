package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// Retention tells how far it cuts into corrected visits too.
class DroppedCorrectionsTest extends WithVan {

  @Test
  void aVisitThatOnlyACorrectionHasCounts() throws IOException {
    van.drive(trip(60, 5, 40));
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    van.recompute();
    shard.passUntil(minute(200));
    assertThat(latestDroppedBy(minute(200))).containsEntry(OPERATOR, minute(40));
  }

  @Test
  void soDoesALaterEndWhoseCorrectionIsKept() throws IOException {
    shard.edit(DOCK.withEffectiveUntil(minute(10)));
    van.drive(trip(60, 5, 40));
    shard.passUntil(minute(200));
    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(-150, -150, 150, 150)).withEffectiveAt(minute(0)));
    van.recompute();
    assertThat(latestDroppedBy(minute(100))).containsEntry(OPERATOR, minute(40));
  }

  private Map<String, Long> latestDroppedBy(long millis) throws IOException {
    return shard
        .history()
        .expiring()
        .latestMillis(SegmentId.Kind.ALERTS, new Retention(0, millis * 1000, 0, Map.of()));
  }
}
