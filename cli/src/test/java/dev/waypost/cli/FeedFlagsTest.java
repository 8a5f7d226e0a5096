package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class FeedFlagsTest {
  @Test
  void aFollowerSavesItsPlaceBeforeItWaits(@TempDir Path folder) throws IOException {
    FeedFlags flags =
        CommandLine.populateCommand(
            new FeedFlags(), "--follow", "--from=now", "--cursor-file=" + folder.resolve("cursor"));
    assertThat(flags.patience()).isZero();

    assertThat(flags.passed("first", true)).isTrue();

    assertThat(flags.start()).isEqualTo("first");
    assertThat(flags.patience()).isPositive();
  }
}
