package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Fails when the manual gains an example that no test runs.
class ManualTest {
  /// [ManualPage] runs `sh` blocks, and compares the `json` block that follows one.
  @Test
  void everyBlockIsOfAKindThatIsRun() throws IOException {
    List<Example> others =
        Example.all().stream()
            .filter(block -> !block.needsScene() && !block.kind().equals("sh"))
            .toList();
    assertThat(others.stream().filter(block -> !block.kind().equals("json")))
        .as("the Java example that ArchiveIT runs, diagrams, and Traccar's settings")
        .extracting(block -> block.page() + " " + block.kind())
        .containsOnly(
            "docs/protocol.md java",
            "docs/protocol.md ",
            "docs/architecture.md ",
            "docs/trackers.md xml")
        .containsOnlyOnce("docs/protocol.md java");
    for (Example block : others.stream().filter(each -> each.kind().equals("json")).toList()) {
      assertThat(Files.readString(Example.ROOT.resolve(block.page())))
          .as("%s should be what a sh block prints", block)
          .contains("```\n\n```json\n" + block.text());
    }
  }

  @Test
  void everyOtherCommandHasAScene(@TempDir Path folder) throws Exception {
    Shell shell = new Shell(folder);
    List<Example> examples = Example.all().stream().filter(Example::needsScene).toList();
    assertThat(examples).isNotEmpty();
    for (Example example : examples) {
      assertThat(sceneOf(example, shell)).as("the scene in scenes.sh for %s", example).isNotEmpty();
    }
    assertThat(sceneOf(new Example("README.md", "console", "waypost send new.csv"), shell))
        .isEmpty();
  }

  private static List<String> sceneOf(Example example, Shell shell) throws Exception {
    return shell
        .export("EXAMPLE", example.script())
        .lines("source '" + Example.SCENES + "'; scene");
  }
}
