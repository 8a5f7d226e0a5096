package dev.waypost.formats.position;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Position;
import java.io.IOException;
import java.io.OutputStream;

/// Writes a position as a JSON object that [PositionReader] reads back to the same row.
public final class PositionJson {
  private PositionJson() {}

  /// A generator that puts nothing between values. Closing it flushes `out` and leaves it open.
  public static JsonGenerator generator(OutputStream out) throws IOException {
    return LenientJson.generator(out);
  }

  public static void write(Position position, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("operator", position.operator());
    json.writeStringField("device", position.device());
    counter("epoch", position.epoch(), json);
    counter("seq", position.seq(), json);
    time("time", position.timeMillis(), json);
    decimal("lat", position.latE7(), 7, json);
    decimal("lon", position.lonE7(), 7, json);
    if (position.accuracyDm() != Position.UNKNOWN) {
      decimal("accuracy_m", position.accuracyDm(), 1, json);
    }
    if (position.speedDmps() != Position.UNKNOWN) {
      decimal("speed_mps", position.speedDmps(), 1, json);
    }
    if (position.accuracyDm() == Position.NO_FIX_DM) {
      json.writeBooleanField("valid", false);
    }
    counter("floor", position.floor(), json);
    time("received_at", position.receivedAtMillis(), json);
    json.writeEndObject();
  }

  private static void counter(String name, long value, JsonGenerator json) throws IOException {
    if (value != Position.ABSENT) {
      json.writeNumberField(name, value);
    }
  }

  private static void time(String name, long millis, JsonGenerator json) throws IOException {
    if (millis != Position.ABSENT) {
      json.writeStringField(name, TimeReader.format(millis));
    }
  }

  private static void decimal(String name, long units, int places, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    json.writeNumber(Numbers.appendDecimal(new StringBuilder(), units, places).toString());
  }
}
