package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "operators",
    description = "Create and list operators, with the admin key, and change them.")
final class OperatorsCommand {
  @Command(description = "Create an operator and print its key, which is shown only this once.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Any text, up to 256 bytes.") String name,
      // It gains and costs what ReplayCommand's --strict does. See journal/jitter.md.
      @Option(
              names = "--strict",
              description = "No margin, filter or crossings: each position is inside or not.")
          boolean strict,
      @Mixin ClusterOptions cluster)
      throws IOException {
    try (var client = cluster.connect()) {
      var created =
          Answers.post(client.http(), "/v1/operators", Map.of("name", name, "strict", strict));
      System.out.println(created.required("key").asText());
    }
  }

  @Command(description = "Change an operator, and print it. Its own key will do.")
  void set(
      @Parameters(paramLabel = "NAME", description = "Which operator.") String name,
      @Mixin TuningFlags flags,
      @Mixin ClusterOptions cluster) {
    String body = flags.json();
    String path = "/v1/operators/" + HttpApi.escape(name);
    try (var client = cluster.connect()) {
      System.out.println(
          client
              .http()
              .send("PATCH", path, "application/json", body.getBytes(UTF_8))
              .body()
              .strip());
    }
  }

  @Command(description = "Erase an operator for good: its history, keys, sinks, sources and zones.")
  void erase(
      @Parameters(paramLabel = "NAME", description = "Which operator.") String name,
      @Mixin ErasuresCommand.Outcome outcome,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    String path = "/v1/operators/" + HttpApi.escape(name);
    try (var client = cluster.connect()) {
      var answer = client.http().send("DELETE", path, "application/json", new byte[0]);
      outcome.print(client.http(), Answers.parse(answer.body()));
    }
  }

  @Command(description = "Print each operator as a line of JSON.")
  void list(@Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, "/v1/operators", "operators");
  }
}
