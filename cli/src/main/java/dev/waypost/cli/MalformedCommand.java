package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "malformed",
    description = "Print the recent messages that could not be read, with their causes.")
final class MalformedCommand implements Callable<Integer> {
  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "100",
      description = "How many, newest first. Default: 100.")
  private int limit;

  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    String path =
        HttpApi.path("/v1/malformed", "operator", operator.name(), "limit", String.valueOf(limit));
    Answers.list(cluster, path, "malformed");
    return 0;
  }
}
