package dev.waypost.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Zones from GeoJSON: Features or bare geometries, alone, one after another, in arrays or in
/// FeatureCollections. Holds one Feature at a time.
final class GeoJsonDrafts implements ZoneDraft.Source {
  /// WGS 84, and the ETRS89, NAD83 and GDA degrees that are within two metres of it.
  private static final Pattern DEGREES =
      Pattern.compile("(?i)CRS:?84|\\b(4326|4979|4258|4269|4283|7844)\\b");

  private final JsonParser json;
  private final long linesAbove;

  GeoJsonDrafts(TextInput text) throws IOException {
    linesAbove = text.line() - 1;
    text.skipIndent();
    json = Json.Trees.MAPPER.createParser(text);
  }

  @Override
  public @Nullable ZoneDraft next() throws IOException {
    try {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.FIELD_NAME) {
          // A member of a collection, after its features.
          String name = json.currentName();
          json.nextToken();
          readCollectionMember(name);
        } else if (token == JsonToken.START_OBJECT) {
          ZoneDraft draft = readObject();
          if (draft != null) {
            return draft;
          }
        } else if (token.isScalarValue()) {
          throw new FormatException(
              "line "
                  + line()
                  + ": expected a GeoJSON Feature, found "
                  + FormatException.quote(json.getText()));
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      throw new FormatException(
          "line " + (linesAbove + json.currentLocation().getLineNr()) + ": " + Json.cause(e));
    }
  }

  /// Null for a collection, leaving the parser at the start of its features.
  private @Nullable ZoneDraft readObject() throws IOException {
    ZoneDraft draft = new ZoneDraft(line());
    GeoJsonGeometry bare = new GeoJsonGeometry();
    GeoJsonGeometry nested = null;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      JsonToken value = json.nextToken();
      if (name.equals("features") && value == JsonToken.START_ARRAY) {
        return null;
      } else if (name.equals("geometry") && value == JsonToken.START_OBJECT) {
        nested = new GeoJsonGeometry().read(json);
      } else if (name.equals("geometry") && value == JsonToken.VALUE_NULL) {
        draft.deletes = true;
      } else if (name.equals("properties") && value == JsonToken.START_OBJECT) {
        draft.properties = json.<ObjectNode>readValueAsTree();
      } else if (name.equals("id") && value.isScalarValue() && value != JsonToken.VALUE_NULL) {
        draft.id = json.getText();
      } else if (name.equals("crs")) {
        readCollectionMember(name);
      } else if (name.equals("radius_m")
          || name.equals("linger_s")
          || name.equals("effective_at")) {
        draft.fault = name + " belongs inside \"properties\"";
        json.skipChildren();
      } else {
        bare.readMember(name, json);
      }
    }
    if (bare.type().equals("Topology")) {
      throw new FormatException("this is TopoJSON: convert it to GeoJSON");
    }
    try {
      if (nested != null || bare.hasContent()) {
        draft.geometry = (nested != null ? nested : bare).build();
        draft.deletes = false;
      }
    } catch (FormatException e) {
      draft.fault = e.getMessage();
    }
    return draft;
  }

  private void readCollectionMember(String name) throws IOException {
    if (!name.equals("crs") || json.currentToken() != JsonToken.START_OBJECT) {
      json.skipChildren();
      return;
    }
    JsonNode properties = json.<JsonNode>readValueAsTree().path("properties");
    String system = properties.path("name").asText(properties.path("code").asText());
    if (!system.isEmpty() && !DEGREES.matcher(system).find()) {
      throw new FormatException(
          "the coordinates are in "
              + FormatException.quote(system)
              + ", not WGS 84 degrees: convert them, for example with ogr2ogr -t_srs EPSG:4326");
    }
  }

  private long line() {
    return linesAbove + json.currentTokenLocation().getLineNr();
  }
}
