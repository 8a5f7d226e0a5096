package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/// Follows the feed of changes from its start, as a billing system would.
final class VisitReader {
  private static final JsonMapper JSON = new JsonMapper();

  private final FeedReader feed;

  VisitReader(HttpApi http) {
    feed = new FeedReader(http, "/v1/visits/changes", "visits");
  }

  /// Reads to the end, and returns every change.
  List<JsonNode> finish() throws ExecutionException, InterruptedException {
    return feed.finish();
  }

  /// Of the visits that stand. Each episode's versions must have come once, in order.
  List<JsonNode> lastVersions() {
    Map<String, JsonNode> last = new HashMap<>();
    for (JsonNode visit : feed.followed) {
      JsonNode before = last.put(visit.required("episode").asText(), visit);
      assertThat(visit.required("version").asInt())
          .isEqualTo(before == null ? 1 : before.required("version").asInt() + 1);
    }
    return last.values().stream().filter(visit -> !visit.has("removed")).toList();
  }

  static List<JsonNode> closedVisits(HttpApi http) throws IOException {
    return visits(http, "").stream().filter(visit -> visit.has("exit_cause")).toList();
  }

  /// Every page of a listing, with more parameters.
  static List<JsonNode> visits(HttpApi http, String query) throws IOException {
    List<JsonNode> visits = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = JSON.readTree(http.get("/v1/visits?limit=500" + query + cursor));
      page.required("visits").forEach(visits::add);
      cursor = page.has("next") ? "&cursor=" + page.get("next").asText() : null;
    }
    return visits;
  }

  /// The device, zone, times and dwell of each row of CSV. An open visit's dwell goes only as far
  /// as its last alert or correction, so it is compared once the truck has left.
  static List<String> times(List<String> csv) {
    return csv.stream()
        .map(row -> row.split(",", -1))
        .map(
            cells ->
                String.join(
                    " ",
                    cells[1],
                    cells[2],
                    cells[5],
                    cells[6],
                    cells[6].isEmpty() ? "" : cells[8]))
        .sorted()
        .toList();
  }
}
