package dev.waypost.e2e;

import static dev.waypost.e2e.MistakesIT.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.AlertFeed;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A reader that holds what a restore has taken away is told so.
class RestoredCursorsIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String CHANGES = "/v1/visits/changes?cursor=";

  @TempDir Path folder;

  private final class Site implements AutoCloseable {
    final LocalCluster cluster;
    final WaypostClient client;
    final Shell shell;

    Site(String name, String... arguments) throws Exception {
      cluster =
          LocalCluster.onFreePorts(folder.resolve(name), 1, 1)
              .withNodeArguments(_ -> List.of(arguments))
              .start()
              .awaitServing();
      client = WaypostClient.connect(cluster.clientOptions());
      shell = new Shell(folder.resolve(name + "-shell")).use(cluster);
    }

    /// Returns the cursor after it.
    String visit(String device) throws Exception {
      shell.write(
          "trip.csv",
          "seq,time,lat,lon\n1,2026-10-05T08:00:00Z,52,21\n2,2026-10-05T09:00:00Z,52.01,21\n");
      shell.lines("waypost send trip.csv --wait --device " + device);
      return get(CHANGES + "start").required("cursor").asText();
    }

    /// Returns its time.
    String backUp(Path to) throws Exception {
      shell.lines("waypost backup " + to);
      return JSON.readTree(to.resolve("backup.json").toFile()).findValue("taken_at").asText();
    }

    List<String> devicesAfter(String cursor) throws IOException {
      return get(CHANGES + cursor).findValuesAsText("device");
    }

    JsonNode get(String path) throws IOException {
      return JSON.readTree(client.http().get(path));
    }

    @Override
    public void close() {
      client.close();
      cluster.close();
    }
  }

  @Test
  void aCursorWorksOnlyAsFarAsEachBackupReached() throws Exception {
    Path first = folder.resolve("first");
    Path second = folder.resolve("second");
    String kept;
    String lost;
    String own;
    String firstTime;
    try (var original = new Site("original")) {
      original.client.http().post("/v1/zones", "id,lat,lon,radius_m\ndock,52,21,100\n");
      kept = original.visit("saved");
      firstTime = original.backUp(first);
      lost = original.visit("gone");
      String page = original.get("/v1/positions?format=json&limit=1").required("next").asText();

      try (var restored = new Site("restored", "--restore", first.toString())) {
        assertRefused(() -> restored.get(CHANGES + lost), 410, firstTime);
        own = restored.visit("gone");
        String sinceTheRestore = original.visit("elsewhere");
        restored.visit("later");

        for (String cursor : List.of(lost, sinceTheRestore)) {
          assertRefused(() -> restored.get(CHANGES + cursor), 410, firstTime);
          assertRefused(() -> restored.get("/v1/alerts?cursor=" + cursor), 410, firstTime);
          try (AlertFeed feed = restored.client.alerts(null, cursor)) {
            assertRefused(() -> feed.next(Duration.ZERO), 410, firstTime);
          }
        }
        String sink =
            "{\"url\": \"%s/x\", \"from\": \"%s\"}".formatted(restored.cluster.urls(), lost);
        assertRefused(() -> restored.client.http().post("/v1/sinks", sink), 410, firstTime);
        assertRefused(() -> restored.get("/v1/positions?cursor=" + page), 410, firstTime);

        assertThat(restored.devicesAfter(kept)).containsExactlyInAnyOrder("gone", "later");
        assertThat(restored.devicesAfter(own)).containsExactly("later");
        String ownPage =
            restored.get("/v1/positions?format=json&limit=1").required("next").asText();
        assertThat(restored.get("/v1/positions?format=json&cursor=" + ownPage).get("positions"))
            .hasSize(5);
        assertRefused(() -> original.get(CHANGES + own), 400, "of a restored cluster");
        restored.backUp(second);
      }
    }

    try (var again = new Site("again", "--restore", second.toString())) {
      assertThat(again.devicesAfter(kept)).containsExactlyInAnyOrder("gone", "later");
      assertThat(again.devicesAfter(own)).containsExactly("later");
      assertRefused(() -> again.get(CHANGES + lost), 410, firstTime);

      String refusal = again.shell.run("waypost visits changes --from " + lost).err().strip();
      String offered = refusal.substring(refusal.lastIndexOf(' ') + 1);
      assertThat(again.devicesAfter(offered)).containsExactlyInAnyOrder("gone", "later");
    }
  }
}
