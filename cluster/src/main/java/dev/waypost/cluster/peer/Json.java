package dev.waypost.cluster.peer;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;

/// Records as JSON, for what nodes store and tell each other off the hot path. Unknown fields are
/// ignored, so that a newer node can add one during a rolling upgrade.
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .build();

  private record Versioned(int format) {}

  private Json() {}

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T read(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Reads a record only if its `format` field is the known one, whatever shape the rest has.
  public static <T> T readVersioned(Object what, byte[] json, int format, Class<T> type)
      throws UnknownFormatException {
    UnknownFormatException.unlessEqual(what, formatOf(json), format);
    return read(json, type);
  }

  /// The `format` field of a record, whatever shape the rest has.
  public static int formatOf(byte[] json) {
    return read(json, Versioned.class).format();
  }

  public static JsonNode toTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  public static <T> T fromTree(JsonNode tree, Class<T> type) {
    return MAPPER.convertValue(tree, type);
  }
}
