package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    Bin bin = new Bin();
    for (int seq = 1; seq <= 2; seq++) {
      for (String device : devices) {
        byte[] row =
            new PositionWriter().add(Position.of("acme", device, seq, seq, 52, 21)).toByteArray();
        bin.add(7, 0, row, 0, row.length);
      }
    }

    List<String> visited = new ArrayList<>();
    Bin.Rows rows = bin.rows();
    new TrackSorter(0)
        .forEach(
            rows,
            rows.addresses(new IntArrayList()),
            track -> visited.add(DeviceKey.device(track.key(), 0)));
    assertThat(visited.equals(devices)).as("one track each, in order of arrival").isTrue();
  }
}
