package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "zones",
    description = "Import, export and delete zones.",
    subcommands = ZonesImportCommand.class)
final class ZonesCommand {
  @Command(description = "Print the zones as they are now, one GeoJSON Feature a line.")
  void export(
      @Option(
              names = "--history",
              description =
                  "Print every revision of every zone, deleted ones too, with the time of its edit. With these, 'replay' gives the cluster's alerts.")
          boolean history,
      @Option(
              names = "--contains",
              paramLabel = "LON,LAT",
              description =
                  "Only the zones in force that contain this point. Longitude comes first.")
          @Nullable String point,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException {
    Answers.copy(
        cluster,
        HttpApi.path(
            "/v1/zones",
            "operator",
            operator.name(),
            "history",
            history ? "true" : null,
            "contains",
            point));
  }

  @Command(description = "Print every revision of one zone, oldest first, one Feature a line.")
  void history(
      @Parameters(paramLabel = "ID", description = "The zone.") String id,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster)
      throws IOException {
    String path = "/v1/zones/" + HttpApi.escape(id) + "/revisions";
    Answers.list(cluster, HttpApi.path(path, "operator", operator.name()), "revisions");
  }

  @Command(description = "Delete a zone. Devices that are in it get an exit.")
  void delete(
      @Parameters(paramLabel = "ID", description = "The zone.") String id,
      @Mixin OperatorOption operator,
      @Mixin ClusterOptions cluster) {
    try (var client = cluster.connect()) {
      client
          .http()
          .delete(HttpApi.path("/v1/zones/" + HttpApi.escape(id), "operator", operator.name()));
    }
  }

  /// Throws a 404 unless the zone has a revision, as a deleted one does. Its first may be gone.
  static void requireKnown(HttpApi http, @Nullable String operator, String id) {
    String path = "/v1/zones/" + HttpApi.escape(id) + "/revisions";
    http.get(HttpApi.path(path, "operator", operator, "brief", "true"));
  }
}
