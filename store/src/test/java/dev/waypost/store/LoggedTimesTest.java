package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedTimesTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private record Row(long seq, long received, long logged, boolean retirement) {}

  @TempDir Path folder;

  @Test
  void theySurviveRestartsAndCutsBesideRowsOfRelease020() throws IOException {
    var random = new Random(1);
    ShardHistory history = open(Manifest.empty(SlotRange.ALL));
    List<Row> expected = new ArrayList<>();
    long editMillis = Long.MIN_VALUE;
    for (int seq = 0; seq < 500; seq++) {
      long millis = START_MILLIS + 300L * seq;
      long second = millis / 1000 * 1000;
      editMillis = random.nextInt(20) == 0 ? millis : editMillis;
      long own = random.nextInt(40) == 0 ? random.nextLong(START_MILLIS) : ABSENT;
      var rows = new PositionWriter();
      rows.add(Position.of("acme", "van", seq, millis, 52, 21).withReceivedAt(own));
      boolean old = seq < 50;
      boolean retires = !old && random.nextInt(60) == 0;
      List<byte[]> retired = retires ? List.of(DeviceKey.of("acme", "van")) : List.of();
      history.append(
          millis * 1000,
          new PositionBatch().decode(rows.array(), 0, rows.size()),
          new byte[0],
          0,
          old ? null : new ShardHistory.Context(editMillis, retired));
      long logged = old ? ABSENT : Math.max(second, editMillis);
      expected.add(new Row(seq, own == ABSENT ? second : own, logged, false));
      if (retires) {
        expected.add(new Row(ABSENT, logged, logged, true));
      }
      if (seq % 170 == 169) {
        history.cut();
      }
      history = seq % 70 == 69 ? open(history.checkpoint().join()) : history;
    }

    assertThat(read(history, true)).isEqualTo(expected).anyMatch(Row::retirement);
    assertThat(read(history, false)).hasSize(500).noneMatch(Row::retirement);
  }

  private ShardHistory open(Manifest manifest) throws IOException {
    return ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, manifest, Runnable::run);
  }

  private static List<Row> read(ShardHistory history, boolean retirements) throws IOException {
    Selection all = Selection.of("acme").withRetirements(retirements);
    byte[] rows =
        history.positions().read(all, SlotRange.ALL, PositionArchive.Place.START, 1_000).rows();
    List<Row> read = new ArrayList<>();
    for (var row = PositionCursor.over(rows); row.next(); ) {
      read.add(
          new Row(row.seq(), row.receivedAtMillis(), row.loggedAtMillis(), row.isRetirement()));
    }
    return read;
  }
}
