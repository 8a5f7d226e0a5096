package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "totals", description = "Add up closed visits, and print the sums as CSV.")
final class VisitTotalsCommand implements Callable<Integer> {
  @Option(
      names = "--by",
      required = true,
      paramLabel = "KEY",
      description = "zone, device or property.NAME, such as property.customer.")
  private String by;

  @Option(
      names = "--free",
      paramLabel = "DURATION",
      description = "Leave this much of each visit out of over_s, such as 1h.")
  private @Nullable Duration free;

  @Option(
      names = "--hours",
      paramLabel = "in|out",
      description = "For over_s, count only the time in, or out of, the zones' opening hours.")
  private @Nullable String hours;

  @Mixin private VisitFlags visits;

  @Override
  public Integer call() throws IOException {
    visits.print(
        HttpApi.path(
            "/v1/visits/totals", "by", by, "free_s", VisitFlags.seconds(free), "hours", hours));
    return 0;
  }
}
