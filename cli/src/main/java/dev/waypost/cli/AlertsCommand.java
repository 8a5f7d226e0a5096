package dev.waypost.cli;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "alerts",
    description = {
      "Print the alert log, one JSON object a line, each device's in order.",
      "The admin key with no --operator gives every operator's."
    })
final class AlertsCommand implements Callable<Integer> {
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(20);

  @Option(
      names = {"--follow", "-f"},
      description = "Keep printing new alerts as they come.")
  private boolean follow;

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description =
          "Start at this cursor, or with 'now' at the end. Default: the oldest alert kept.")
  private @Nullable String from;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Keep the cursor in this file, and if it exists go on from there.")
  private @Nullable Path cursorFile;

  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    String start =
        cursorFile != null && Files.exists(cursorFile)
            ? Files.readString(cursorFile).strip()
            : from;
    try (WaypostClient client = cluster.connect();
        AlertFeed feed = client.alerts(operator.name(), start);
        AlertPrinter out = new AlertPrinter(Output.open())) {
      AlertPage page;
      do {
        page = feed.next(follow ? FOLLOW_WAIT : Duration.ZERO);
        out.print(AlertCursor.over(page.bytes()));
        // The cursor is saved after its alerts are out, so a crash may repeat some but skips none.
        out.flush();
        if (cursorFile != null) {
          byte[] cursor = page.cursor().getBytes(StandardCharsets.UTF_8);
          DurableFiles.write(cursorFile.toAbsolutePath(), file -> file.write(cursor));
        }
      } while (follow || !page.caughtUp());
      System.err.println(
          Words.count(out.printed(), "alert") + ". For later ones: --from " + page.cursor());
    }
    return 0;
  }
}
