package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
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
  @Mixin private OperatorOption operator;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    String cursor = feed.start();
    long printed = 0;
    try (var client = cluster.connect();
        OutputStream out = Output.open()) {
      JsonNode page;
      // A retry would take 'now' for a later moment, so the first request never waits.
      Duration wait = Duration.ZERO;
      do {
        String path =
            HttpApi.path(
                "/v1/visits/changes",
                "operator",
                operator.name(),
                "cursor",
                cursor,
                "limit",
                "10000",
                "wait",
                Long.toString(wait.toSeconds()));
        page = Answers.parse(client.http().get(path));
        for (JsonNode visit : page.required("visits")) {
          out.write((visit + "\n").getBytes(StandardCharsets.UTF_8));
          printed++;
        }
        out.flush();
        cursor = page.required("cursor").asText();
        wait = feed.patience();
      } while (feed.passed(cursor, page.required("caught_up").asBoolean()));
    }
    FeedFlags.report(printed, "change", cursor);
    return 0;
  }
}
