package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Runs a page of the docs as a reader would: all its `sh` blocks in one shell, against a cluster.
///
/// A `json` block after one is what it must print. Objects there may leave members out, and the
/// string `…` stands for any value.
final class ManualPage {
  private static final Path ROOT = Path.of(System.getProperty("waypost.root"));
  private static final JsonMapper JSON = new JsonMapper();
  private static final Pattern EXAMPLE =
      Pattern.compile("(?s)```sh\n((?:(?!```).)*)```\n(?:\n```json\n(.*?)```)?");
  private static final Pattern JAVA_EXAMPLE = Pattern.compile("(?s)```java\n(.*?)```");

  /// Where a page's own webhook receiver listens. A free port stands in for it.
  private static final Pattern RECEIVER_PORT = Pattern.compile("\\b8080\\b");

  private ManualPage() {}

  /// The pages under `docs` that have examples to run, relative to the repository.
  static List<String> all() throws IOException {
    return Example.all().stream()
        .filter(example -> example.kind().equals("sh") && example.page().startsWith("docs/"))
        .map(Example::page)
        .distinct()
        .toList();
  }

  /// `page` is relative to the repository; the shell runs in `folder`, with `waypost` on its path.
  static void run(String page, LocalCluster cluster, Path folder) throws Exception {
    run(page, new Shell(folder).use(cluster));
  }

  static void run(String page, Shell shell) throws Exception {
    var script = new StringBuilder("set -x\n");
    List<String> answers = new ArrayList<>();
    for (Matcher found = EXAMPLE.matcher(Files.readString(ROOT.resolve(page))); found.find(); ) {
      script.append("exec >out-").append(answers.size()).append('\n').append(found.group(1));
      answers.add(found.group(2));
    }
    assertThat(answers).as("examples in " + page).isNotEmpty();

    Matcher port = RECEIVER_PORT.matcher(script);
    shell.lines(port.find() ? port.replaceAll("" + FreePorts.find(1)) : script.toString());
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i) != null) {
        JsonNode printed = values(shell.read("out-" + i));
        assertThat(covers(printed, values(answers.get(i))))
            .as("%s shows %s, but got %s", page, answers.get(i), printed)
            .isTrue();
      }
    }
  }

  /// Runs the page's first `java` block as a program, and returns the lines that it prints.
  static List<String> runJava(String page, Shell shell, String classPath) throws Exception {
    Matcher found = JAVA_EXAMPLE.matcher(Files.readString(ROOT.resolve(page)));
    assertThat(found.find()).as("a Java example in " + page).isTrue();
    shell.write(
        "Example.java",
        """
        import dev.waypost.client.*;
        import dev.waypost.model.*;
        void main() throws Exception { %s }
        """
            .formatted(found.group(1)));
    return shell.lines("'%s' -cp '%s' Example.java".formatted(Shell.JAVA, classPath));
  }

  private static JsonNode values(String text) throws IOException {
    try (var parser = JSON.createParser(text)) {
      return JSON.createArrayNode().addAll(JSON.readValues(parser, JsonNode.class).readAll());
    }
  }

  private static boolean covers(JsonNode actual, JsonNode shown) {
    if (shown.isObject()) {
      return shown.propertyStream().allMatch(m -> covers(actual.path(m.getKey()), m.getValue()));
    }
    if (shown.isArray()) {
      boolean same = actual.isArray() && actual.size() == shown.size();
      for (int i = 0; same && i < shown.size(); i++) {
        same = covers(actual.get(i), shown.get(i));
      }
      return same;
    }
    return shown.asText().equals("…") ? !actual.isMissingNode() : shown.equals(actual);
  }
}
