package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/// The operator `limited` fills its limit of devices, pages through them, and retires one.
///
/// @param hasty as `own`, but gives up at the first refusal
record LimitsTour(HttpApi admin, HttpApi own, HttpApi hasty) {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String LIMITS = "/v1/operators/limited/limits";
  private static final int DEVICES = 200;

  void run() throws IOException {
    send(own, "POST", "/v1/zones", AbuseStage.circle("a") + AbuseStage.circle("b"));
    send(admin, "PATCH", LIMITS, "{\"devices\": " + DEVICES + "}");
    send(own, "POST", "/v1/positions", rows(0, DEVICES, 1));
    assertThat(paged("/v1/devices?limit=30", "devices")).hasSize(DEVICES).doesNotHaveDuplicates();
    assertThat(paged("/v1/visits?limit=7", "visits")).hasSize(2 * DEVICES).doesNotHaveDuplicates();

    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () -> send(hasty, "POST", "/v1/positions", rows(0, used() + 1, 1)))
                    .hasMessageContaining("limit 'devices' of 200"));
    send(own, "POST", "/v1/positions", rows(0, DEVICES, 2));

    assertThatThrownBy(() -> own.delete("/v1/devices/d0?erase=true"))
        .hasMessageContaining("cannot erase");
    assertThatThrownBy(() -> own.delete("/v1/devices/nobody")).hasMessageContaining("no device");
    int retired = 0;
    while (used() >= DEVICES) {
      assertThat(JSON.readTree(own.delete("/v1/devices/d" + retired++)).get("retired").asBoolean())
          .isTrue();
    }
    send(own, "POST", "/v1/positions", rows(0, 1, 1));
    assertThatThrownBy(() -> own.get("/v1/devices/d0")).hasMessageContaining("no device");
    assertThat(JSON.readTree(own.get("/v1/alerts")).get("alerts").valueStream())
        .filteredOn(alert -> alert.get("cause").asText().equals("retired"))
        .hasSize(2 * retired)
        .allMatch(
            alert -> alert.get("type").asText().equals("exit") && alert.get("seq").asInt() == 2);
    send(own, "POST", "/v1/positions", rows(9_000, 9_001, 1));
  }

  private int used() throws IOException {
    return JSON.readTree(own.get(LIMITS)).at("/limits/devices/used").asInt();
  }

  private List<JsonNode> paged(String path, String member) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    for (JsonNode page = JSON.readTree(own.get(path));
        ;
        page = JSON.readTree(own.get(path + "&cursor=" + page.get("next").asText()))) {
      page.get(member).forEach(items::add);
      if (!page.has("next")) {
        return items;
      }
    }
  }

  private static String rows(int from, int to, int seq) {
    return IntStream.range(from, to)
        .mapToObj(i -> "d%d,%d,2026-03-01T08:00:0%dZ,52,21\n".formatted(i, seq, seq))
        .collect(joining("", "device,seq,time,lat,lon\n", ""));
  }

  private static void send(HttpApi http, String method, String path, String body) {
    http.send(method, path, "application/json", body.getBytes(UTF_8));
  }
}
