package dev.waypost.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.objects.FolderStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivenUpArchiveTest {
  @TempDir Path state;
  @TempDir Path bucket;

  @Test
  void itIsEmptiedOnceItsPositionsAreSavedAgainAndErasuresWaitForThat() throws IOException {
    Path object = put("lone/2027-01-08/positions-0-9-1-2.segment.1f");
    Path mark = put("lone/nodes/mark");
    Path others = put("first/2027-01-08/positions-0-9-1-2.segment.1f");
    GivenUpArchive.keep(List.of("lone"), state);

    open().round(List.of("lone"));
    assertThat(object).exists();
    assertThat(open().awaited()).contains("it has yet to empty lone");

    GivenUpArchive archive = open();
    archive.round(List.of("first"));
    assertThat(List.of(object, mark)).noneMatch(Files::exists);
    assertThat(others).exists();
    assertThat(archive.awaited()).isEmpty();
  }

  private GivenUpArchive open() throws IOException {
    return new GivenUpArchive(state, url -> new FolderStore(bucket.resolve(url)), () -> 0);
  }

  private Path put(String name) throws IOException {
    Files.createDirectories(bucket.resolve(name).getParent());
    return Files.createFile(bucket.resolve(name));
  }
}
