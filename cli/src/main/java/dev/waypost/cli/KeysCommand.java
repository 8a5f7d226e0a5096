package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "keys", description = "Create, list and revoke keys.")
final class KeysCommand {
  @Command(description = "Create a key and print it. It is shown only this once.")
  void create(
      @Option(
              names = "--scope",
              split = ",",
              paramLabel = "SCOPE",
              description = "Any of send, read and manage. Default: all that your own key has.")
          @Nullable List<String> scopes,
      @Option(
              names = "--label",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Says what the key is for.")
          String label,
      @Option(
              names = "--ignore-operator",
              description =
                  "Do not read 'operator' in what this key sends: it may be a mobile network.")
          boolean ignoreOperator,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException {
    Map<String, Object> wanted = new HashMap<>(Map.of("label", label));
    if (ignoreOperator) {
      wanted.put("ignore_operator", true);
    }
    if (scopes != null) {
      wanted.put("scopes", scopes);
    }
    try (var client = cluster.connect()) {
      var created =
          Answers.post(
              client.http(), HttpApi.path("/v1/keys", "operator", operator.name()), wanted);
      System.err.println("Created the key with id " + created.required("id").asText() + ".");
      System.out.println(created.required("key").asText());
    }
  }

  @Command(description = "Print each live key's id, scopes and label as a line of JSON.")
  void list(@Mixin OperatorOption operator, @Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, HttpApi.path("/v1/keys", "operator", operator.name()), "keys");
  }

  @Command(
      name = "rotate-admin",
      description =
          "Revoke the admin key and print a new one, which each node also writes to its admin.key.")
  void rotateAdmin(@Mixin ClusterOptions cluster) throws IOException {
    try (var client = cluster.connect()) {
      var answer = Answers.post(client.http(), "/v1/keys/admin", Map.of());
      System.out.println(answer.required("key").asText());
      if (answer.has("unconfirmed")) {
        System.err.println("warning: " + answer.required("unconfirmed").asText());
      }
    }
  }

  @Command(description = "Revoke a key. It stops working on open connections too.")
  void revoke(
      @Parameters(paramLabel = "ID", description = "From 'keys list'.") String id,
      @Mixin ClusterOptions cluster) {
    try (var client = cluster.connect()) {
      client.http().delete("/v1/keys/" + HttpApi.escape(id));
    }
  }
}
