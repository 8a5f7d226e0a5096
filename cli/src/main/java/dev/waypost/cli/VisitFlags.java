package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Which visits to list or add up.
final class VisitFlags {
  @Option(names = "--zone", paramLabel = "ID", description = "Only in this zone.")
  private @Nullable String zone;

  @Option(names = "--device", paramLabel = "ID", description = "Only this device's.")
  private @Nullable String device;

  @Option(names = "--episode", paramLabel = "ID", description = "Only the visit with this episode.")
  private @Nullable String episode;

  @Option(
      names = "--tag",
      paramLabel = "TAG",
      description = "Only in zones with this tag. May be repeated.")
  private List<String> tags = new ArrayList<>();

  @Option(
      names = "--min-dwell",
      paramLabel = "DURATION",
      description = "Only stays of this long or more, such as 2h.")
  private @Nullable Duration minDwell;

  @Option(
      names = "--exited-from",
      paramLabel = "TIME",
      description = "Only stays that ended at this time or day, or later.")
  private @Nullable String exitedFrom;

  @Option(
      names = "--exited-to",
      paramLabel = "TIME",
      description = "Only stays that ended before this time or day.")
  private @Nullable String exitedTo;

  @Option(
      names = "--join-gap",
      paramLabel = "DURATION",
      description =
          "Join a device's visits to a zone that are at most this far apart, such as 15m.")
  private @Nullable Duration joinGap;

  @Mixin private GroupOption groups;
  @Mixin private PeriodFlags period;
  @Mixin private AllOperatorsOption all;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  /// Prints as CSV what a route answers for these visits.
  void print(String route) throws IOException {
    String meant =
        device == null || all.isGiven() ? device : TypedDevice.meant(device, operator, cluster);
    String path =
        HttpApi.path(
            route,
            "format",
            "csv",
            "operator",
            operator.name(),
            "all_operators",
            all.value(),
            "zone",
            zone,
            "device",
            meant,
            "episode",
            episode,
            "from",
            period.from(),
            "to",
            period.to(),
            "partial",
            period.partial(),
            "exited_from",
            period.resolve(exitedFrom, "--exited-from"),
            "exited_to",
            period.resolve(exitedTo, "--exited-to"),
            "min_dwell_s",
            seconds(minDwell),
            "join_gap_s",
            seconds(joinGap));
    path = HttpApi.repeating(HttpApi.repeating(path, "tag", tags), "group", groups.names());
    if (!Answers.copy(cluster, path) && !all.isGiven()) {
      operator.explainNothingFound(cluster);
      if (meant != null) {
        TypedDevice.sayIfUnknown(meant, operator, cluster);
      }
    }
  }

  static @Nullable String seconds(@Nullable Duration time) {
    return time == null ? null : Long.toString(Math.ceilDiv(time.toMillis(), 1000));
  }
}
