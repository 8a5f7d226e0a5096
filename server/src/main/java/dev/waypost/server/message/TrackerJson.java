package dev.waypost.server.message;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.DEVICE;
import static dev.waypost.formats.position.PositionField.EPOCH;
import static dev.waypost.formats.position.PositionField.LAT;
import static dev.waypost.formats.position.PositionField.LON;
import static dev.waypost.formats.position.PositionField.SEQ;
import static dev.waypost.formats.position.PositionField.SPEED_KNOTS;
import static dev.waypost.formats.position.PositionField.TIME;
import static dev.waypost.formats.position.PositionField.VALID;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.formats.position.PositionBuilder;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// The JSON that Traccar forwards. It has no counter of its own; `seq` and `epoch` may ride among
/// its free attributes.
final class TrackerJson {
  private static final String GPS_EPOCH_MONTH = "1980-01";

  private TrackerJson() {}

  /// A forwarded event with no position, such as a device going offline, adds nothing. Nor does a
  /// heartbeat from a device that has never had a fix, which Traccar puts at 0,0 in 1980.
  static void readTraccar(byte[] message, PositionOptions options, PositionWriter out) {
    JsonNode root = parse(message);
    JsonNode position = root.path("position");
    if (!position.isObject()) {
      if (root.has("event")) {
        return;
      }
      throw new MalformedException("there is no position: set Traccar's forward.type to json");
    }
    boolean valid = position.path("valid").asBoolean(true);
    if (!valid && position.path("fixTime").asText().startsWith(GPS_EPOCH_MONTH)) {
      return;
    }
    // Traccar reports a speed of 0 for protocols that have none, so 0 says nothing.
    boolean hasSpeed = position.path("speed").asDouble() > 0;
    new PositionBuilder(options)
        .set(DEVICE, text(root.path("device").path("uniqueId")))
        .set(SEQ, text(position.path("attributes").path("seq")))
        .set(EPOCH, text(position.path("attributes").path("epoch")))
        .set(TIME, text(position.path("fixTime")))
        .set(LAT, text(position.path("latitude")))
        .set(LON, text(position.path("longitude")))
        .set(VALID, text(position.path("valid")))
        .set(ACCURACY_M, text(position.path("accuracy")))
        .set(SPEED_KNOTS, hasSpeed ? text(position.path("speed")) : null)
        .writeTo(out);
  }

  private static JsonNode parse(byte[] message) {
    try {
      return Json.MAPPER.readTree(message);
    } catch (IOException e) {
      throw new MalformedException("the message is not JSON");
    }
  }

  private static @Nullable String text(JsonNode value) {
    return value.isValueNode() && !value.isNull() ? value.asText() : null;
  }
}
