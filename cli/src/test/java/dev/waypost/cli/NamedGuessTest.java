package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cli.InProcessNodes.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A van and a bus drive round a ring, through one zone. After the first round the van's counter
/// and clock are random.
class NamedGuessTest {
  @TempDir Path folder;

  @Test
  void aClusterNamesTheStretchToItsOperatorUntilThatIsErased() throws Exception {
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      assertThat(nodes.run("zones", "import", zones(), "--operator", "acme").exitCode()).isZero();

      Outcome sent = nodes.run("send", positions(), "--wait", "--operator", "acme");

      assertThat(sent.exitCode()).isOne();
      assertThat(sent.err()).contains("'van'", "fit nowhere").doesNotContain("bus");
      assertThat(nodes.get("alerts").findValuesAsText("device")).contains("van", "bus");
      assertThat(nodes.get("settled?unjudged_s=600").findValuesAsText("device"))
          .containsOnly("van");

      assertThat(nodes.run("erasures", "add", "van", "--operator", "acme", "--wait").exitCode())
          .isZero();
      assertThat(nodes.get("settled?unjudged_s=600").get("unjudged")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--visits=false", "--visits=true"})
  void replayNamesItAndStillPrintsItsResults(String option) throws IOException {
    String[] args = {"replay", "--zones", zones(), "--positions", positions(), option};
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();

    assertThat(CasesTest.run(args, out, new PrintStream(err, true, UTF_8))).isOne();
    assertThat(err.toString(UTF_8)).contains("'van'", "fit nowhere").doesNotContain("bus");
    assertThat(out.toString(UTF_8)).contains("van", "bus");
  }

  private String zones() throws IOException {
    String rows = "id,lat,lon,radius_m,effective_at\nyard,52.009,21,400,2020-01-01T00:00:00Z\n";
    return Files.writeString(folder.resolve("zones.csv"), rows).toString();
  }

  private String positions() throws IOException {
    var rows = new StringBuilder("device,seq,time,lat,lon,received_at\n");
    var random = new Random(1);
    Instant now = Instant.now();
    for (int i = 1; i <= 1_600; i++) {
      boolean garbled = i > 100;
      rows.append(row("bus", i, i, i, now));
      rows.append(
          row(
              "van",
              garbled ? random.nextInt(1, 400) : i,
              garbled ? random.nextInt(1, 7_500) : i,
              i,
              now));
    }
    return Files.writeString(folder.resolve("positions.csv"), rows).toString();
  }

  private static String row(String device, int seq, int shownStep, int step, Instant now) {
    return String.format(
        Locale.ROOT,
        "%s,%d,%s,%.6f,%.6f,%s\n",
        device,
        seq,
        now.minus(Duration.ofDays(1)).plusSeconds(5L * shownStep),
        52 + 0.009 * Math.sin(step / 16.0),
        21 + 0.015 * Math.cos(step / 16.0),
        now);
  }
}
