package dev.waypost.fleet.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.sim.Gateway;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLoadTest {
  @Test
  void eachLapHasDevicesOfItsOwnAtAnEvenRate(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("positions.csv"),
        "operator,device,seq,lat,lon\nop,a,1,1,1\nop,b,1,2,2\nop,a,2,3,3\n");
    FileLoad load = new FileLoad(folder, 1, 10, 500, ".x");
    Gateway gateway = load.gateways().getFirst();
    PositionWriter rows = new PositionWriter();
    gateway.emit(10_000, 0, rows);

    List<String> sent = new ArrayList<>();
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      sent.add(
          row.device()
              + " "
              + row.seq()
              + " at "
              + load.departure("op", row.device(), row.seq(), 0).dueMillis());
    }
    assertThat(sent)
        .containsExactly(
            "a.x~0 1 at 0", "b.x~0 1 at 100", "a.x~0 2 at 200", "a.x~1 1 at 300", "b.x~1 1 at 400");
    assertThat(gateway.isDone()).isTrue();
  }
}
