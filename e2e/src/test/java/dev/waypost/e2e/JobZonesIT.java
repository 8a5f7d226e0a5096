package dev.waypost.e2e;

import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A dispatcher's job, from a file to a webhook, on a cluster that loses a node while it lasts.
class JobZonesIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> NAMED =
      Stream.concat(several("truck").stream(), several("trailer").stream()).toList();

  @TempDir Path folder;
  private int seq;

  /// Trucks go on reporting, trailers fall silent, and strangers have no part in it.
  @Test
  void aJobAlertsOnlyForItsDevicesAndEndsByItself() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions());
        var receiver = new WebhookReceiver()) {
      HttpApi http = client.http();
      Shell shell = new Shell(folder.resolve("shell")).use(cluster);
      shell.write(
          "job.csv",
          """
          id,lat,lon,radius_m,only_devices,effective_until,load
          pickup,52,21,200,%s,2090-01-01T00:00:00Z,L-4711
          """
              .formatted(String.join(";", NAMED)));
      shell.lines("waypost zones import job.csv");
      receiver.expect(
          shell.lines("waypost sinks add webhook --include zone " + receiver.url()).getFirst());
      reportUntil(
          http,
          () -> receiver.deliveries.distinct() >= NAMED.size(),
          "truck",
          "trailer",
          "stranger");

      String end = Instant.now().plusSeconds(8).truncatedTo(SECONDS).toString();
      http.post("/v1/zones", http.get("/v1/zones/pickup").replace("2090-01-01T00:00:00Z", end));
      cluster.node(0).kill();
      reportUntil(
          http, () -> receiver.deliveries.distinct() >= 2 * NAMED.size(), "truck", "stranger");

      List<JsonNode> delivered = parse(receiver.bodies).stream().distinct().toList();
      assertThat(delivered)
          .allMatch(alert -> alert.at("/zone_properties/load").asText().equals("L-4711"))
          .extracting(alert -> alert.path("device").asText() + " " + alert.path("type").asText())
          .containsExactlyInAnyOrderElementsOf(
              NAMED.stream().flatMap(id -> Stream.of(id + " enter", id + " exit")).toList());
      assertThat(JSON.readTree(http.get("/v1/visits")).path("visits"))
          .hasSameSizeAs(NAMED)
          .allMatch(visit -> visit.path("exit_cause").asText().equals("expired"))
          .allMatch(visit -> visit.path("exited_at").asText().equals(end));

      shell.lines("waypost zones export --history > zones.ndjson; waypost positions > saved.csv");
      String replay = "waypost replay --zones zones.ndjson --positions saved.csv";
      assertThat(ids(parse(shell.lines(replay)))).hasSameElementsAs(ids(delivered));
      assertThat(shell.lines(replay + " --visits"))
          .containsExactlyInAnyOrderElementsOf(shell.lines("waypost visits"));
    }
  }

  @Test
  void anotherNodesFullDiskRefusesJobsUntilItHasRoom() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    try (var cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 2, 2)) {
      Path disk = Files.createDirectories(cluster.node(1).dataFolder());
      shell.export("DISK", disk);
      assumeTrue(shell.run("mount -t tmpfs -o size=256m none \"$DISK\"").exitCode() == 0);
      shell.use(cluster.start().awaitSettled());
      await().atMost(PATIENCE).until(() -> edit(shell, "PUT", "old").endsWith("200"));

      long ballast = Files.getFileStore(disk).getUsableSpace() - (24 << 20);
      shell.lines("fallocate -l " + ballast + " \"$DISK/ballast\"");
      await()
          .atMost(PATIENCE)
          .until(() -> edit(shell, "PUT", "job-" + seq++).matches(".*is nearly full.*503"));
      assertThat(edit(shell, "DELETE", "old")).matches(".*20[02]");

      Files.delete(disk.resolve("ballast"));
      await().atMost(PATIENCE).until(() -> edit(shell, "PUT", "new").endsWith("200"));
    } finally {
      var _ = shell.run("umount \"$DISK\"");
    }
  }

  /// Through the first node. Returns the answer's body, and then its status.
  private static String edit(Shell shell, String method, String zone)
      throws IOException, InterruptedException {
    shell.write(
        "zone.json",
        """
        {"type": "Feature", "properties": {"radius_m": 200},
         "geometry": {"type": "Point", "coordinates": [21, 52]}}
        """);
    String body =
        method.equals("PUT") ? "-H 'Content-Type: application/geo+json' -d @zone.json" : "";
    String curl =
        """
        curl -s -w '%%{http_code}' -X %s -H "Authorization: Bearer $WAYPOST_KEY" %s \\
          "${WAYPOST_URL%%%%,*}/v1/zones/%s?operator=acme"
        """
            .formatted(method, body, zone);
    return String.join("", shell.lines(curl));
  }

  /// Each stands in the zone, and reports twice a second.
  private void reportUntil(HttpApi http, BooleanSupplier done, String... kinds) {
    await()
        .atMost(Shuttles.PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              var rows = new StringBuilder("device,seq,time,lat,lon\n");
              seq++;
              long now = System.currentTimeMillis();
              for (String kind : kinds) {
                several(kind)
                    .forEach(id -> rows.append("%s,%d,%d,52,21\n".formatted(id, seq, now)));
              }
              http.post("/v1/positions", rows.toString());
              return done.getAsBoolean();
            });
  }

  /// Enough that every node owns some.
  private static List<String> several(String kind) {
    return IntStream.range(0, 12).mapToObj(number -> kind + "-" + number).toList();
  }

  static List<JsonNode> parse(Collection<String> alerts) throws IOException {
    return JSON.readTree("[" + String.join(",", alerts) + "]").valueStream().toList();
  }

  private static List<String> ids(List<JsonNode> alerts) {
    return alerts.stream().map(alert -> alert.required("id").asText()).toList();
  }
}
