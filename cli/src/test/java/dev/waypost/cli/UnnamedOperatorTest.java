package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnnamedOperatorTest {
  private static final List<String> QUESTIONS =
      List.of("visits", "devices list", "positions --device van");

  @Test
  void anUnusedDefaultDoesNotPassForEveryone(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      assertThat(nodes.run("visits").exitCode()).as("in an empty cluster").isZero();
      nodes.putZone("depot", "'name': 'Depot'");
      nodes.park("van");

      for (String question : QUESTIONS) {
        InProcessNodes.Outcome outcome = nodes.run(question.split(" ", -1));
        assertThat(outcome.exitCode()).as(question).isOne();
        assertThat(outcome.err()).contains("'default'", "--operator acme");
      }
      assertThat(nodes.run("visits", "--operator", "default").exitCode()).isZero();

      Path zones = Files.writeString(folder.resolve("zones"), "id,lat,lon,radius_m\nquay,40,-3,9");
      nodes.run("zones", "import", zones.toString());
      assertThat(nodes.run("visits").exitCode()).as("once default is in use").isZero();
    }
  }
}
