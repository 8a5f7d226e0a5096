package dev.waypost.formats.alert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/// The JSON form of an alert, the same on every way out.
public final class AlertJson {
  private static final SerializableString ID = new SerializedString("id");
  private static final SerializableString TYPE = new SerializedString("type");
  private static final SerializableString OPERATOR = new SerializedString("operator");
  private static final SerializableString DEVICE = new SerializedString("device");
  private static final SerializableString ZONE = new SerializedString("zone");
  private static final SerializableString REVISION = new SerializedString("revision");
  private static final SerializableString EPISODE = new SerializedString("episode");
  private static final SerializableString EPOCH = new SerializedString("epoch");
  private static final SerializableString SEQ = new SerializedString("seq");
  private static final SerializableString DECIDED_SEQ = new SerializedString("decided_seq");
  private static final SerializableString TIME = new SerializedString("time");
  private static final SerializableString LAT = new SerializedString("lat");
  private static final SerializableString LON = new SerializedString("lon");
  private static final SerializableString CAUSE = new SerializedString("cause");
  private static final SerializableString ENTERED_AT = new SerializedString("entered_at");
  private static final SerializableString LAST_INSIDE_AT = new SerializedString("last_inside_at");
  private static final SerializableString DWELL_S = new SerializedString("dwell_s");
  private static final SerializableString UNOBSERVED_S = new SerializedString("unobserved_s");
  private static final SerializableString DOUBTFUL_S = new SerializedString("doubtful_s");
  private static final SerializableString NOISE_M = new SerializedString("noise_m");
  private static final SerializableString SPEED_MPS = new SerializedString("speed_mps");

  /// Jackson keeps its buffers by thread, and a webhook's virtual thread often sends just one
  /// alert.
  private static final JsonFactory SINGLES =
      LenientJson.FACTORY
          .rebuild()
          .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
          .build();

  private AlertJson() {}

  /// A generator that puts nothing between values. Closing it flushes `out` and leaves it open.
  public static JsonGenerator generator(OutputStream out) throws IOException {
    return LenientJson.generator(out);
  }

  /// One alert alone, in UTF-8, with no line end.
  public static byte[] toBytes(Alert alert) {
    return toBytes(alert, null);
  }

  /// The same, with what [#write(Alert, String, JsonGenerator)] adds.
  public static byte[] toBytes(Alert alert, @Nullable String zoneProperties) {
    var bytes = new ByteArrayOutputStream(512);
    try (JsonGenerator json = SINGLES.createGenerator(bytes)) {
      write(alert, zoneProperties, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static void writeLine(Alert alert, JsonGenerator json) throws IOException {
    write(alert, json);
    json.writeRaw('\n');
  }

  public static void write(Alert alert, JsonGenerator json) throws IOException {
    write(alert, null, json);
  }

  /// @param zoneProperties a JSON object, to go with the alert
  public static void write(Alert alert, @Nullable String zoneProperties, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    text(ID, alert.id(), json);
    text(TYPE, alert.type().label(), json);
    text(OPERATOR, alert.operator(), json);
    text(DEVICE, alert.device(), json);
    if (alert.hasZone()) {
      text(ZONE, alert.zone(), json);
      whole(REVISION, alert.revision(), json);
    }
    text(EPISODE, alert.episode(), json);
    whole(EPOCH, alert.epoch(), json);
    whole(SEQ, alert.seq(), json);
    whole(DECIDED_SEQ, alert.decidedSeq(), json);
    text(TIME, TimeReader.format(alert.timeMillis()), json);
    decimal(LAT, alert.latE7(), 7, json);
    decimal(LON, alert.lonE7(), 7, json);
    text(CAUSE, alert.cause(), json);
    if (alert.notice() != null) {
      writeNotice(alert.notice(), json);
    } else if (alert.type() != Alert.Type.ENTER) {
      text(ENTERED_AT, TimeReader.format(alert.enteredAtMillis()), json);
      text(LAST_INSIDE_AT, TimeReader.format(alert.lastInsideAtMillis()), json);
      decimal(DWELL_S, alert.dwellMillis(), 3, json);
      decimal(UNOBSERVED_S, alert.unobservedMillis(), 3, json);
    }
    if (alert.doubtfulMillis() > 0) {
      decimal(DOUBTFUL_S, alert.doubtfulMillis(), 3, json);
    }
    if (alert.noiseMeters() > 0) {
      whole(NOISE_M, alert.noiseMeters(), json);
    }
    flag("first_seen", alert.has(Alert.FIRST_SEEN), json);
    flag("presumed", alert.has(Alert.PRESUMED), json);
    flag("late", alert.has(Alert.LATE), json);
    flag("crossed", alert.has(Alert.CROSSED), json);
    flag("doubtful_time", alert.has(Alert.DOUBTFUL_TIME), json);
    if (alert.has(Alert.IN_HOURS | Alert.OUT_OF_HOURS)) {
      json.writeBooleanField("in_hours", alert.has(Alert.IN_HOURS));
    }
    if (zoneProperties != null) {
      json.writeFieldName("zone_properties");
      json.writeRawValue(zoneProperties);
    }
    json.writeEndObject();
  }

  private static void writeNotice(Notice notice, JsonGenerator json) throws IOException {
    switch (notice) {
      case Notice.Speeding speeding -> decimal(SPEED_MPS, speeding.speedDmps(), 1, json);
      case Notice.Silence silence -> {
        json.writeStringField("reason", silence.reason());
        json.writeStringField("silent_since", TimeReader.format(silence.sinceMillis()));
        json.writeArrayFieldStart("zones");
        for (Notice.OpenZone zone : silence.zones()) {
          json.writeString(zone.id());
        }
        json.writeEndArray();
      }
    }
  }

  private static void text(SerializableString name, String value, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    json.writeString(value);
  }

  private static void whole(SerializableString name, long value, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    json.writeNumber(value);
  }

  private static void decimal(SerializableString name, long units, int places, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    json.writeNumber(Numbers.appendDecimal(new StringBuilder(), units, places).toString());
  }

  private static void flag(String name, boolean set, JsonGenerator json) throws IOException {
    if (set) {
      json.writeBooleanField(name, true);
    }
  }
}
