package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrackSorterTest {
  /// With a pass over the rows for each device, this would read 40 billion rows.
  @Test
  void partsAnyNumberOfDevicesOfOneRank() throws IOException {
    List<String> devices = IntStream.range(0, 200_000).mapToObj(i -> "t" + i).toList();
    PositionWriter written = new PositionWriter();
    for (int seq = 1; seq <= 2; seq++) {
      for (String device : devices) {
        written.add(Position.of("acme", device, seq, seq, 52, 21));
      }
    }
    RowLog log = new RowLog(0);
    log.add(0, 0, new PositionBatch().decode(written.array(), 0, written.size()));
    LongArrayList keys = new LongArrayList();
    log.rows().forEach(0, address -> keys.add(7L << Integer.SIZE | address));

    List<String> visited = new ArrayList<>();
    new TrackSorter(0, log.rows())
        .forEach(
            keys.elements(),
            0,
            keys.size(),
            track -> visited.add(DeviceKey.device(track.key(), 0)));
    assertThat(visited.equals(devices)).as("one track each, in order of arrival").isTrue();
  }
}
