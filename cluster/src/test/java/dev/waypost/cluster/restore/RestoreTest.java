package dev.waypost.cluster.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.shard.ShardState;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  @Test
  void theHalvesOfASplitShareTheirEarlierFiles(@TempDir Path root) throws IOException {
    Path backup = root.resolve("backup");
    String segment = writeSegment(Backup.files(backup));
    Path copy = root.resolve("restoring");

    List<Path> links = new ArrayList<>();
    for (SlotRange half : SlotRange.ALL.split(2)) {
      String state = "state-" + half;
      DurableFiles.write(
          Backup.file(backup, state),
          ShardState.empty(half, CatalogWriter.inMemory().catalog())::writeTo);
      var files = new Backup.ShardFiles(half, Backup.Checked.of(backup, state), List.of(segment));

      assertThat(Restore.copy(files, backup, copy).slots()).isEqualTo(half);
      links.add(Files.createLink(root.resolve("in " + half), Exports.fileOf(copy, segment)));
    }

    assertThat(Files.isSameFile(links.getFirst(), links.getLast())).isTrue();
  }

  private static String writeSegment(Path folder) throws IOException {
    ShardHistory history =
        ShardHistory.open(
            new SegmentFolder(folder), SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run);
    byte[] row = new PositionWriter().add(Position.of("acme", "van", 1, 0, 1, 1)).toByteArray();
    history.append(1, new PositionBatch().decode(row, 0, row.length), new byte[0], 0);
    history.cut();
    return history.checkpoint().join().segments().getFirst().fileName();
  }
}
