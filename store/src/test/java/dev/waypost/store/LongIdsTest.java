package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongIdsTest {
  private static final List<String> DEVICES =
      List.of("a".repeat(250), "van", "a".repeat(249) + "b", "c".repeat(42), "c".repeat(41));

  private final RowLog log = new RowLog(SlotRange.ALL, 0);
  private final List<Position> sent = new ArrayList<>();

  @Test
  void rowsInMemoryDoNotRepeatThem() {
    append(60);
    long[][] blocks = log.rows(0, RowLog.BINS).blocks;

    assertThat(Arrays.stream(blocks).mapToLong(block -> block.length).sum() * Long.BYTES)
        .isLessThan(70L * log.rowCount());
  }

  @Test
  void theyCountInFullTowardsTheCut() {
    while (!log.isFull(false)) {
      append(1);
      sent.clear();
    }

    assertThat(log.rowCount()).isLessThan((192 << 20) / 140);
    assertThat(log.isFull(true)).as("under the rules of longer rounds").isFalse();
  }

  @Test
  void eachTrackIsCodedWithItsOwnKeyAndRank() throws IOException {
    append(3);
    var out = new PositionWriter();
    var sorter = new BinSorter(0, log.rows(0, RowLog.BINS));
    for (int bin = 0; bin < RowLog.BINS; bin++) {
      sorter
          .take(bin, 0)
          .forEach(
              _ -> true,
              0,
              CodedTrack.RANKS,
              track -> {
                assertThat(track.rank()).isEqualTo(CodedTrack.rankOf(track.key(), 0));
                return new TrackCodec(0).decode(track, out, () -> true);
              });
    }
    List<Position> read = new ArrayList<>();
    for (var row = out.cursor(); row.next(); ) {
      read.add(row.toPosition());
    }
    for (String device : DEVICES) {
      assertThat(read.stream().filter(row -> row.device().equals(device)).toList())
          .isEqualTo(sent.stream().filter(row -> row.device().equals(device)).toList());
    }
    assertThat(read).hasSameSizeAs(sent);
  }

  private void append(int batches) {
    for (int batch = 0, seq = 1; batch < batches; batch++) {
      var rows = new PositionWriter();
      for (int i = 0; i < 5_000; i++, seq++) {
        byte[] key = DeviceKey.of("acme", DEVICES.get(i % DEVICES.size()));
        rows.add(key, 0, Position.ABSENT, seq, seq, seq, -seq, 5, 7, Position.ABSENT, 1_000);
      }
      for (var row = rows.cursor(); row.next(); ) {
        sent.add(row.toPosition());
      }
      PositionBatch decoded = new PositionBatch().decode(rows.array(), 0, rows.size());
      log.deal(log.count(0, 0, decoded), decoded);
    }
  }
}
