package dev.waypost.cluster.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeBucketsTest {
  @Test
  void afterAFailureNoReaderWaitsForTheStoreUntilATryHasSucceeded(@TempDir Path root)
      throws IOException {
    Files.write(root.resolve("sound"), new byte[] {7});
    Files.createDirectory(root.resolve("unreadable"));
    List<Runnable> tries = new ArrayList<>();
    var buckets = new NodeBuckets(_ -> new FolderStore(root), tries::add);

    assertThatThrownBy(() -> buckets.read("place", "missing", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(buckets.read("place", "sound", 0, 1)).containsExactly(7);
    for (String name : List.of("unreadable", "sound", "sound")) {
      assertThatThrownBy(() -> buckets.read("place", name, 0, 1))
          .hasMessageStartingWith("the archive cannot be read");
    }

    assertThat(tries).hasSize(1);
    tries.getFirst().run();
    assertThat(buckets.read("place", "sound", 0, 1)).containsExactly(7);
  }
}
