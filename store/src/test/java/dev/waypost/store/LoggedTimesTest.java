package dev.waypost.store;

import static dev.waypost.model.ClusterEvent.NONE;
import static dev.waypost.model.ClusterEvent.RECLASSIFIED;
import static dev.waypost.model.ClusterEvent.RETIRED;
import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Reclassification;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedTimesTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private record Row(long seq, long received, long logged, long version, ClusterEvent event) {}

  @TempDir Path folder;

  @Test
  void theySurviveRestartsAndCutsBesideRowsOfRelease020() throws IOException {
    var random = new Random(1);
    ShardHistory history = open(Manifest.empty(SlotRange.ALL));
    List<Row> expected = new ArrayList<>();
    long editMillis = Long.MIN_VALUE;
    long version = 0;
    for (int seq = 0; seq < 500; seq++) {
      long millis = START_MILLIS + 300L * seq;
      long second = millis / 1000 * 1000;
      editMillis = random.nextInt(20) == 0 ? millis : editMillis;
      version += editMillis == millis ? 1 + random.nextInt(100_000) : 0;
      long own = random.nextInt(40) == 0 ? random.nextLong(START_MILLIS) : ABSENT;
      var rows = new PositionWriter();
      rows.add(Position.of("acme", "van", seq, millis, 52, 21).withReceivedAt(own));
      boolean old = seq < 50;
      boolean retires = !old && random.nextInt(60) == 0;
      List<byte[]> retired = retires ? List.of(DeviceKey.of("acme", "van")) : List.of();
      List<Reclassification> reclassified =
          !old && random.nextInt(60) == 0
              ? List.of(new Reclassification(DeviceKey.of("acme", "van"), millis - 77, millis))
              : List.of();
      history.append(
          millis * 1000,
          new PositionBatch().decode(rows.array(), 0, rows.size()),
          new byte[0],
          0,
          old ? null : new ShardHistory.Context(version, editMillis, reclassified, retired));
      long logged = old ? ABSENT : Math.max(second, editMillis);
      if (!reclassified.isEmpty()) {
        expected.add(new Row(ABSENT, millis - 77, logged, version, RECLASSIFIED));
      }
      expected.add(new Row(seq, own == ABSENT ? second : own, logged, old ? 0 : version, NONE));
      if (retires) {
        expected.add(new Row(ABSENT, logged, logged, version, RETIRED));
      }
      if (seq % 170 == 169) {
        history.cut();
      }
      history = seq % 70 == 69 ? open(history.checkpoint().join()) : history;
    }

    assertThat(read(history, true))
        .isEqualTo(expected)
        .extracting(Row::event)
        .contains(RETIRED, RECLASSIFIED);
    assertThat(read(history, false)).hasSize(500).extracting(Row::event).containsOnly(NONE);
  }

  @Test
  void aHindranceHoldsThroughCutsUntilItChanges() throws IOException {
    ShardHistory history = open(Manifest.empty(SlotRange.ALL));
    List<Map<String, Hindrance>> changes =
        List.of(
            Map.of("acme", new Hindrance(5, 7, true)),
            Map.of(Hindrance.EVERYONE, new Hindrance(100, 0, false)),
            Map.of(),
            Map.of("acme", Hindrance.NONE));
    for (int seq = 0; seq < changes.size(); seq++) {
      var rows = new PositionWriter().add(Position.of("acme", "van", seq, START_MILLIS, 52, 21));
      history.append(
          (START_MILLIS + seq) * 1000,
          new PositionBatch().decode(rows.array(), 0, rows.size()),
          new byte[0],
          0,
          new ShardHistory.Context(1, 0, List.of(), List.of(), changes.get(seq)));
      history.cut();
    }

    List<Hindrance> saved = new ArrayList<>();
    history.positions().forEachSince("acme", "van", 0, row -> saved.add(row.hindrance()));
    assertThat(saved)
        .containsExactly(
            new Hindrance(5, 7, true),
            new Hindrance(105, 7, true),
            new Hindrance(105, 7, true),
            new Hindrance(100, 0, false));
  }

  private ShardHistory open(Manifest manifest) throws IOException {
    return ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, manifest, Runnable::run);
  }

  private static List<Row> read(ShardHistory history, boolean events) throws IOException {
    Selection all = Selection.of("acme").withEvents(events);
    byte[] rows =
        history.positions().read(all, SlotRange.ALL, PositionArchive.Place.START, 1_000).rows();
    List<Row> read = new ArrayList<>();
    for (var row = PositionCursor.over(rows); row.next(); ) {
      read.add(
          new Row(
              row.seq(),
              row.receivedAtMillis(),
              row.loggedAtMillis(),
              row.catalogVersion(),
              row.event()));
    }
    return read;
  }
}
