package dev.waypost.cli;

import static java.util.stream.Collectors.joining;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "visits",
    description = "Print stays in zones, with their dwell, as CSV.",
    subcommands = VisitChangesCommand.class)
final class VisitsCommand implements Callable<Integer> {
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
      names = "--recomputation",
      paramLabel = "ID",
      description = "Print what this recomputation would change.")
  private @Nullable String recomputation;

  @Mixin private PeriodFlags period;
  @Mixin private IncludeOption include;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    String meant = device == null ? null : TypedDevice.meant(device, operator, cluster);
    String path =
        HttpApi.path(
            "/v1/visits",
            "format",
            "csv",
            "operator",
            operator.name(),
            "zone",
            zone,
            "device",
            meant,
            "include",
            include.value(),
            "episode",
            episode,
            "recomputation",
            recomputation,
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
            minDwell == null ? null : Long.toString(Math.ceilDiv(minDwell.toMillis(), 1000)));
    path += tags.stream().map(tag -> "&tag=" + HttpApi.escape(tag)).collect(joining());
    if (!Answers.copy(cluster, path)) {
      operator.explainNothingFound(cluster);
      if (meant != null) {
        TypedDevice.sayIfUnknown(meant, operator, cluster);
      }
    }
    return 0;
  }
}
