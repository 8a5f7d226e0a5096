package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.geo.zone.Zone;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// The most that the zones of a file could take of their operators' quotas.
final class ZoneRoom {
  /// The catalog's form of a zone, with its end, is never so many times as long as its GeoJSON.
  private static final int MOST_GROWTH = 4;

  private final Map<String, Map<String, Long>> needs = new HashMap<>();

  void add(Zone zone, int featureBytes) {
    Map<String, Long> need = needs.computeIfAbsent(zone.operator(), _ -> new HashMap<>());
    boolean isDated = zone.effectiveAtMillis() != null || zone.effectiveUntilMillis() != null;
    need.merge("zones", 1L, Long::sum);
    need.merge("zone_bytes", (long) MOST_GROWTH * featureBytes, Long::sum);
    need.merge("zone_dates", isDated ? 2L : 0L, Long::sum);
  }

  Set<String> operators() {
    return needs.keySet();
  }

  /// False too if the key may not read the limits.
  boolean surelyFits(HttpApi http) throws IOException {
    try {
      for (String operator : operators()) {
        if (!fits(http, operator)) {
          return false;
        }
      }
      return true;
    } catch (WaypostException _) {
      return false;
    }
  }

  private boolean fits(HttpApi http, String operator) throws IOException {
    JsonNode limits =
        Answers.parse(http.get("/v1/operators/" + HttpApi.escape(operator) + "/limits"))
            .path("limits");
    return needs.getOrDefault(operator, Map.of()).entrySet().stream()
        .allMatch(need -> need.getValue() <= roomIn(limits.path(need.getKey())));
  }

  private static long roomIn(JsonNode quota) {
    return quota.path("limit").asLong() - quota.path("used").asLong();
  }
}
