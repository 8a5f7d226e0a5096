package dev.waypost.cli;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.AlertTypes;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "alerts",
    description = {
      "Print the alert log, one JSON object a line, each device's in order.",
      "With no --types, they are the enters, exits and lingers. The admin key with no --operator gives every operator's."
    })
final class AlertsCommand implements Callable<Integer> {
  @Mixin private FeedFlags flags;
  @Mixin private IncludeOption include;
  @Mixin private TypesOption types;
  @Mixin private HoursOption hours;
  @Mixin private GroupOption groups;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (include.value() != null) {
      // The binary feed is the log as it is stored.
      String path =
          HttpApi.path("/v1/alerts", "types", types.value(), "hours", hours.filter().label());
      new HttpFeed(HttpApi.repeating(path, "group", groups.names()), "alerts", "alert")
          .print(flags, operator, include, cluster);
      return 0;
    }
    try (WaypostClient client = cluster.connect();
        AlertFeed feed =
            client
                .alerts(operator.name(), flags.startFor(operator, client))
                .only(types.or(AlertTypes.USUAL))
                .during(hours.filter())
                .ofGroups(groups.names());
        AlertPrinter out = new AlertPrinter(Output.open())) {
      AlertPage page;
      do {
        page = feed.next(flags.patience());
        out.print(page.bytes(), page.hours());
        out.flush();
      } while (flags.passed(page.cursor(), page.caughtUp()));
      FeedFlags.report(out.printed(), "alert", page.cursor());
    }
    return 0;
  }
}
