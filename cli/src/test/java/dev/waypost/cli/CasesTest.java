package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/// Replays each folder of `cases`: made-up trips on which the alerts were once wrong.
///
/// A folder holds `zones.ndjson`, `positions.csv` and `expect.json`. That may give more `args`, the
/// `exit` status, a pattern for `stderr`, and all the `alerts`, in order within each zone. Only the
/// fields that it gives are compared, and a field may be a range, `[least, most]`.
class CasesTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  static List<Path> cases() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("src/test/resources/cases"))) {
      return folders.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void replayGivesWhatIsExpected(Path folder) throws IOException {
    JsonNode expected = JSON.readTree(folder.resolve("expect.json").toFile());
    List<String> args =
        new ArrayList<>(
            List.of(
                "replay",
                "--zones",
                folder + "/zones.ndjson",
                "--positions",
                folder + "/positions.csv"));
    expected.path("args").forEach(arg -> args.add(arg.asText()));
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();

    int status = run(args.toArray(String[]::new), out, new PrintStream(err, true, UTF_8));

    assertThat(status).as(err.toString(UTF_8)).isEqualTo(expected.path("exit").asInt(0));
    assertThat(err.toString(UTF_8))
        .containsPattern(
            Pattern.compile(expected.path("stderr").asText(), Pattern.CASE_INSENSITIVE));
    if (expected.has("alerts")) {
      compare(
          JSON.readerFor(JsonNode.class).<JsonNode>readValues(out.toByteArray()).readAll(),
          expected.get("alerts"));
    }
  }

  static int run(String[] args, ByteArrayOutputStream out, PrintStream err) {
    CommandLine line = Main.commandLine(args).setErr(new PrintWriter(err, true, UTF_8));
    line.getSubcommands().get("replay").<ReplayCommand>getCommand().output = out;
    PrintStream before = System.err;
    System.setErr(err);
    try {
      return line.execute(args);
    } finally {
      System.setErr(before);
    }
  }

  private static void compare(List<JsonNode> printed, JsonNode expected) {
    boolean byDevice = expected.findValue("device") != null;
    Comparator<JsonNode> byPair =
        Comparator.comparing(
            alert -> (byDevice ? alert.get("device") + "/" : "") + alert.get("zone"));
    List<JsonNode> wanted = expected.valueStream().sorted(byPair).toList();
    List<JsonNode> found = printed.stream().sorted(byPair).toList();
    assertThat(found).hasSameSizeAs(wanted);
    for (int i = 0; i < wanted.size(); i++) {
      JsonNode alert = found.get(i);
      wanted
          .get(i)
          .forEachEntry(
              (field, value) ->
                  assertThat(fits(alert.path(field), value))
                      .as("%s of %s is %s", field, alert, value)
                      .isTrue());
    }
  }

  private static boolean fits(JsonNode found, JsonNode wanted) {
    if (found.isMissingNode()) {
      return wanted.isNull();
    }
    if (wanted.isArray()) {
      return number(found) >= number(wanted.get(0)) && number(found) <= number(wanted.get(1));
    }
    return wanted.isNumber() ? found.asDouble() == wanted.asDouble() : found.equals(wanted);
  }

  private static double number(JsonNode value) {
    return value.isNumber()
        ? value.asDouble()
        : (double) Instant.parse(value.asText()).toEpochMilli();
  }
}
