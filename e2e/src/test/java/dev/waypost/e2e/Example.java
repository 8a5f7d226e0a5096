package dev.waypost.e2e;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// A fenced block of the manual, or a command or request in its running text.
///
/// @param page relative to the repository
/// @param kind a block's language, or [#INLINE]
record Example(String page, String kind, String text) {
  static final String INLINE = "inline";
  static final Path ROOT = Path.of(System.getProperty("waypost.root")).normalize();
  static final Path SCENES = ROOT.resolve("e2e/src/test/resources/scenes.sh");

  private static final Pattern CODE = Pattern.compile("(?s)```(\\w*)\n(.*?)```|`([^`]+)`");
  private static final Pattern COMMAND =
      Pattern.compile(
          """
          (?x) ( (\\./)?waypost | mvn | npm | curl | python3 | comparisons/run | GET | PUT | POST | DELETE
               | demo | node | cluster | simulate | check | replay | bench | faults | operators | keys | zones
               | send | sources | alerts | positions | visits | sinks | retention | backup ) \\s .*[^:]
             | (?!kill|chown|chmod|ulimit) [a-z.][\\w./-]* \\s (.*\\s)? --?[a-zA-Z] .*
          """);

  private static final Map<String, String> PLACEHOLDERS =
      Map.of(
          "W", "port",
          "KIND", "kill",
          "WAY", "csv",
          "NAME", "acme",
          "NODE", "127.0.0.1:\\$PORT",
          "URLS", "\\$WAYPOST_URL");

  /// The README and every page under `docs`, relative to the repository.
  static List<String> pages() throws IOException {
    try (var docs = Files.walk(ROOT.resolve("docs"))) {
      return Stream.concat(Stream.of(ROOT.resolve("README.md")), docs.sorted())
          .map(file -> ROOT.relativize(file).toString())
          .filter(page -> page.endsWith(".md"))
          .toList();
    }
  }

  static List<Example> all() throws IOException {
    List<Example> examples = new ArrayList<>();
    for (String page : pages()) {
      for (var code : CODE.matcher(Files.readString(ROOT.resolve(page))).results().toList()) {
        if (code.group(3) == null) {
          examples.add(new Example(page, code.group(1), code.group(2)));
        } else if (COMMAND.matcher(code.group(3).replace('\n', ' ')).matches()) {
          examples.add(new Example(page, INLINE, code.group(3).replace('\n', ' ')));
        }
      }
    }
    return examples;
  }

  /// Whether it needs more than a running cluster, and so a scene of `scenes.sh`.
  boolean needsScene() {
    return kind.equals("console") || kind.equals(INLINE);
  }

  /// Whether it builds, lints or tests code that reads no clock, so that it may be made to wait.
  boolean onlyComputes() {
    return text.strip().matches("npm .*|mvn package|mvn( .*)? -pl engine .*");
  }

  /// The text as one small machine can run it. Placeholders are filled in, loads are shrunk, hosts
  /// are loopback addresses, and absolute paths lie under `$MACHINE`.
  String script() {
    return text.replace("\\\n", "")
        .lines()
        .map(line -> shrunk(filled(line.replaceAll(" +#.*", ""))))
        .collect(joining("\n"));
  }

  private String filled(String line) {
    if (kind.equals(INLINE)
        && !line.matches("((\\./)?waypost|mvn|npm|curl|python3|openssl|\\w+/|[A-Z]).*")) {
      line = "waypost " + line;
    }
    for (var placeholder : PLACEHOLDERS.entrySet()) {
      line = line.replaceAll("(?<= )" + placeholder.getKey() + "\\b", placeholder.getValue());
    }
    return line.replaceAll("(?<= )/(tmp|var|opt|etc|mnt)/", "\\$MACHINE/$1/")
        .replace("10.0.0.", "127.0.0.")
        .replace(":7400", ":$PORT");
  }

  private static String shrunk(String line) {
    if (line.matches(".*waypost cluster up .*")) {
      return line.replace(" up ", " up --port $PORT ");
    } else if (line.contains("-Dbench=")) {
      return line.replaceAll(
          "-Dbench=(\"[^\"]*\"|'[^']*'|\\S+)",
          "-Dbench='port --scale 0.0001 --warm-up 1s --duration 3s --disturbed --punctual'");
    } else if (line.matches(".*waypost demo")) {
      return with(line, "--duration 12s");
    } else if (line.matches(".*waypost simulate .*")) {
      return with(line, "--scale 0.0001");
    } else if (line.matches(".*waypost faults .*")) {
      return with(line, line.contains("--url") ? "--duration 5s" : "--count 2", "--scale 0.0001");
    } else if (!line.matches(".*waypost bench .*")) {
      return line;
    }
    line = lowered(line, "--rate 400", "--connections 20", "--port-zones 500");
    if (line.contains("--overload")) {
      // A smaller fleet could not saturate the nodes.
      return with(line, "--scale 0.005", "--gateways 2", "--overload 1.5", "--duration 3s");
    }
    line = with(line, "--scale 0.0001", "--gateways 2");
    if (line.matches(".* --(engine|catalog).*")) {
      return with(line, "--duration 1m");
    }
    // Promise 5 is a matter of speed, which no test times.
    line = with(line, "--warm-up 1s", "--disturbed", "--punctual");
    return line.matches(".* (all|storm|--fault)\\b.*")
        ? with(line, "--duration 10s", "--fault-for 2s")
        : with(line, line.contains("--search") ? "--duration 1s" : "--duration 3s");
  }

  /// Sets each of the options, given as `FLAG` or `FLAG VALUE`.
  private static String with(String line, String... options) {
    for (String option : options) {
      line =
          line.matches(".* " + flagOf(option) + "( .*)?")
              ? lowered(line, option)
              : line + " " + option;
    }
    return line;
  }

  /// Sets those of the options that the line has.
  private static String lowered(String line, String... options) {
    for (String option : options) {
      line = line.replaceAll(flagOf(option) + " [^-]\\S*", option);
    }
    return line;
  }

  private static String flagOf(String option) {
    return option.split(" ", 2)[0];
  }

  @Override
  public String toString() {
    return page + ": " + text.lines().findFirst().orElse("");
  }
}
