package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.HttpApi;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "limits",
    description = "Print an operator's limits and its use of them, or set some with the admin key.")
final class LimitsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "OPERATOR", description = "Whose limits.")
  private String operator = "";

  @Option(
      names = "--set",
      paramLabel = "LIMIT=N",
      description = "Such as devices=10000, or devices=default. May be given more than once.")
  private Map<String, String> changes = new LinkedHashMap<>();

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    changes.forEach(
        (limit, value) -> {
          if (!value.matches("default|[0-9]{1,18}")) {
            throw new IllegalArgumentException(
                "the limit '" + limit + "' takes a whole number, or 'default'");
          }
          body.put(limit, value.equals("default") ? null : Long.valueOf(value));
        });
    String path = "/v1/operators/" + HttpApi.escape(operator) + "/limits";
    try (var client = cluster.connect()) {
      if (!body.isEmpty()) {
        client.http().send("PATCH", path, "application/json", body.toString().getBytes(UTF_8));
      }
      System.out.println(client.http().get(path).strip());
    }
    return 0;
  }
}
