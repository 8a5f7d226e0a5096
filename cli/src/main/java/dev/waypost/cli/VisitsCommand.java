package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "visits", description = "Print stays in zones, with their dwell, as CSV.")
final class VisitsCommand implements Callable<Integer> {
  @Option(names = "--zone", paramLabel = "ID", description = "Only in this zone.")
  private @Nullable String zone;

  @Option(names = "--device", paramLabel = "ID", description = "Only this device's.")
  private @Nullable String device;

  @Mixin private PeriodFlags period;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (zone != null) {
      requireZone(zone);
    }
    Answers.copy(
        cluster,
        HttpApi.path(
            "/v1/visits",
            "format",
            "csv",
            "operator",
            operator.name(),
            "zone",
            zone,
            "device",
            device,
            "from",
            period.from(),
            "to",
            period.to()));
    return 0;
  }

  /// A mistyped zone must not pass for one that nobody visited. A deleted one still has revisions.
  private void requireZone(String id) {
    try (var client = cluster.connect()) {
      client
          .http()
          .get(
              HttpApi.path(
                  "/v1/zones/" + HttpApi.escape(id), "operator", operator.name(), "revision", "1"));
    }
  }
}
