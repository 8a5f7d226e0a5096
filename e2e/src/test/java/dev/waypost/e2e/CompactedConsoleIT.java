package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/// The console in Chromium, once retention has dropped a zone's first revisions.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class CompactedConsoleIT {
  @Test
  void aVisitHasTheZoneOfItsTimeAndTheZoneIsStillFound(@TempDir Path folder) throws Exception {
    try (var cluster = LocalCluster.onFreePorts(folder, 1, 1).start().awaitHealthy();
        var admin = WaypostClient.connect(cluster.clientOptions());
        var tab = new ConsoleTab()) {
      HttpApi http = admin.http();
      for (int meters = 141; meters <= 150; meters++) {
        draw(http, "Alpha", meters);
      }
      retain(http, "{\"positions_s\": 4, \"alerts_s\": 4, \"backlog_s\": 2}");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> !http.get("/v1/zones/dock/revisions?brief=true").contains("\"revision\":1,"));
      retain(http, "{\"positions_s\": 86400, \"alerts_s\": 86400}");
      visit(http);
      draw(http, "Beta", 160);
      http.delete("/v1/zones/dock");
      String console =
          "%s/console/#key=%s&operator=default"
              .formatted(cluster.node(0).url(), cluster.adminKey());

      tab.browser.get(console + "&page=visits&zone=dock");
      tab.press("visits", "2");
      tab.see("panel", "Alpha");
      assertThat(tab.text("panel")).doesNotContain("Beta");

      tab.find(By.id("find-id")).sendKeys("dock", Keys.ENTER);
      tab.see("panel", "Search");
      tab.press("panel", "dock");
      tab.see("panel", "Beta");

      tab.browser.get(console + "&page=visits&zone=dock&minutes=60");
      tab.see("visits", "0 visits");
    }
  }

  private static void draw(HttpApi http, String name, int meters) {
    http.post("/v1/zones", "id,name,lat,lon,radius_m\ndock,%s,52,21,%d".formatted(name, meters));
  }

  private static void retain(HttpApi http, String ages) {
    http.send("PUT", "/v1/retention", "application/json", ages.getBytes(UTF_8));
  }

  private static void visit(HttpApi http) {
    long now = Instant.now().getEpochSecond();
    http.post(
        "/v1/positions",
        "device,seq,time,lat,lon\nvan,1,%d,52,21\nvan,2,%d,52.003,21".formatted(now - 30, now));
    await().until(() -> http.get("/v1/visits").contains("exited_at"));
  }
}
