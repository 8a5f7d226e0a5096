package dev.waypost.cluster.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.BackupWriter;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.shard.ShardState;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
  @Test
  void theHalvesOfASplitShareTheirEarlierFiles(@TempDir Path root) throws IOException {
    var backup = new FolderStore(root.resolve("backup"));
    String segment = writeSegment(backup.root().resolve("backup-files"));
    Path copy = root.resolve("restoring");

    List<Path> links = new ArrayList<>();
    for (SlotRange half : SlotRange.ALL.split(2)) {
      Backup.ShardFiles files = writeShard(backup, half, segment);

      assertThat(Restore.copy(files, Map.of(), backup, copy, null).slots()).isEqualTo(half);
      links.add(Files.createLink(root.resolve("in " + half), Exports.fileOf(copy, segment)));
    }

    assertThat(Files.isSameFile(links.getFirst(), links.getLast())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedOrMissingFileIsNamed(boolean isState, @TempDir Path root) throws IOException {
    var backup = new FolderStore(root.resolve("backup"));
    String segment = writeSegment(backup.root().resolve("backup-files"));
    Backup.ShardFiles files = writeShard(backup, SlotRange.ALL, segment);
    String name = isState ? files.state().name() : segment;
    Path file = backup.root().resolve(Backup.path(name));

    byte[] bytes = Files.readAllBytes(file);
    bytes[9] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> Restore.copy(files, Map.of(), backup, root.resolve("first"), null))
        .hasMessageContainingAll(name, "fails its checksum");

    Files.delete(file);
    assertThatThrownBy(() -> Restore.copy(files, Map.of(), backup, root.resolve("second"), null))
        .hasMessage("the backup is damaged: " + file + " is missing");
  }

  /// A pack that is cut after its first part would pass for a whole segment.
  @Test
  void aSegmentThatIsShorterThanListedIsRefused(@TempDir Path root) throws IOException {
    var backup = new FolderStore(root.resolve("backup"));
    String segment = writeSegment(backup.root().resolve("backup-files"));
    Backup.ShardFiles files = writeShard(backup, SlotRange.ALL, segment);
    var listed = Map.of(segment, new ObjectStore.Stat(1 << 20, ""));

    assertThatThrownBy(() -> Restore.copy(files, listed, backup, root.resolve("copy"), null))
        .hasMessageContainingAll(segment, "bytes instead of 1048576");
  }

  @Test
  @KnownBug("restore-stops-when-backup-is-replaced")
  void aRestoreOutlastsTheNextBackup(@TempDir Path root) throws IOException {
    var backup = new FolderStore(root.resolve("backup"));
    Backup.ShardFiles files =
        writeShard(backup, SlotRange.ALL, writeSegment(backup.root().resolve("backup-files")));
    try (var next = BackupWriter.beginIn(backup)) {
      next.finish(
          Backup.of(
              "2", "", "", List.of(), List.of(next.write("catalog", _ -> {})), null, Map.of()));
    }

    assertThatCode(() -> Restore.copy(files, Map.of(), backup, root.resolve("copy"), null))
        .doesNotThrowAnyException();
  }

  private static Backup.ShardFiles writeShard(FolderStore backup, SlotRange slots, String segment)
      throws IOException {
    try (var writer = BackupWriter.beginIn(backup)) {
      ShardState.Image state = ShardState.empty(slots, CatalogWriter.inMemory().catalog());
      return new Backup.ShardFiles(
          slots, writer.write("state-" + slots, state::writeTo), List.of(segment));
    }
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
