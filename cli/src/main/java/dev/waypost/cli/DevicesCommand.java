package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "devices", description = "List and retire devices.")
final class DevicesCommand {
  static final class Near {
    @Option(
        names = "--near",
        required = true,
        paramLabel = "LON,LAT",
        description = "Only those nearest to this point, the nearest first, with distance_m.")
    @Nullable String point;

    @Option(names = "--limit", paramLabel = "N", description = "How many, up to 1000. Default: 10.")
    @Nullable String limit;
  }

  @Command(description = "Print each device's last place as a line of JSON.")
  void list(
      @ArgGroup(exclusive = false) @Nullable Near near,
      @Mixin GroupOption groups,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException {
    boolean any = false;
    try (var client = cluster.connect();
        OutputStream out = Output.open()) {
      String cursor = null;
      do {
        String path =
            HttpApi.path(
                HttpApi.repeating("/v1/devices", "group", groups.names()),
                "operator",
                operator.name(),
                "near",
                near == null ? null : near.point,
                "limit",
                near == null ? "10000" : near.limit,
                "cursor",
                cursor);
        JsonNode page = Answers.parse(client.http().get(path));
        for (JsonNode device : page.required("devices")) {
          out.write((device + "\n").getBytes(UTF_8));
          any = true;
        }
        cursor = page.path("next").textValue();
      } while (cursor != null);
    }
    if (!any) {
      operator.explainNothingFound(cluster);
    }
  }

  @Command(description = "Print the open visits of a zone as CSV, the longest stay first.")
  void inside(
      @Parameters(paramLabel = "ZONE") String zone,
      @Mixin GroupOption groups,
      @Mixin AllOperatorsOption all,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException {
    String path =
        HttpApi.path(
            "/v1/zones/" + HttpApi.escape(zone) + "/devices",
            "format",
            "csv",
            "operator",
            operator.name(),
            "all_operators",
            all.value());
    Answers.copy(cluster, HttpApi.repeating(path, "group", groups.names()));
  }

  @Command(
      description = "Close devices' open episodes and free their memory. Their history is kept.")
  void retire(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "The devices.") List<String> ids,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster) {
    try (var client = cluster.connect()) {
      for (String id : ids) {
        String path =
            HttpApi.path("/v1/devices/" + HttpApi.escape(id), "operator", operator.name());
        if (client.http().send("DELETE", path, "application/json", new byte[0]).status() == 202) {
          System.err.println(
              id + " will be retired once its operator's saved positions are judged");
        }
      }
    }
  }
}
