package dev.waypost.cli;

import dev.waypost.client.WaypostClient;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Where a reader of a feed begins, and whether it stops at the end.
final class FeedFlags {
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(20);

  @Option(
      names = {"--follow", "-f"},
      description = "Keep printing new ones as they come.")
  private boolean follow;

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description = "Start at this cursor, or with 'now' at the end. Default: the oldest one kept.")
  private @Nullable String from;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Keep the cursor in this file, and if it exists go on from there.")
  private @Nullable Path cursorFile;

  private boolean begun;

  @Nullable String start() throws IOException {
    return cursorFile != null && Files.exists(cursorFile)
        ? Files.readString(cursorFile).strip()
        : from;
  }

  /// The same, once a follower has awaited its operator's first use. All that this brings is after
  /// `now`.
  @Nullable String startFor(OperatorOption operator, WaypostClient client)
      throws IOException, InterruptedException {
    String start = start();
    boolean isNew = follow && operator.awaitFirstUse(client.http());
    return isNew && "now".equals(start) ? null : start;
  }

  /// How long to wait for a page. The first is not awaited, so that `now` is saved as a cursor.
  Duration patience() {
    return follow && begun ? FOLLOW_WAIT : Duration.ZERO;
  }

  /// Saves a page's cursor, and returns whether to read on. Call it once the page is out, so that a
  /// crash may repeat some items but skips none.
  boolean passed(String cursor, boolean caughtUp) throws IOException {
    begun = true;
    if (cursorFile != null) {
      byte[] bytes = cursor.getBytes(StandardCharsets.UTF_8);
      DurableFiles.write(cursorFile.toAbsolutePath(), file -> file.write(bytes));
    }
    return follow || !caughtUp;
  }

  static void report(long count, String noun, String cursor) {
    System.err.println(Words.count(count, noun) + ". For later ones: --from " + cursor);
  }
}
