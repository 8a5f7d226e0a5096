package dev.waypost.cluster.upkeep;

import static dev.waypost.store.SegmentId.Kind.POSITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiryTest {
  private ShardHistory history;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    Manifest empty = Manifest.empty(SlotRange.ALL);
    history = ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, empty, Runnable::run);
  }

  @Test
  void aSpoolTakesNothingOfTheLimitOnSize() {
    log(10);
    history.cut();
    history.retain(20, new Retention(0, 10, 0, Map.of("acme", 0L)));
    history.checkpoint().join();
    long positionBytes = history.sizeBytes(history.segments().getFirst());
    assertThat(history.segments()).hasSize(2);

    assertThat(Excess.of(List.of(history), positionBytes)).isEqualTo(Excess.NONE);
    assertThat(Excess.of(List.of(history), positionBytes - 1)).isEqualTo(new Excess(0, 10));
  }

  @Test
  void aSpoolCountsAgainstItsOperatorOnlyWhileASinkAwaitsIt() {
    log(10);
    history.cut();
    history.retain(20, new Retention(0, 10, 0, Map.of("acme", 0L)));

    assertThat(Expiry.awaitingSpools(history, Map.of("acme", 10L))).containsExactly("acme");
    assertThat(Expiry.awaitingSpools(history, Map.of("acme", 11L))).isEmpty();
    assertThat(Expiry.awaitingSpools(history, Map.of())).isEmpty();
  }

  @Test
  void theOldestPositionsOfANodeGoFirstWhicheverShardHasThemAndAlertsLast(@TempDir Path folder)
      throws IOException {
    ShardHistory busy = history;
    for (long stamp : List.of(10L, 30L, 40L)) {
      log(stamp);
      busy.cut();
    }
    busy.checkpoint().join();
    open(folder);
    log(20);
    history.cut();
    history.checkpoint().join();
    long positions = history.sizeBytes(history.segments().getFirst());
    long alerts = history.sizeBytes(history.segments().getLast());
    List<ShardHistory> node = List.of(busy, history);

    assertThat(Excess.of(node, 4 * alerts + 4 * positions)).isEqualTo(Excess.NONE);
    assertThat(Excess.of(node, 4 * alerts + 3 * positions)).isEqualTo(new Excess(0, 10));
    assertThat(Excess.of(node, 4 * alerts + 2 * positions)).isEqualTo(new Excess(0, 20));
    assertThat(Excess.of(node, 4 * alerts)).isEqualTo(new Excess(0, 40));
    assertThat(Excess.of(node, 3 * alerts)).isEqualTo(new Excess(10, 40));
  }

  @Test
  void aQuietShardsOldHistoryGoesAsSoonAsItIsCut() throws IOException {
    log(10);
    history.retain(1_000, new Retention(0, 0, 900, Map.of()));

    assertThat(positionsLeftAfterExpiring(9)).isOne();
    assertThat(positionsLeftAfterExpiring(500)).isZero();
  }

  @Test
  void theTimeOfTheLastDropOutlivesARestart() throws IOException {
    log(10);
    history.retain(20, new Retention(20, 20, 20, Map.of()));
    log(30);
    Manifest saved = Manifest.fromBytes(history.checkpoint().join().toBytes());

    var restarted = ShardHistory.open(history.folder(), SlotRange.ALL, saved, Runnable::run);

    assertThat(restarted.alertsDroppedStamp()).isEqualTo(20);
  }

  @Test
  void aFirstRetentionKeepsAtMostAnHourTooMuch() throws IOException {
    long step = TimeUnit.MINUTES.toMicros(10);
    var none = new RetentionPolicy(null, null, null, null, null, null, null);
    for (long now = step; now <= 144 * step; now += step) {
      log(now);
      history.retain(now + 1, new Retention(0, 0, Expiry.cutBefore(none, 0, now), Map.of()));
    }

    assertThat(positionsLeftAfterExpiring(96 * step)).isBetween(48, 54);
  }

  @Test
  @KnownBug("new-retention-keeps-old-history")
  void oldHistoryGoesAlsoIfItSharesASegmentWithNew() throws IOException {
    log(10);
    log(990);
    history.retain(1_000, new Retention(0, 0, 900, Map.of()));

    assertThat(positionsLeftAfterExpiring(500)).isOne();
  }

  private int positionsLeftAfterExpiring(long stamp) throws IOException {
    long through = Expiry.through(history, POSITIONS, stamp);
    history.retain(history.lastStamp() + 1, new Retention(through, 0, 0, Map.of()));
    return history
        .positions()
        .read(Selection.of("acme"), SlotRange.ALL, PositionArchive.Place.START, 1_000)
        .count();
  }

  /// A position and its alert.
  private void log(long stamp) {
    byte[] row = new PositionWriter().add(Position.of("acme", "van", stamp, 0, 1, 1)).toByteArray();
    byte[] zone = "yard".getBytes(UTF_8);
    var alerts = new AlertWriter();
    alerts.beginGroup(DeviceKey.of("acme", "van"), 0, 0, stamp, stamp, 0, 1, 1);
    alerts.enter(zone, 0, zone.length, 1, 0);
    alerts.endGroup();
    history.append(
        stamp, new PositionBatch().decode(row, 0, row.length), alerts.array(), alerts.size());
  }
}
