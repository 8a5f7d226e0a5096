package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A tracker sends three positions at a time, and its clock is set back.
class SetBackInBatchesTest extends WithVan {
  @ParameterizedTest
  @ValueSource(longs = {300, 7_200})
  void aReviewDoesNotTakeTheSecondPartForABacklog(long backSeconds) throws Exception {
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < 54; i++) {
      long millis = minute(0) + (i < 24 ? i : i - backSeconds) * SECOND;
      var position =
          Position.of(OPERATOR, Story.DEVICE, 1, 1, Town.lat(i % 3), Town.lon(7 * i - 170));
      all.add(
          new Delivery(
              Story.copy(position, ABSENT, millis), minute(0) + (i - i % 3 + 2) * SECOND + 100));
    }
    shard.edit(Van.DOCK);
    shard.deliver(all).settle();
    assertThat(shard.visits()).singleElement().matches(visit -> visit.exitedAtMillis() != null);
    Selection period = Selection.of(OPERATOR).withDevice(Story.DEVICE).between(0, minute(60));
    assertThat(SoundStretches.of(shard.archive(), Window.read(shard.archive(), period, 0), null))
        .hasSizeGreaterThan(1);
  }

  /// After an outage it sends its newest position and then the rest, and is never heard again.
  @Test
  @KnownBug("review-undoes-a-batch-trackers-reboot")
  void oneShortBatchAfterARebootAddsNoVisit() throws Exception {
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < 28; i++) {
      boolean isAfter = i >= 20;
      long millis = minute(0) + (5L * i + (isAfter ? 40 - 300 : 0)) * SECOND;
      double east = 125 * Math.min(i, 20);
      var position =
          Position.of(OPERATOR, Story.DEVICE, ABSENT, millis, Town.lat(i % 3), Town.lon(east));
      all.add(
          new Delivery(
              position, minute(0) + (!isAfter ? 5L * i : i == 27 ? 175 : 176) * SECOND + 300));
    }
    shard.edit(Zone.of(OPERATOR, "yard", Town.box(2_050, -500, 3_050, 500)));
    assertThat(shard.deliver(all).settle().visits()).hasSize(1);
  }

  /// With twelve in a request, all that follows the reboot comes at once.
  @ParameterizedTest
  @CsvSource({
    "true, 1, 7200",
    "true, 3, 7200",
    "true, 12, 7200",
    "false, 1, 7200",
    "false, 3, 7200",
    "false, 12, 7200",
    "false, 3, 110",
    "false, 12, 130"
  })
  void aStayOutlastsARebootWithAnEarlierTime(boolean hasSeq, int batch, int backSeconds)
      throws Exception {
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < 21; i++) {
      boolean isAfter = i >= 9;
      long seq = !hasSeq ? ABSENT : isAfter ? i - 8L : 1_000L + i;
      int lastOfBatch = isAfter ? i + batch - 1 - (i - 9) % batch : i + 2 - i % 3;
      long millis = minute(0) + (5L * i - (isAfter ? backSeconds : 0)) * SECOND;
      var position =
          Position.of(OPERATOR, Story.DEVICE, seq, millis, Town.lat(i % 3), Town.lon(100 * i));
      all.add(
          new Delivery(position, minute(0) + 5L * (batch == 1 ? i : lastOfBatch) * SECOND + 100));
    }
    shard.edit(Zone.of(OPERATOR, "yard", Town.box(535, -500, 1_250, 500)));
    shard.deliver(all).settle();
    assertThat(shard.alerts())
        .extracting(Alert::type)
        .startsWith(Alert.Type.ENTER, Alert.Type.EXIT);
    assertThat(shard.visits())
        .singleElement()
        .matches(visit -> visit.exitedAtMillis() != null, "closed");

    shard.passUntil(minute(0) + 3 * DAY);
    assertThat(shard.dossiers().doubts.of(OPERATOR, Story.DEVICE)).isNull();
    assertThat(Jobs.preview(shard, van.job()).differences()).isEmpty();
  }
}
