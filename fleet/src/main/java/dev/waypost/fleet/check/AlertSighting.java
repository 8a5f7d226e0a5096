package dev.waypost.fleet.check;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Alert;
import dev.waypost.model.Degrees;
import dev.waypost.model.Position;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// An alert as some reader got it.
///
/// @param claimedId the id that came with it; null on the binary feed, whose readers derive it
/// @param readAtMillis the line's `read_at`, or [Position#ABSENT]
record AlertSighting(Alert alert, @Nullable String claimedId, long readAtMillis) {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Map<String, Integer> FLAGS =
      Map.of(
          "first_seen",
          Alert.FIRST_SEEN,
          "presumed",
          Alert.PRESUMED,
          "late",
          Alert.LATE,
          "crossed",
          Alert.CROSSED);

  /// Reads one line of the log by the documented field names, not with the code that wrote it.
  static AlertSighting parse(String line) {
    JsonNode json;
    try {
      json = JSON.readTree(line);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON", e);
    }
    int flags = text(json, "cause").equals("zone_edit") ? Alert.ZONE_EDIT : 0;
    for (var flag : FLAGS.entrySet()) {
      flags |= json.path(flag.getKey()).asBoolean() ? flag.getValue() : 0;
    }
    long time = TimeReader.parseMillis(text(json, "time"));
    Alert.Type type =
        switch (text(json, "type")) {
          case "enter" -> Alert.Type.ENTER;
          case "exit" -> Alert.Type.EXIT;
          case "linger" -> Alert.Type.LINGER;
          default -> throw new IllegalArgumentException("type is not enter, exit or linger");
        };
    Alert alert =
        new Alert(
            type,
            text(json, "operator"),
            text(json, "device"),
            text(json, "zone"),
            number(json, "revision").intValue(),
            text(json, "episode"),
            number(json, "epoch").longValue(),
            number(json, "seq").longValue(),
            number(json, "decided_seq").longValue(),
            time,
            Degrees.toE7(number(json, "lat").doubleValue()),
            Degrees.toE7(number(json, "lon").doubleValue()),
            flags,
            time(json, "entered_at", time),
            time(json, "last_inside_at", time),
            Math.round(json.path("unobserved_s").asDouble() * 1000),
            json.path("noise_m").asInt(),
            /* doubtfulMillis= */ 0);
    return new AlertSighting(alert, text(json, "id"), time(json, "read_at", Position.ABSENT));
  }

  private static String text(JsonNode json, String field) {
    if (!json.path(field).isTextual()) {
      throw new IllegalArgumentException(field + " is missing or not a string");
    }
    return json.path(field).asText();
  }

  private static Number number(JsonNode json, String field) {
    if (!json.path(field).isNumber()) {
      throw new IllegalArgumentException(field + " is missing or not a number");
    }
    return json.path(field).numberValue();
  }

  private static long time(JsonNode json, String field, long otherwise) {
    return json.hasNonNull(field) ? TimeReader.parseMillis(json.path(field).asText()) : otherwise;
  }
}
