package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "visits",
    description = "Print stays in zones, with their dwell, as CSV.",
    subcommands = {VisitTotalsCommand.class, VisitChangesCommand.class})
final class VisitsCommand implements Callable<Integer> {
  @Option(
      names = "--recomputation",
      paramLabel = "ID",
      description = "Print what this recomputation would change.")
  private @Nullable String recomputation;

  @Mixin private VisitFlags visits;
  @Mixin private IncludeOption include;

  @Override
  public Integer call() throws IOException {
    visits.print(
        HttpApi.path("/v1/visits", "include", include.value(), "recomputation", recomputation));
    return 0;
  }
}
