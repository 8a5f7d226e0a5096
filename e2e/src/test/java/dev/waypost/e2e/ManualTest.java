package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Fails when the manual gains an example that no test runs, or a link that leads nowhere.
class ManualTest {
  private static final Pattern LINK = Pattern.compile("]\\(([^):#]*)(?:#([^)]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)");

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
            "docs/integrating/java-client.md java",
            "docs/reference/protocol.md ",
            "docs/internals/architecture.md ",
            "docs/integrating/trackers.md xml")
        .containsOnlyOnce("docs/integrating/java-client.md java");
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

  @Test
  void everyLinkLeadsToAPageAndItsHeading() throws IOException {
    List<String> broken = new ArrayList<>();
    for (String page : Example.pages()) {
      Path file = Example.ROOT.resolve(page);
      for (var link : LINK.matcher(Files.readString(file)).results().toList()) {
        Path target = link.group(1).isEmpty() ? file : file.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !anchorsOf(target).contains(link.group(2)))) {
          broken.add(page + " " + link.group());
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  private static List<String> anchorsOf(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(words -> words.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> sceneOf(Example example, Shell shell) throws Exception {
    return shell
        .export("EXAMPLE", example.script())
        .lines("source '" + Example.SCENES + "'; scene");
  }
}
