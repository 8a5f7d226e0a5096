package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MalformedCopiesTest {
  @Test
  void aNodeThatJoinsGetsTheMessagesThatWereListedBefore(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.client().http().get("/v1/osmand?operator=acme&id=van&lat=north&lon=21");
      Path own = nodes.first().stateFolder().resolve("malformed");
      await().until(() -> Files.exists(own));

      Path copy = nodes.grow(folder.resolve("new")).stateFolder().resolve("malformed");

      await().untilAsserted(() -> assertThat(copy).content(ISO_8859_1).contains("north"));
    }
  }
}
