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
}
