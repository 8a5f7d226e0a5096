package dev.waypost.cluster.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnconfirmedHistoryTest {
  @TempDir Path folder;

  @Test
  void restoredFilesAreNamedThroughRestartsUntilTheyAreConfirmed() throws IOException {
    assertThat(new UnconfirmedHistory(folder).reason()).isEmpty();

    UnconfirmedHistory.noteRestored(folder, List.of("a", "b", "c", "d", "d", "e"));
    var history = new UnconfirmedHistory(folder);
    assertThat(history.reason()).get().asString().contains("a, b, c and 2 more");

    history.confirm();
    assertThat(history.reason()).isEmpty();
    assertThat(new UnconfirmedHistory(folder).reason()).isEmpty();
  }
}
