package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartWatchTest {
  @Test
  void aStartThatTakesLongLeavesItsStack(@TempDir Path folder) {
    Path dump = folder.resolve("slow-start.txt");
    try (var _ = new StartWatch(dump, Duration.ofMillis(50))) {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(dump).content().contains("aStartThatTakesLong"));
    }
  }
}
