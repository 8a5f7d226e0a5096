package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.waypost.client.HttpApi;
import dev.waypost.formats.value.TypedIds;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "erasures", description = "Erase a device's history for good, and follow that.")
final class ErasuresCommand {
  /// Prints an erasure that has been ordered.
  static final class Outcome {
    @Option(names = "--wait", description = "Wait until it has left every node's files.")
    private boolean waits;

    void print(HttpApi http, JsonNode erasure) throws IOException, InterruptedException {
      JsonNode last = erasure;
      for (String told = ""; waits && !isDone(last); ) {
        Thread.sleep(Duration.ofSeconds(1));
        last = read(http, erasure.required("id").asText());
        JsonNode first = last.path("awaiting").path(0);
        String news = "Waiting for node " + first.path("node").asText();
        if (!isDone(last) && !news.equals(told)) {
          System.err.println(news + ": " + first.path("reason").asText());
          told = news;
        }
      }
      System.out.println(last);
    }

    private static boolean isDone(JsonNode erasure) {
      return erasure.required("state").asText().equals("done");
    }
  }

  @Command(
      description =
          "Erase a device's positions, visits and alerts: all of them, or those of a period.")
  void add(
      @Parameters(paramLabel = "DEVICE", description = "Its id.") String device,
      @Mixin SpanFlags period,
      @Mixin Outcome outcome,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    JsonNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("device", device)
            .put("from", period.from())
            .put("to", period.to());
    try (var client = cluster.connect()) {
      if (operator.name() == null && client.operator().isEmpty()) {
        throw new IllegalArgumentException(
            "with the admin key, say whose device it is, such as --operator default");
      }
      String meant = TypedDevice.meant(device, operator, cluster);
      if (!meant.equals(device)) {
        throw new IllegalArgumentException(
            "there is no device '%s', but there is '%s'"
                .formatted(TypedIds.spelledOut(device), TypedIds.spelledOut(meant)));
      }
      String path = HttpApi.path("/v1/erasures", "operator", operator.name());
      outcome.print(client.http(), Answers.post(client.http(), path, body));
    }
  }

  @Command(description = "Print an erasure, with the nodes that it waits for.")
  void show(
      @Parameters(paramLabel = "ID", description = "Which erasure.") String id,
      @Mixin Outcome outcome,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    try (var client = cluster.connect()) {
      outcome.print(client.http(), read(client.http(), id));
    }
  }

  @Command(description = "Print each erasure as a line of JSON. A restore takes this list.")
  void list(@Mixin OperatorOption operator, @Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, HttpApi.path("/v1/erasures", "operator", operator.name()), "erasures");
  }

  private static JsonNode read(HttpApi http, String id) throws IOException {
    return Answers.parse(http.get("/v1/erasures/" + HttpApi.escape(id)));
  }
}
