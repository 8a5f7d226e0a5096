package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "positions",
    description = "Print saved positions as CSV, which 'send' and 'replay' read.")
final class PositionsCommand implements Callable<Integer> {
  @Option(names = "--device", paramLabel = "ID", description = "Only this device's.")
  private @Nullable String device;

  @Mixin private PeriodFlags period;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    String meant = device == null ? null : TypedDevice.meant(device, operator, cluster);
    String path =
        HttpApi.path(
            "/v1/positions",
            "operator",
            operator.name(),
            "device",
            meant,
            "from",
            period.from(),
            "to",
            period.to(),
            "partial",
            period.partial(),
            "history",
            "true");
    // With no device, the admin key reads every operator's.
    if (!Answers.copy(cluster, path) && meant != null) {
      operator.explainNothingFound(cluster);
      TypedDevice.sayIfUnknown(meant, operator, cluster);
    }
    return 0;
  }
}
