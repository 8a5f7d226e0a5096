package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LongIdsTest {
  private static final List<String> DEVICES =
      List.of("a".repeat(250), "van", "a".repeat(249) + "b", "c".repeat(42), "c".repeat(41));

  private final RowLog log = new RowLog(0);
  private final List<Position> sent = new ArrayList<>();

  @Test
  void rowsInMemoryDoNotRepeatThem() {
    append(60);
    RowLog.Rows rows = log.rows();
    Set<byte[]> blocks = Collections.newSetFromMap(new IdentityHashMap<>());
    rows.forEach(0, address -> blocks.add(rows.block(address)));

    assertThat(log.bytes()).as("what decides the cut").isGreaterThan(140L * rows.count());
    assertThat(blocks.stream().mapToLong(block -> block.length).sum())
        .isLessThan(70L * rows.count());
  }

  @Test
  void eachTrackIsCodedWithItsOwnKeyAndRank() throws IOException {
    append(3);
    var out = new PositionWriter();
    var ranked = new RowKeys();
    ranked.catchUp(log.rows());
    new TrackSorter(0, log.rows())
        .forAll(
            ranked.all.elements(),
            ranked.all.size(),
            track -> {
              assertThat(track.rank()).isEqualTo(CodedTrack.rankOf(track.key(), 0));
              return new TrackCodec(0).decode(track, out, () -> true);
            });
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
      log.add(0, 0, new PositionBatch().decode(rows.array(), 0, rows.size()));
    }
  }
}
