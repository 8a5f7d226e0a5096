package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostException;
import dev.waypost.cluster.membership.Backup;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @TempDir Path folder;

  @Test
  void aBackupIsRefusedAFolderThatAnotherIsWritingTo() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 1)) {
      try (var _ = Backup.beginIn(saved)) {
        Path fetched = Files.createFile(Backup.file(saved, "fetched.state"));
        InProcessNodes.Outcome second = nodes.run("backup", saved.toString());
        assertThat(second.exitCode()).isOne();
        assertThat(second.err()).contains("another backup");
        assertThat(fetched).exists();
      }
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }
  }

  @Test
  void aCopyThatIsLostIsNotWorthAskingForAgain() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1);
        var client = nodes.impatientClient()) {
      String holder = nodes.get("cluster").at("/nodes/0/id").asText();
      assertThatThrownBy(() -> client.http().get("/v1/backup/copies/" + holder + "/lost/state"))
          .isInstanceOfSatisfying(
              WaypostException.class, e -> assertThat(e.status()).isEqualTo(404))
          .hasMessageContaining("no such copy");
    }
  }

  @Test
  void aBackupHasDamagedAndMissingSegmentsRepairedAndGoesOn() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 3)) {
      nodes.putZone("dock", "'name': 'Dock'");
      nodes.park("van");
      await().until(() -> !nodes.get("alerts").path("alerts").isEmpty());
      await()
          .ignoreExceptions()
          .until(() -> nodes.ownerOf("van").log(new Command.Checkpoint(true, false)).get() == null);
      Shard owner = nodes.ownerOf("van");
      List<SegmentId> segments = owner.history().segments();
      assertThat(segments).hasSize(2);
      await()
          .until(
              () ->
                  nodes.replicasOf("van").stream()
                      .allMatch(
                          shard ->
                              segments.stream().allMatch(id -> shard.history().sizeBytes(id) > 0)));
      Path damaged = owner.history().folder().file(segments.getFirst());
      byte[] bytes = Files.readAllBytes(damaged);
      bytes[9] ^= 1;
      Files.write(damaged, bytes);
      Files.delete(owner.history().folder().file(segments.getLast()));

      InProcessNodes.Outcome outcome = nodes.run("backup", saved.toString());
      assertThat(outcome.exitCode()).as(outcome.err()).isZero();
      for (SegmentId segment : segments) {
        SegmentFolder.verify(Backup.file(saved, segment.fileName()));
      }
    }
  }
}
