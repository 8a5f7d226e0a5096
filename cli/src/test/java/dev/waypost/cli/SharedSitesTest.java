package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.assertRefused;
import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One site, locked in the accounts of two operators.
class SharedSitesTest {
  private static final String HEADER = "id,lat,lon,radius_m,locked\n";

  @TempDir Path folder;
  private InProcessNodes nodes;
  private HttpApi acme;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    for (String operator : List.of("acme", "rival")) {
      nodes.client().http().post("/v1/zones?operator=" + operator, HEADER + "port,52,21,500,true");
    }
    acme = nodes.clientOf("acme").http();
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void onlyTheAdminKeyLocksOrChangesIt() throws IOException {
    String port = acme.get("/v1/zones/port");
    assertRefused(403, "port", () -> acme.delete("/v1/zones/port"));
    assertRefused(
        403, "port", () -> acme.post("/v1/zones", HEADER + "own,52,21,9,\nport,52,21,5,false"));
    assertRefused(
        403,
        "port",
        () ->
            acme.send(
                "PUT",
                "/v1/zones/port",
                "application/json",
                port.replace("500", "5").getBytes(UTF_8)));
    assertRefused(403, "own", () -> acme.post("/v1/zones", HEADER + "own,52,21,9,true"));
    assertThat(acme.get("/v1/zones").lines()).hasSize(1);
    assertThat(acme.get("/v1/zones/port")).isEqualTo(port);

    nodes.call("POST", "zones", HEADER + "port,52,21,500,false");
    acme.delete("/v1/zones/port");
    assertThat(acme.get("/v1/zones")).isEmpty();
  }

  @Test
  void anOperatorImportsItsExportAgainAndIsToldWhichZoneItMayNotChange() throws IOException {
    nodes.call("POST", "zones", HEADER + "quay,52,21,77,true\nown,52,21,9,");
    String export = acme.get("/v1/zones");

    acme.post("/v1/zones", export.replace("\"radius_m\":9", "\"radius_m\":8"));
    assertThat(acme.get("/v1/zones/own")).contains("\"radius_m\":8");
    assertRefused(403, "'quay'", () -> acme.post("/v1/zones", export.replace(":77", ":76")));
  }

  @Test
  void aLockIsRefusedWhileAnOperatorsRevisionIsPending() throws IOException {
    acme.post(
        "/v1/zones", "id,lat,lon,radius_m,effective_until\nquay,52,21,9,2100-01-01T00:00:00Z");
    String lock = HEADER + "quay,52,21,500,true";

    assertRefused(409, "'quay' of operator 'acme'", () -> nodes.call("POST", "zones", lock));
    nodes.client().http().delete("/v1/zones/quay/pending?operator=acme");
    nodes.call("POST", "zones", lock);
    assertRefused(403, "quay", () -> acme.delete("/v1/zones/quay"));
  }

  @Test
  void theQueueAndTheTotalsCoverEveryOperator() throws IOException {
    for (int i = 0; i < 12; i++) {
      nodes
          .client()
          .http()
          .post(
              "/v1/positions?operator=" + (i % 3 == 0 ? "acme" : "rival"),
              "device,seq,time,lat,lon\nvan-%d,1,2026-03-02T10:%02d:00Z,52,21".formatted(i, i));
    }
    await().until(() -> nodes.getOfAll("visits?all_operators=true").path("visits").size() == 12);

    List<String> queue = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = nodes.getOfAll("zones/port/devices?all_operators=true&limit=5" + cursor);
      queue.addAll(page.findValuesAsText("device"));
      cursor = page.has("next") ? "&cursor=" + page.path("next").asText() : null;
    }
    assertThat(queue).isEqualTo(IntStream.range(0, 12).mapToObj(i -> "van-" + i).toList());

    for (String operator : List.of("acme", "rival")) {
      nodes.client().http().delete("/v1/zones/port?operator=" + operator);
    }
    await()
        .until(
            () ->
                nodes
                    .getOfAll("visits/totals?by=zone&all_operators=true")
                    .findValuesAsText("visits"),
            List.of("4", "8")::equals);
    assertThat(
            nodes.getOfAll("visits?all_operators=true&device=van-1").findValuesAsText("operator"))
        .containsExactly("rival");
  }

  @Test
  void anOperatorsKeyCoversNoOther() throws IOException {
    for (String path : List.of("visits?", "visits/totals?by=zone&", "zones/port/devices?")) {
      assertRefused(403, "", () -> acme.get("/v1/" + path + "all_operators=true"));
    }
    String sink = nodes.unusedWebhook("").replace('\'', '"');
    assertRefused(403, "", () -> acme.post("/v1/sinks?all_operators=true", sink));

    String id =
        Answers.parse(nodes.client().http().post("/v1/sinks?all_operators=true", sink))
            .path("id")
            .asText();
    assertThat(acme.get("/v1/sinks")).doesNotContain(id);
    assertRefused(404, id, () -> acme.delete("/v1/sinks/" + id));
    assertRefused(404, "prot", () -> nodes.getOfAll("zones/prot/devices?all_operators=true"));
    assertRefused(
        404, "vna", () -> nodes.getOfAll("visits/totals?by=zone&all_operators=true&device=vna"));
    assertRefused(400, "all_operators", () -> nodes.get("visits?all_operators=true"));
  }
}
