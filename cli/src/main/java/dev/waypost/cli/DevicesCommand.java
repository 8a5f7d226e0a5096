package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "devices", description = "List and retire devices.")
final class DevicesCommand {
  @Command(description = "Print each device's last place as a line of JSON.")
  void list(@Mixin OperatorOption operator, @Mixin ClusterOptions cluster) throws IOException {
    boolean any = false;
    try (var client = cluster.connect();
        OutputStream out = Output.open()) {
      String cursor = null;
      do {
        String path =
            HttpApi.path(
                "/v1/devices", "operator", operator.name(), "limit", "10000", "cursor", cursor);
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
