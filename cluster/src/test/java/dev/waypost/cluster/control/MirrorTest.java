package dev.waypost.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorTest {
  private static final Table<Integer> COUNTS = new Table<>("counts", Integer.class);

  @Test
  void aChangeIsOnDiskWithoutAllBeingWrittenAgain(@TempDir Path folder) throws IOException {
    var first = new Change();
    IntStream.range(0, 500).forEach(i -> first.put(COUNTS, "k" + i, i));
    int rewrites = 0;
    try (var mirror = new Mirror(folder)) {
      mirror.adopt(ControlView.EMPTY.with(first).orElseThrow());
      for (int i = 0; i < 12; i++) {
        byte[] before = Files.readAllBytes(folder.resolve("control-view"));
        Change change =
            i % 2 == 0
                ? new Change().delete(COUNTS, "k" + i)
                : new Change().put(COUNTS, "new" + i, i);
        mirror.adopt(mirror.view().with(change).orElseThrow());
        rewrites +=
            Arrays.equals(before, Files.readAllBytes(folder.resolve("control-view"))) ? 0 : 1;

        assertThat(Mirror.savedIn(folder).version()).isEqualTo(mirror.view().version());
        assertThat(Mirror.savedIn(folder).list(COUNTS)).isEqualTo(mirror.view().list(COUNTS));
      }
    }
    assertThat(rewrites).isEqualTo(2);
  }
}
