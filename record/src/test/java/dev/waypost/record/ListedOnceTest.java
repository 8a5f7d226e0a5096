package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static dev.waypost.record.Van.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.store.Correction;
import dev.waypost.store.Visit;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A van calls at the dock during an outage. Whether the engine, a review or a recomputation finds
/// that visit first, it is never listed twice.
class ListedOnceTest extends WithVan {
  private final List<Position> rows = trip(60, 20, 28);

  @BeforeEach
  void driveThroughAnOutage() throws IOException {
    shard.edit(DOCK);
    van.drive(without(rows.subList(0, 40), 15, 35));
  }

  private void watch(int seconds) throws IOException {
    for (int second = 0; second < seconds; second++) {
      shard.passUntil(shard.nowMillis() + SECOND);
      assertThat(shard.visits()).hasSizeLessThan(2);
    }
  }

  private void assertLoggedAndListed() throws IOException {
    shard.settle().checkFeed();
    assertThat(van.visits()).containsExactly("20 to 28");
    assertThat(shard.alerts()).hasSize(2).allMatch(alert -> alert.has(Alert.LATE));
  }

  /// The backlog lacks its last position, so the engine waits a minute for that.
  @Test
  void aReviewLeavesItToAnEngineWhoseWaitHasStoodStill() throws IOException {
    shard.send(rows.subList(15, 34));
    shard.isDown = true;
    shard.passUntil(shard.nowMillis() + 90 * SECOND);
    shard.isDown = false;
    watch(120);
    assertLoggedAndListed();
    assertThat(shard.changes()).map(each -> each.visit().episode()).containsOnly(episode());
  }

  @Test
  void soDoesARecomputation() throws IOException {
    shard.send(rows.subList(15, 34));
    watch(10);
    Jobs.apply(shard, Jobs.begin(shard, minute(0), minute(38)));
    watch(120);
    assertLoggedAndListed();
    assertThat(shard.changes()).map(each -> each.visit().episode()).containsOnly(episode());
  }

  /// The engine forgets a small gap after a minute, and a review logs no alerts.
  @Test
  @KnownBug("small-gaps-log-no-visit-after-a-minute")
  void oneWithinASmallGapGetsItsAlertsHoweverLateItComes() throws IOException {
    List<Position> later = trip(60, 46, 48).subList(40, 60);
    van.drive(without(later, 6, 8));
    shard.send(later.subList(6, 8)).settle();
    assertThat(shard.alerts()).hasSize(2);
  }

  private String episode() throws IOException {
    return shard.alerts().getFirst().episode();
  }

  /// The first part ends amid the visit, which a review then adds.
  @Test
  void ifTheRestOfItsBacklogBringsItsAlertsItKeepsItsEpisode() throws IOException {
    shard.send(rows.subList(15, 24)).settle();
    String published = shard.visits().getFirst().episode();
    assertThat(shard.alerts()).isEmpty();

    shard.send(rows.subList(24, 35));
    assertThat(shard.alerts()).hasSize(2);
    assertThat(shard.visits()).hasSize(1);
    watch(10);
    assertLoggedAndListed();
    assertThat(shard.visits()).map(Visit::episode).containsExactly(published);
    assertThat(shard.changes())
        .filteredOn(each -> each.kind() == Correction.Kind.STANDS)
        .allMatch(each -> each.visit().episode().equals(published));
    assertThat(shard.dossiers().get(OPERATOR, Story.DEVICE).stays()).isEmpty();
  }
}
