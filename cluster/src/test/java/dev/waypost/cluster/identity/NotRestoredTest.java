package dev.waypost.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotRestoredTest {
  private static final String ACME = "{\"properties\":{\"operator\":\"acme\"}}\n";
  private static final String BETA = "{\"properties\":{\"operator\":\"beta\",\"name\":\"acme\"}}\n";

  @Test
  void anOperatorsErasureTakesItsZonesAndNoOthersThatWereAcknowledged(@TempDir Path state)
      throws IOException {
    var kept = new NotRestored(state);
    kept.keep("both.geojson", out -> out.write((ACME + BETA).getBytes(UTF_8)));
    kept.keep("own.geojson", out -> out.write(ACME.getBytes(UTF_8)));
    kept.keepUnconfirmed(NotRestored.ZONES, out -> out.write(ACME.getBytes(UTF_8)));

    kept.erase(Set.of("acme"));

    assertThat(state.resolve("not-restored/both.geojson")).hasContent(BETA);
    assertThat(state.resolve("not-restored/own.geojson")).doesNotExist();
    assertThat(state.resolve("unconfirmed")).isEmptyDirectory();
  }

  @Test
  void andItsRowsOfTheControlTables(@TempDir Path state) throws IOException {
    String acme = "{\"value\":{\"operator\":\"acme\"}}";
    String beta = "{\"value\":{\"operator\":\"beta\"}}";
    var kept = new NotRestored(state);
    kept.keep("both.json", out -> out.write(("[" + acme + "," + beta + "]").getBytes(UTF_8)));
    kept.keep("own.json", out -> out.write(("[" + acme + "]").getBytes(UTF_8)));

    kept.erase(Set.of("acme"));

    assertThat(state.resolve("not-restored/both.json")).hasContent("[" + beta + "]");
    assertThat(state.resolve("not-restored/own.json")).doesNotExist();
  }
}
