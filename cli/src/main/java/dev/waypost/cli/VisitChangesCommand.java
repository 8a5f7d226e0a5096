package dev.waypost.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "changes",
    description = {
      "Print each visit when it closes and whenever it changes, one JSON object a line.",
      "The admin key with no --operator gives every operator's."
    })
final class VisitChangesCommand implements Callable<Integer> {
  @Mixin private FeedFlags feed;
  @Mixin private IncludeOption include;
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new HttpFeed("/v1/visits/changes", "visits", "change").print(feed, operator, include, cluster);
    return 0;
  }
}
