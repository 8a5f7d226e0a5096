package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.shard.Rest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFlagsTest {
  @Test
  void standbysCheckEveryEntryByDefault(@TempDir Path root) throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(new NodeFlags().config(folder).rest()).isEqualTo(Rest.NEVER);
    }
  }
}
