package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.formats.value.TimeReader;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recompute",
    description = "Judge a past period again, by corrected zones or with imported history.",
    subcommands = {
      RecomputeCommand.Start.class,
      RecomputeCommand.Apply.class,
      RecomputeCommand.Listing.class,
      RecomputeCommand.Remove.class
    })
final class RecomputeCommand {
  private static final String PATH = "/v1/recomputations";
  private static final Duration POLL_GAP = Duration.ofMillis(250);
  private static final int POLLS_PER_NOTICE = 8;

  @Command(
      name = "start",
      description = "Judge the period and print the recomputation's id. No visit changes yet.")
  static final class Start implements Callable<Integer> {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "TIME",
        description = "From this time, or the start of this day (2027-01-01).")
    private String from;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "TIME",
        description = "Until just before this time, or the start of this day.")
    private String to;

    @Option(
        names = "--timezone",
        paramLabel = "ZONE",
        defaultValue = "UTC",
        description = "For times and days that give none. Default: UTC.")
    private ZoneId timezone;

    @Option(names = "--zone", paramLabel = "ID", description = "Only this zone. May be repeated.")
    private @Nullable List<String> zones;

    @Option(
        names = "--device",
        paramLabel = "ID",
        description = "Only this device. May be repeated.")
    private @Nullable List<String> devices;

    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    record Wanted(
        String from, String to, @Nullable List<String> zones, @Nullable List<String> devices) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      var times = new TimeReader(timezone, null);
      var wanted =
          new Wanted(
              TimeReader.format(times.boundMillis(from, "--from")),
              TimeReader.format(times.boundMillis(to, "--to")),
              zones,
              devices == null ? null : meant(devices));
      try (var client = cluster.connect()) {
        JsonNode begun =
            Answers.post(client.http(), HttpApi.path(PATH, "operator", operator.name()), wanted);
        System.out.println(begun.required("id").asText());
        return follow(client.http(), operator, begun);
      }
    }

    private List<String> meant(List<String> typed) throws IOException {
      List<String> ids = new ArrayList<>();
      for (String id : typed) {
        ids.add(TypedDevice.meant(id, operator, cluster));
      }
      return ids;
    }
  }

  @Command(name = "apply", description = "Make its differences the visits, and announce them.")
  static final class Apply implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "As 'start' printed it.")
    private String id;

    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var client = cluster.connect()) {
        return follow(
            client.http(),
            operator,
            Answers.post(client.http(), pathOf(id, "/apply", operator), Map.of()));
      }
    }
  }

  @Command(name = "list", description = "Print the recomputations of the last week.")
  static final class Listing implements Callable<Integer> {
    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      Answers.list(cluster, HttpApi.path(PATH, "operator", operator.name()), "recomputations");
      return 0;
    }
  }

  @Command(name = "remove", description = "Stop and forget one. What it has applied stays.")
  static final class Remove implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "As 'start' printed it.")
    private String id;

    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    @Override
    public Integer call() {
      try (var client = cluster.connect()) {
        client.http().delete(pathOf(id, "", operator));
        return 0;
      }
    }
  }

  private static String pathOf(String id, String action, OperatorOption operator) {
    return HttpApi.path(PATH + "/" + HttpApi.escape(id) + action, "operator", operator.name());
  }

  /// Shows its progress until it has stopped running, and returns the exit code.
  private static int follow(HttpApi http, OperatorOption operator, JsonNode first)
      throws IOException, InterruptedException {
    JsonNode now = first;
    for (int polls = 1; now.required("state").asText().equals("running"); polls++) {
      if (polls % POLLS_PER_NOTICE == 0) {
        long percent = Math.round(100 * now.required("progress").asDouble());
        System.err.println(
            now.has("applying")
                ? "Applied " + percent + "%."
                : "Judged " + percent + "%: " + count(now, "positions", "position") + ".");
        if (now.has("waiting_for")) {
          System.err.println(
              "It will go on once this has passed: " + now.get("waiting_for").asText());
        }
      }
      Thread.sleep(POLL_GAP);
      now = Answers.parse(http.get(pathOf(now.required("id").asText(), "", operator)));
    }
    if (now.has("error")) {
      System.err.println("The recomputation has failed: " + now.get("error").asText() + ".");
      return 1;
    }
    System.err.printf(
        Locale.ROOT,
        now.required("state").asText().equals("applied")
            ? "Judged %s. Added %s, changed %,d and removed %,d.%n"
            : "Judged %s. Applying would add %s, change %,d and remove %,d.%n",
        count(now, "positions", "position"),
        count(now, "added", "visit"),
        now.required("changed").asLong(),
        now.required("removed").asLong());
    if (now.required("unjudged_devices").asLong() == 0) {
      return 0;
    }
    now.path("unjudged")
        .forEach(
            stretch ->
                System.err.printf(
                    "Device '%s' was not judged from %s to %s: %s.%n",
                    stretch.required("device").asText(),
                    stretch.required("from").asText(),
                    stretch.required("to").asText(),
                    stretch.required("cause").asText()));
    System.err.println(
        "Some of the period could not be judged for "
            + count(now, "unjudged_devices", "device")
            + ": see docs/integrating/recomputing.md.");
    return 1;
  }

  private static String count(JsonNode recomputation, String field, String noun) {
    return Words.count(recomputation.required(field).asLong(), noun);
  }
}
