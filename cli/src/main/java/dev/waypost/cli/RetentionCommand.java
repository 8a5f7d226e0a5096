package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "retention",
    description = "Set how much history is kept, and print the limits. At first there are none.",
    footer = {"", "Limits that are not given stay as they are. 'none' takes one away."})
final class RetentionCommand implements Callable<Integer> {
  private static final String PATH = "/v1/retention";
  private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([KMGT])I?)?B?");

  @Option(
      names = "--positions",
      paramLabel = "AGE",
      description = "Keep positions this long, such as 30d.")
  private @Nullable String positions;

  @Option(
      names = "--alerts",
      paramLabel = "AGE",
      description = "Keep alerts, and so visits, this long.")
  private @Nullable String alerts;

  @Option(
      names = "--max-size",
      paramLabel = "SIZE",
      description = "Drop the oldest history when a node holds more than this, such as 200G.")
  private @Nullable String maxSize;

  @Option(
      names = "--spool",
      paramLabel = "SIZE",
      description =
          "Refuse an operator's positions when a node holds more than this of expired alerts for its sinks. Default: 1G.")
  private @Nullable String spool;

  @Option(
      names = "--backlog",
      paramLabel = "AGE",
      description =
          "Keep replaced and deleted zones this much longer than positions and alerts, for backlogs to be judged by. Default: 3d.")
  private @Nullable String backlog;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "Move older history to this s3://BUCKET/PATH, where queries still reach it.")
  private @Nullable String archive;

  @Option(
      names = "--keep-local",
      paramLabel = "AGE",
      description = "With an archive: keep history on the nodes' disks this long. Default: 24h.")
  private @Nullable String keepLocal;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    ObjectNode changes = JsonNodeFactory.instance.objectNode();
    set(changes, "positions_s", positions, RetentionCommand::seconds);
    set(changes, "alerts_s", alerts, RetentionCommand::seconds);
    set(changes, "max_bytes", maxSize, RetentionCommand::bytes);
    set(changes, "spool_bytes", spool, RetentionCommand::bytes);
    set(changes, "backlog_s", backlog, RetentionCommand::seconds);
    if ("none".equals(archive)) {
      changes.putNull("archive").putNull("keep_local_s");
    } else if (archive != null) {
      changes.put("archive", archive);
    }
    set(changes, "keep_local_s", keepLocal, RetentionCommand::seconds);
    try (var client = cluster.connect()) {
      HttpApi http = client.http();
      System.out.println(Answers.parse(changes.isEmpty() ? http.get(PATH) : save(http, changes)));
    }
    return 0;
  }

  /// Returns all the limits.
  private static String save(HttpApi http, ObjectNode changes) {
    return http.send("PATCH", PATH, "application/json", changes.toString().getBytes(UTF_8)).body();
  }

  private static void set(
      ObjectNode policy, String field, @Nullable String given, ToLongFunction<String> parser) {
    if ("none".equals(given)) {
      policy.putNull(field);
    } else if (given != null) {
      policy.put(field, parser.applyAsLong(given));
    }
  }

  /// A bare number is refused: `30`, meant as days and taken as seconds, would delete everything.
  /// So is `6m`, which many would mean as months.
  private static long seconds(String age) {
    if (age.matches("[\\d.\\s]*")) {
      throw new IllegalArgumentException("give the age '" + age + "' a unit, as in 30d or 12h");
    }
    if (age.matches("[\\d.\\s]+m\\s*")) {
      throw new IllegalArgumentException(
          "'" + age + "' may be months or minutes; give the age in d, h or s, as in 180d or 360s");
    }
    return new DurationConverter().convert(age).toSeconds();
  }

  private static long bytes(String size) {
    Matcher parts = SIZE.matcher(size.strip().toUpperCase(Locale.ROOT));
    if (!parts.matches() || parts.group(2) == null) {
      throw new IllegalArgumentException("'" + size + "' is not a size such as 500M, 200G or 1.5T");
    }
    return (long)
        Math.scalb(Double.parseDouble(parts.group(1)), 10 * ("KMGT".indexOf(parts.group(2)) + 1));
  }
}
