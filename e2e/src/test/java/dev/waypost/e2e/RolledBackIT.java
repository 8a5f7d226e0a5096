package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.DurableFiles;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Nodes with an old or empty disk go on without the others, which then return.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class RolledBackIT {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @AutoClose private LocalCluster cluster;

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /// A and C acknowledge changes while B is down. C's disk goes back, B and C go on at an
  /// administrator's mistaken word, and A returns.
  @Test
  void positionsZonesAndKeysComeBackAndWhatWasOvertakenIsKept() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3);
    cluster.withNodeArguments(_ -> List.of("--initial-shards", "3")).start().awaitHealthy();
    JsonNode revoked = done(A, "POST", "keys", "{}");
    Path data = cluster.node(C).dataFolder();
    Path snapshot = folder.resolve("snapshot");
    cluster.stop();
    DurableFiles.move(data, snapshot);
    new Shell(folder.resolve("shell")).lines("cp -a '" + snapshot + "' '" + data + "'");
    try (var copy = DataFolder.lock(data)) {
      Foothold.vouchFor(copy);
    }

    Waits.confirm(cluster.start(A, C), "disks", folder);
    cluster.awaitServing();
    putZone(A, "lost", 101);
    putZone(A, "both", 102);
    JsonNode issued = done(A, "POST", "keys", "{}");
    done(A, "DELETE", "keys/" + revoked.get("id").asText(), "");
    done(A, "POST", "positions", "device,seq,lat,lon\nforgotten,1,52,21\n");
    cluster.close();
    DurableFiles.deleteTree(data);
    DurableFiles.move(snapshot, data);

    Waits.confirm(cluster.start(B, C), "disks", folder);
    cluster.awaitServing();
    assertThat(send(B, cluster.adminKey(), "GET", "zones/lost", "").statusCode()).isEqualTo(404);
    putZone(B, "both", 103);
    JsonNode later = done(B, "POST", "keys", "{}");
    cluster.start(A);

    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptions()
        .untilAsserted(() -> done(B, "GET", "devices/forgotten", ""));
    cluster.awaitHealthy();
    for (int node : new int[] {A, B, C}) {
      assertThat(radiusOf(node, "lost")).isEqualTo(101);
      assertThat(radiusOf(node, "both")).isEqualTo(103);
      assertThat(statusWith(node, issued)).isEqualTo(200);
      assertThat(statusWith(node, later)).isEqualTo(200);
      assertThat(statusWith(node, revoked)).isEqualTo(401);
    }
    assertThat(cluster.status().path("problems").toString()).contains("state/not-restored");
    assertThat(DurableFiles.list(cluster.node(A).dataFolder().resolve("state/not-restored")))
        .singleElement()
        .satisfies(file -> assertThat(file).content().contains("both", "\"radius_m\":102"));
  }

  @Test
  void whatAWipedNodeAcknowledgedAloneReachesItsClusterOnceThatIsBack() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3);
    cluster.withNodeArguments(_ -> List.of("--initial-shards", "3")).start().awaitHealthy();
    cluster.close();
    DurableFiles.deleteTree(cluster.node(A).dataFolder());
    int port = URI.create(cluster.node(A).url().toString()).getPort();
    LocalCluster.at(folder.resolve("cluster"), 1, port).start().awaitHealthy();
    putZone(A, "new", 101);

    done(A, "POST", "keys", "{}");
    done(A, "POST", "positions", "device,seq,lat,lon\nalone,1,52,21\n");

    cluster.start(B, C);
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> done(B, "GET", "devices/alone", ""));
    cluster.awaitHealthy();
    assertThat(radiusOf(B, "new")).isEqualTo(101);
    assertThat(cluster.status().path("problems").toString()).contains("state/not-restored");
  }

  @Test
  void alsoIfItRestoredTheBackupThatItsClusterBeganFrom() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("first"), 1, 1);
    cluster.withNodeArguments(_ -> List.of("--initial-shards", "3")).start().awaitHealthy();
    putZone(A, "old", 100);
    done(A, "POST", "positions", "device,seq,lat,lon\nbefore,1,52,21\nprivate,1,52,21\n");
    new Shell(folder.resolve("shell")).use(cluster).lines("waypost backup saved");
    cluster.close();
    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3);
    cluster.withNodeArguments(_ -> restore).start().awaitHealthy();
    putZone(A, "old", 101);
    cluster.close();
    DurableFiles.deleteTree(cluster.node(A).dataFolder());

    int port = URI.create(cluster.node(A).url().toString()).getPort();
    LocalCluster.at(folder.resolve("cluster"), 1, port)
        .withNodeArguments(_ -> restore)
        .start()
        .awaitHealthy();
    putZone(A, "new", 102);
    String erasure = done(A, "POST", "erasures", "{\"device\": \"private\"}").get("id").asText();
    done(A, "POST", "positions", "device,seq,lat,lon\nalone,1,52,21\n");
    cluster.start(B, C);

    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> done(B, "GET", "devices/alone", ""));
    cluster.awaitHealthy();
    assertThat(radiusOf(B, "old")).isEqualTo(101);
    assertThat(send(B, cluster.adminKey(), "GET", "zones/new", "").statusCode()).isEqualTo(404);
    assertThat(DurableFiles.list(cluster.node(A).dataFolder().resolve("state/not-restored")))
        .anySatisfy(file -> assertThat(file).content().contains("\"radius_m\":102"));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(
            () -> done(B, "GET", "erasures/" + erasure, "").get("state").asText().equals("done"));
    assertThat(send(B, cluster.adminKey(), "GET", "positions", "").body())
        .containsOnlyOnce("before")
        .doesNotContain("private");
  }

  private void putZone(int node, String id, int radius) throws Exception {
    String circle =
        """
        {"type": "Feature", "properties": {"radius_m": %d},
         "geometry": {"type": "Point", "coordinates": [21, 52]}}"""
            .formatted(radius);
    done(node, "PUT", "zones/" + id, circle);
  }

  private int radiusOf(int node, String zone) throws Exception {
    return done(node, "GET", "zones/" + zone, "").at("/properties/radius_m").asInt();
  }

  private int statusWith(int node, JsonNode key) throws Exception {
    return send(node, key.get("key").asText(), "GET", "zones/both", "").statusCode();
  }

  private JsonNode done(int node, String method, String path, String body) throws Exception {
    HttpResponse<String> answer = send(node, cluster.adminKey(), method, path, body);
    assertThat(answer.statusCode()).as(answer.body()).isBetween(200, 204);
    return new JsonMapper().readTree(answer.body());
  }

  private HttpResponse<String> send(int node, String key, String method, String path, String body)
      throws Exception {
    URI uri = URI.create(cluster.node(node).url() + "/v1/" + path + "?operator=acme");
    return http.send(
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + key)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
