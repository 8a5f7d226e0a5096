package dev.waypost.cli;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "send",
    description = {
      "Send a file of positions, in file order, as fast as the cluster allows.",
      "Exits 0 once every row is saved. A malformed row is named, the others are saved, and it exits 1. Sending a file again is harmless."
    })
final class SendCommand implements Callable<Integer> {
  private static final int BATCH_BYTES = 256 << 10;
  private static final Duration POLL_GAP = Duration.ofMillis(100);
  private static final int POLLS_PER_NOTICE = 50;

  @Parameters(
      paramLabel = "FILE",
      description = "CSV, NDJSON, JSON or GPX, gzipped or not; - for standard input.")
  private Path path;

  @Option(
      names = "--wait",
      description =
          "Also wait until every row is judged, waits for gaps included. Exit 1 if some cannot be judged.")
  private boolean wait;

  @Option(
      names = "--history",
      description =
          "Only save the rows, for 'recompute'. They may be of any age and in any order, and raise no alert.")
  private boolean history;

  @Spec private CommandSpec spec;
  @Mixin private OperatorOption operator;
  @Mixin private PositionFlags flags;
  @Mixin private TimeFlags times;
  @Mixin private ClusterOptions cluster;

  private final OperatorsSeen operators = new OperatorsSeen();
  private final Map<List<String>, Boolean> knownDevices = new HashMap<>();
  private final SentDays days = new SentDays();
  private long sent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (WaypostClient client = cluster.connect()) {
      long refused = InputFile.read(path, file -> send(file, client));
      System.err.println(
          "Saved "
              + Words.count(sent, "position")
              + (refused > 0 ? "; refused " + Words.count(refused, "row") : "")
              + ".");
      if (wait && !history && sent > 0) {
        awaitJudged(client.http(), operators.only());
        if (reportUnjudged(client.http(), startNanos)) {
          return 1;
        }
      }
      return refused == 0 ? 0 : 1;
    }
  }

  private long send(InputFile file, WaypostClient client) throws IOException {
    PositionOptions options =
        PositionOptions.actingFor(
                ClusterOptions.ownOperator(client, operator.name()).orElse(operator.name()))
            .asHistory(history)
            .asFile(
                (owner, id) ->
                    knownDevices.computeIfAbsent(
                        List.of(owner, id), _ -> hasDevice(client.http(), file, owner, id)));
    PositionWriter rows = new PositionWriter();
    try (PositionReader reader = flags.open(file, options, times.times());
        RowOutlet sender = history ? RowOutlet.history(client.http()) : RowOutlet.live(client)) {
      try {
        while (reader.fill(rows, file.isLive() ? 1 : BATCH_BYTES)) {
          pass(rows, sender);
          file.progress(sent, "positions");
        }
      } catch (FormatException | IOException unreadable) {
        // The rows before the damage are good ones.
        pass(rows, sender);
        sender.flush();
        System.err.println("Saved " + Words.count(sent, "position") + " before this:");
        throw unreadable;
      }
      sender.flush();
      flags.warnOfTimes(file, reader, "arrival");
    }
    return file.complaints();
  }

  /// A key that may not ask changes no id, since that could cut a device off from its past.
  private static boolean hasDevice(HttpApi http, InputFile file, String operator, String id) {
    try {
      var _ = http.get(HttpApi.path("/v1/devices/" + HttpApi.escape(id), "operator", operator));
      return true;
    } catch (WaypostException e) {
      if (e.status() == HTTP_FORBIDDEN && id.startsWith("# ")) {
        return false; // More likely a row that is commented out, of which the reader warns.
      }
      if (e.status() == HTTP_FORBIDDEN) {
        file.warn(
            "the id '"
                + id
                + "' has an unusual space or accent, and is sent as it is: this key cannot read which spelling is in use");
      } else if (e.status() != HTTP_NOT_FOUND) {
        throw e;
      }
      return e.status() == HTTP_FORBIDDEN;
    }
  }

  private void pass(PositionWriter rows, RowOutlet sender) throws IOException {
    sender.send(rows);
    if (wait) {
      operators.add(rows);
      days.add(rows);
    }
    sent += rows.rows();
    rows.clear();
  }

  /// Returns whether there were any rows that are saved and could not be judged.
  private boolean reportUnjudged(HttpApi http, long startNanos) throws IOException {
    long seconds =
        Math.min(NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + 1, DAYS.toSeconds(1));
    String path =
        HttpApi.path(
            "/v1/settled", "operator", operators.only(), "unjudged_s", Long.toString(seconds));
    PrintWriter err = spec.commandLine().getErr();
    boolean any = false;
    for (var stretch : Answers.parse(http.get(path)).path("unjudged")) {
      String owner = stretch.required("operator").asText();
      String device = stretch.required("device").asText();
      long from = Instant.parse(stretch.required("from").asText()).toEpochMilli();
      long to = Instant.parse(stretch.required("to").asText()).toEpochMilli();
      String cause = stretch.path("cause").asText("the node's log gives the cause");
      long count = days.count(owner, device, from, to);
      if (count > 0) {
        any = true;
        err.println(
            "Device '%s' has about %s on days of which some could not be judged, from %s to %s: %s."
                .formatted(
                    device,
                    Words.count(count, "position"),
                    TimeReader.format(from),
                    TimeReader.format(to),
                    cause));
      }
    }
    if (any) {
      err.println(
          "All positions are saved, but the alerts and visits of such a stretch may be wrong: see docs/concepts/order.md and docs/concepts/visits.md.");
    }
    return any;
  }

  private static void awaitJudged(HttpApi http, @Nullable String operator)
      throws IOException, InterruptedException {
    for (int polls = 1; ; polls++) {
      var status = Answers.parse(http.get(HttpApi.path("/v1/settled", "operator", operator)));
      if (status.required("settled").asBoolean()) {
        return;
      }
      if (polls % POLLS_PER_NOTICE == 0) {
        System.err.println(
            "Waiting on gaps or held positions of "
                + Words.count(status.path("waiting").asLong(), "device")
                + ".");
      }
      Thread.sleep(POLL_GAP);
    }
  }
}
